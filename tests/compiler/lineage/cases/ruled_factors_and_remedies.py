"""A rule judges totals whatever their constant factors, and the remedy that `approve` names works."""

from loan_federation import OWNERS, run_sql, start_federation
from support import Federation, check_condition


def start_monthly_loans(federation: Federation) -> None:
    """Each bank has 200 borrowers. Only borrower 500, of bank 3, is in arrears (by 1,456) and has no fee."""
    start_federation(
        federation,
        "CREATE TABLE loans (bank INTEGER NOT NULL, borrower BIGINT NOT NULL, month INTEGER NOT NULL, "
        "amount INTEGER NOT NULL, paid INTEGER NOT NULL, fee INTEGER, interest INTEGER NOT NULL, "
        "costs INTEGER NOT NULL, rate DOUBLE NOT NULL, pd DOUBLE NOT NULL, lgd DOUBLE NOT NULL);",
        f'[tables.loans]\n{OWNERS}keys = [["borrower"]]\ndisclosure_rules.borrower = {{ min_count = 5 }}\n',
    )
    for bank, owner in enumerate("bcd", start=1):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT {bank} AS bank, i // 2 + {200 * (bank - 1)} AS borrower,
            (1 + i % 12)::INTEGER AS month, (1000 + i * 37 % 991)::INTEGER AS amount,
            if(borrower = 500 AND i % 2 = 0, 7, amount)::INTEGER AS paid,
            if(borrower = 500, NULL, i)::INTEGER AS fee, (10 + i % 50)::INTEGER AS interest,
            (100 + i % 70)::INTEGER AS costs, (1 + i % 7 / 10)::DOUBLE AS rate,
            (0.01 + i % 5 / 100)::DOUBLE AS pd, (0.3 + i % 3 / 10)::DOUBLE AS lgd FROM range(400) n(i)""",
        )


def make_totals(*calls: str) -> str:
    return f"SELECT bank, {', '.join(calls)} FROM loans GROUP BY 1"


def make_subtotals(*calls: str) -> str:
    totals = ", ".join(f"sum(x{index})" for index in range(len(calls)))
    subtotals = ", ".join(f"{call} AS x{index}" for index, call in enumerate(calls))
    return (
        f"SELECT bank, {totals} FROM (SELECT borrower, bank, {subtotals} FROM loans GROUP BY ALL) GROUP BY 1"
    )


def check_released_banks(federation: Federation, sql: str, expected_banks: str) -> None:
    rows = run_sql(federation, sql, "--allow-detail")
    banks = "".join(sorted(row[0] for row in rows))
    check_condition(banks == expected_banks, f"the banks {expected_banks} from `{sql}`", rows)


def case_scaled_subtotal_beside_five_terms(federation: Federation) -> None:
    """The second and third totals minus half the first are the arrears."""
    start_monthly_loans(federation)
    calls = ("sum(paid * 2)", "sum(amount) FILTER (month < 7)", "sum(amount) FILTER (month >= 7)")
    check_released_banks(federation, make_totals(*calls, "sum(interest + costs)"), "12")
    check_released_banks(federation, make_subtotals(*calls, "sum(interest)"), "12")
    check_released_banks(federation, make_subtotals(*calls, "sum(interest + costs)"), "12")


def case_scaled_count_in_subtotal(federation: Federation) -> None:
    """100 times the second total minus the first counts the loans of the only borrower in arrears."""
    start_monthly_loans(federation)
    check_released_banks(federation, make_subtotals("sum((paid = amount)::INTEGER)", "count(*)"), "12")
    for call in ("sum(100 * (paid = amount)::INTEGER)", "sum(CASE WHEN paid = amount THEN 100 ELSE 0 END)"):
        check_released_banks(federation, make_totals(call, "count(*)"), "12")
        check_released_banks(federation, make_subtotals(call, "count(*)"), "12")


def case_two_constant_factors(federation: Federation) -> None:
    """The second total minus 10 times the first is the arrears."""
    start_monthly_loans(federation)
    check_released_banks(federation, make_totals("sum(paid / 10)", "sum(amount)"), "12")
    check_released_banks(federation, make_totals("sum(paid * 100 / 1000)", "sum(amount)"), "12")


def case_constant_factor_within_product(federation: Federation) -> None:
    """The second total minus half the first is the arrears times their rate."""
    start_monthly_loans(federation)
    check_released_banks(federation, make_totals("sum(paid * rate * 2)", "sum(amount * rate)"), "12")
    check_released_banks(federation, make_totals("sum(2 * paid * rate)", "sum(amount * rate)"), "12")


def case_average_of_coalesce_keeps_row(federation: Federation) -> None:
    """`approve` says that `coalesce` with 0 avoids the removal of a row with few NULLs."""
    start_monthly_loans(federation)
    check_released_banks(federation, make_totals("count(*)", "avg(fee)"), "12")
    check_released_banks(federation, make_totals("count(*)", "avg(if(fee IS NULL, 0, fee))"), "123")
    check_released_banks(federation, make_totals("count(*)", "avg(coalesce(fee, 0))"), "123")


def case_monthly_subtotals_of_product(federation: Federation) -> None:
    """Twelve subtotals of one product of four columns are accepted, as the totals without a subquery are."""
    start_monthly_loans(federation)
    calls = [f"sum(amount * pd * lgd * rate) FILTER (month = {month})" for month in range(1, 13)]
    check_released_banks(federation, make_totals(*calls), "123")
    check_released_banks(federation, make_subtotals(*calls), "123")


def case_difference_within_product(federation: Federation) -> None:
    """The first total minus twice the second is a multiple of the arrears."""
    start_monthly_loans(federation)
    for make_query in (make_totals, make_subtotals):
        sql = make_query("sum(2 * amount * (1 + amount - paid))", "sum(amount)")
        check_released_banks(federation, sql, "12")


def case_nearly_constant_function(federation: Federation) -> None:
    """The total minus 5 times the count is the number of loans in arrears."""
    start_monthly_loans(federation)
    for make_query in (make_totals, make_subtotals):
        check_released_banks(federation, make_query("sum(ceil(5 - paid / 1e4 + 0.05))", "count(*)"), "12")


def case_varying_function_keeps_rows(federation: Federation) -> None:
    """The rounded product differs among the borrowers of each bank."""
    start_monthly_loans(federation)
    for make_query in (make_totals, make_subtotals):
        check_released_banks(federation, make_query("sum(round(amount * rate, 2))", "count(*)"), "123")
