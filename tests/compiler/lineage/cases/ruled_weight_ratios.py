"""The rare weights that a rule must detect beside other totals, and what `approve` says of them."""

from loan_federation import approve_file, fetch_part, make_feedback_sql, run_sql, start_loan_federation
from ruled_case_weights import BANK_RULE, CUSTOMER_RULE, check_row_count, start_weighted_loans
from support import Federation, check_condition

RISK_WEIGHT = "CASE product WHEN 'mortgage' THEN 0.35 WHEN 'auto' THEN 0.75 ELSE 1.2 END"
RARE_WEIGHT = "CASE WHEN sector = 'shipping' THEN 1.5 WHEN product = 'mortgage' THEN 0.35 ELSE 0.75 END"


def case_only_group_with_rare_weight_is_removed(federation: Federation) -> None:
    """Only bank 1 has a customer in shipping."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    query = "SELECT bank, sum(ead * {}), sum(ead), count(*) FROM loans GROUP BY 1 ORDER BY 1"
    rows = run_sql(federation, query.format("if(sector = 'shipping', 1.5, 0.75)"), "--allow-detail")
    check_condition([row[0] for row in rows] == ["2", "3"], "the banks 2 and 3", rows)
    rows = run_sql(federation, query.format(RISK_WEIGHT), "--allow-detail")
    check_condition([row[0] for row in rows] == ["1", "2", "3"], "all banks", rows)


def case_feedback_report_keeps_weighted_totals(federation: Federation) -> None:
    """The weight varies within each bank's loans of a borrower."""
    start_loan_federation(federation, "disclosure_rules.bank = { min_count = 3 }")
    subtotals = "sum(amount * if(id % 2 = 0, 0.35, 0.75)) AS x, sum(amount) AS y"
    query_file = federation.write_query(
        make_feedback_sql(subtotals, "sum(x) AS rwa, sum(y) AS total", "rwa, total")
    )
    approve_file(federation, query_file, "--allow-detail", "--allow-few-owners")
    rows = fetch_part(federation, query_file, "weighted")
    check_condition(len(rows) == 300, "a row for each of 300 borrowers", len(rows))


def case_weights_and_nulls_are_described(federation: Federation) -> None:
    """`approve` warns of a weight only beside another total, and of NULLs only if they can remove a row."""
    start_loan_federation(federation, "disclosure_rules.borrower = { min_count = 3 }")
    for calls, text, is_expected in (
        ("sum(amount * if(region = 'north', 2, 3)), sum(amount)", "does not judge a rare weight", True),
        ("sum(amount * if(region = 'north', 2, 3))", "does not judge a rare weight", False),
        ("sum(amount * 0.9), avg(score), count(*)", "does not judge a rare weight", False),
        ("count(*), regr_count(paid, score)", "if loans.paid is NULL", True),
        ("count(*), avg(coalesce(paid, 0))", "if loans.paid is NULL", False),
    ):
        query_file = federation.write_query(f"SELECT {calls} FROM loans")
        report = federation.run_command(
            "approve", query_file, "--dry-run", "--allow-detail", organization="b"
        )
        is_true = report.exit_code == 0 and (text in report.stdout) == is_expected
        check_condition(is_true, f"a true disclosure for {calls}", report)


def case_third_weight_beside_filtered_subtotal(federation: Federation) -> None:
    """The first total, minus 0.75 times the second, plus 0.4 times the third, is 0.75 times loan 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    subtotals = f"sum(ead * {RARE_WEIGHT}) AS x, sum(ead) AS y, sum(ead) FILTER (product = 'mortgage') AS z"
    check_row_count(
        federation, 0, "sum(x), sum(y), sum(z)", f"(SELECT {subtotals} FROM loans GROUP BY customer)"
    )


def case_third_weight_beside_other_weighted_total(federation: Federation) -> None:
    """The last two totals give that of the mortgages, and so the three show loan 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    check_row_count(
        federation, 0, f"sum(ead * {RARE_WEIGHT}), sum(ead * if(product = 'mortgage', 5, 7)), sum(ead)"
    )


def case_rare_weights_on_both_sides(federation: Federation) -> None:
    """The first total, minus 0.75 times the second, rests on the two customers with 1,259 and 1,296."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    weight = "CASE WHEN sector = 'shipping' THEN 1.5 WHEN ead = 1296 THEN 0.5 ELSE 0.75 END"
    check_row_count(federation, 0, f"sum(ead * {weight}), sum(ead)", "loans WHERE bank = 1")


def case_factor_that_is_a_group_key(federation: Federation) -> None:
    """The first total, divided by its group's factor, minus the second, is the undrawn amount of bank 2."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 0, "rate, sum(ead), sum(balance)", "loans GROUP BY rate")
    check_row_count(federation, 0, "rate, sum(ead * (1 + rate)), sum(balance)", "loans GROUP BY rate")


def case_function_in_group_of_five_rows(federation: Federation) -> None:
    """Half the sum of both totals is the number of loans of customer 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    check_row_count(
        federation, 0, "sum(sign(days::DOUBLE - 1000)), count(*)", "loans WHERE customer BETWEEN 5 AND 9"
    )
