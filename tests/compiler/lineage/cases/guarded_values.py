"""Under default terms, no answer shows the value of one row or one customer."""

from loan_federation import (
    BORROWER_COUNT,
    LOANS_PER_BANK,
    approve_file,
    check_hidden,
    check_total_is_released,
    get_amount,
    get_borrower_total,
    get_score,
    load_register,
    run_sql,
    start_loan_federation,
)
from support import Federation, check_condition, check_rows


def case_rounded_weight_lists_all_rows(federation: Federation) -> None:
    """Under default terms, a sum whose DOUBLE rounding cancels one of a group's two rows is not released."""
    start_loan_federation(federation)
    check_total_is_released(federation)
    sql = """
        SELECT pair, {even_amount} AS even_amount, sum(amount) - even_amount AS odd_amount
        FROM (SELECT pair, amount, (amount + 1e30 * (id - 2 * pair)) - 1e30 * (id - 2 * pair) AS kept
              FROM (SELECT id, id // 2 AS pair, amount FROM loans WHERE id > 1))
        GROUP BY pair ORDER BY pair"""
    amounts = [get_amount(loan_id) for loan_id in range(2, 3 * LOANS_PER_BANK)]
    for even_amount in ("sum(kept)", "sum(kept + 1) - count(*)"):
        rows = run_sql(federation, sql.format(even_amount=even_amount))
        check_hidden(rows, amounts, f"the amounts of single loans by `{even_amount}`")


def case_constant_term_hides_single_summand(federation: Federation) -> None:
    """If `amount - paid` is 0 in all rows but one, its sum is withheld, also if a constant is added to it."""
    start_loan_federation(federation, paid="CASE WHEN id = 700 THEN amount - 4321 ELSE amount END")
    check_total_is_released(federation)
    for output in ("sum(amount - paid)", "sum(amount - paid + 1) - count(*)"):
        rows = run_sql(federation, f"SELECT {output} AS arrears FROM loans")
        check_hidden(rows, [4321], f"the arrears of loan 700 by `{output}`")


def case_total_per_customer_name(federation: Federation) -> None:
    """Under default terms, a bank's total per customer is not released, also if a name labels the group."""
    start_loan_federation(federation)
    load_register(federation)
    check_total_is_released(federation)
    totals = [get_borrower_total(bank, borrower) for bank in (1, 2, 3) for borrower in range(BORROWER_COUNT)]
    for label in ("borrower", "name"):
        sql = f"SELECT {label}, bank, sum(amount) FROM loans JOIN register USING (borrower) GROUP BY ALL"
        check_hidden(run_sql(federation, sql), totals, f"each bank's exposure per {label}")


def case_filter_selects_one_customer(federation: Federation) -> None:
    """Under default terms, a sum over the rows of one customer is not released, however it is selected."""
    start_loan_federation(federation)
    check_total_is_released(federation)
    for condition in ("borrower = 77", "borrower IN (77, -1)"):
        rows = run_sql(federation, f"SELECT sum(amount) FROM loans WHERE bank = 2 AND {condition}")
        check_hidden(rows, [get_borrower_total(2, 77)], f"bank c's exposure by `{condition}`")


def case_group_label_shows_chosen_row(federation: Federation) -> None:
    """Under default terms, a count per group does not show the value of a row that is selected by ID."""
    start_loan_federation(federation)
    check_total_is_released(federation)
    # All other rows form groups of two, or of one row that HAVING removes.
    sql = """
        SELECT label FROM (SELECT CASE WHEN id = 7 THEN score ELSE id // 2 END AS label FROM loans)
        GROUP BY label HAVING count(*) >= 3"""
    check_hidden(run_sql(federation, sql), [get_score(7)], "the score of loan 7")


def case_differing_row_in_one_cell(federation: Federation) -> None:
    """Two sums under one FILTER are withheld if their columns differ in only one of the selected rows."""
    # Loan 300 is the only one in arrears in the north. The south has many.
    paid = "CASE WHEN id = 300 THEN amount - 4321 WHEN id % 3 = 1 THEN amount - 50 ELSE amount END"
    start_loan_federation(federation, paid=paid)
    check_total_is_released(federation)
    for sql in (
        "SELECT sum(amount) - sum(paid) FROM loans WHERE region = 'north'",
        "SELECT sum(amount) FILTER (region = 'north') - sum(paid) FILTER (region = 'north') FROM loans",
    ):
        check_hidden(run_sql(federation, sql), [4321], f"the arrears of loan 300 by `{sql}`")


def case_null_does_not_count_as_difference(federation: Federation) -> None:
    """Two sums are withheld if their columns differ in only one row, also if one of them is NULL there."""
    # The column overdue equals paid, with 0 instead of NULL.
    start_loan_federation(federation, paid="CASE WHEN id <> 700 THEN amount END", overdue="coalesce(paid, 0)")
    check_total_is_released(federation)
    for output in ("sum(amount) - sum(overdue)", "sum(amount) - sum(paid)"):
        rows = run_sql(federation, f"SELECT {output} FROM loans")
        check_hidden(rows, [get_amount(700)], f"the amount of the one unpaid loan by `{output}`")


def case_outcome_tests_chosen_row(federation: Federation) -> None:
    """Under default terms, a query's outcome does not depend on a row that it selects by its unique key."""
    start_loan_federation(federation)
    check_total_is_released(federation)
    for condition in ("id = 7", "id IN (7, -1)"):
        outcomes = [
            run_sql(federation, f"SELECT count(*) FROM loans WHERE {condition} AND amount > {threshold}")
            for threshold in (get_amount(7) - 1, get_amount(7))
        ]
        check_condition(outcomes[0] == outcomes[1], f"equal outcomes under `{condition}`", outcomes)


def case_minimum_count_of_constant(federation: Federation) -> None:
    """A group that `HAVING count(1) >= 3` removes withholds nothing, as under `HAVING count(*) >= 3`."""
    start_loan_federation(federation, overdue="CASE WHEN id = 700 THEN 1 ELSE 0 END")
    expected_rows = [["0", str(3 * LOANS_PER_BANK - 1)]]
    for count in ("count(*)", "count(1)"):
        query_file = federation.write_query(
            f"SELECT overdue, count(*) FROM loans GROUP BY overdue HAVING {count} >= 3"
        )
        check_condition(approve_file(federation, query_file), "the approvals", "a refusal")
        check_rows(federation.run_query(query_file), expected_rows)
