"""A disclosure rule releases ordinary reports, unless a total of few contributors follows from them."""

from loan_federation import BANKS, OWNERS, run_sql, start_federation
from support import Federation, check_condition

SUBTOTALS = (
    "SELECT bank, sum(x), sum(y) FROM (SELECT borrower, bank, {} AS x, {} AS y FROM loans GROUP BY ALL) "
)


def start_ruled_loans(federation: Federation) -> None:
    """Each bank has 200 loans. Only loan 500, of bank 3, is not repaid and has no `fee`, `a` or `b`."""
    null_columns = "".join(f", n{index} INTEGER" for index in range(7))
    start_federation(
        federation,
        "CREATE TABLE loans (bank INTEGER NOT NULL, borrower BIGINT NOT NULL, amount INTEGER NOT NULL, "
        f"paid INTEGER NOT NULL, fee BIGINT, a INTEGER, b INTEGER{null_columns});",
        f'[tables.loans]\n{OWNERS}keys = [["borrower"]]\ndisclosure_rules.borrower = {{ min_count = 5 }}\n',
    )
    null_values = "".join(
        f", if(i % 20 = {index} OR i = 19 AND {index} < 2, NULL, 1)::INTEGER AS n{index}"
        for index in range(7)
    )
    for bank, owner in enumerate(BANKS, start=1):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT {bank} AS bank, i + {200 * (bank - 1)} AS borrower, (1000 + i)::INTEGER AS amount,
            if(borrower = 500, 7, amount)::INTEGER AS paid, nullif(borrower, 500) AS fee,
            if(i % 2 = 0, NULL, 1)::INTEGER AS a,
            if(i % 2 = 1 OR borrower = 500, NULL, 1)::INTEGER AS b{null_values} FROM range(200) n(i)""",
        )


def check_banks(federation: Federation, sql: str, expected_banks: str) -> None:
    rows = run_sql(federation, sql + " GROUP BY 1", "--allow-detail")
    banks = "".join(sorted(row[0] for row in rows))
    check_condition(banks == expected_banks, f"the banks {expected_banks} from `{sql}`", rows)


def case_subtotals_with_different_factors(federation: Federation) -> None:
    """Subtotals may have different factors, and their difference is judged without them."""
    start_ruled_loans(federation)
    for subtotal, expected_banks in (
        ("sum(amount * 0.08)", "123"),
        ("sum(amount::BIGINT * paid / 100)", "123"),
        ("sum(CASE WHEN a = 1 THEN amount * 0.35 ELSE amount END)", "123"),
        ("sum(paid * 0.001)", "12"),
        ("sum(paid / 7)", "12"),
        ("sum(CASE WHEN amount = paid THEN amount * 0.35 ELSE amount END)", "12"),
    ):
        check_banks(federation, SUBTOTALS.format(subtotal, "sum(amount)"), expected_banks)


def case_counts_of_nullable_columns(federation: Federation) -> None:
    """A rare combination of NULLs removes a group only if a combination of the counts can isolate it."""
    start_ruled_loans(federation)
    for column_count in (3, 7):
        counts = ", ".join(f"count(n{index})" for index in range(column_count))
        check_banks(federation, f"SELECT bank, count(*), {counts} FROM loans", "123")
    check_banks(federation, "SELECT bank, count(*), avg(n0), avg(n1) FROM loans", "123")
    check_banks(federation, "SELECT bank, count(*), count(a), count(b) FROM loans", "12")


def case_distinct_count_of_nullable_column(federation: Federation) -> None:
    """A distinct count beside a count does not show the NULL of a single contributor."""
    start_ruled_loans(federation)
    sql = "SELECT bank, count(*), count(DISTINCT fee) FROM loans"
    check_banks(federation, sql, "12")
    check_banks(federation, f"{sql} WHERE fee IS NOT NULL", "123")
    check_banks(federation, "SELECT bank, count(*), count(DISTINCT n0) FROM loans", "123")


def case_removal_by_nulls_is_described(federation: Federation) -> None:
    """`approve` names the column whose NULLs can remove a row."""
    start_ruled_loans(federation)
    for calls, expected_banks in (
        ("count(*), avg(fee)", "12"),
        ("count(*), avg(amount), sum(fee)", "123"),
        ("avg(fee)", "123"),
    ):
        sql = f"SELECT bank, {calls} FROM loans"
        check_banks(federation, sql, expected_banks)
        query_file = federation.write_query(f"{sql} GROUP BY 1")
        report = federation.run_command("approve", query_file, "--dry-run", organization="b")
        is_stated = "if loans.fee is NULL" in report.stdout
        check_condition(is_stated == (expected_banks == "12"), f"a true disclosure for {calls}", report)
