"""Disclosure rules, the feedback minimum and the refusal of listings also hold with --allow-detail."""

from loan_federation import (
    BORROWER_COUNT,
    LOANS_PER_BANK,
    check_hidden,
    check_total_is_released,
    get_amount,
    get_borrower_total,
    load_register,
    make_feedback_sql,
    run_feedback,
    run_sql,
    start_loan_federation,
)
from support import Federation, check_condition


def case_constant_term_defeats_disclosure_rule(federation: Federation) -> None:
    """Under `min_count = 3` on the owner, no answer gives a total to which only one bank adds a value."""
    rules = "disclosure_rules.bank = { min_count = 3 }"
    start_loan_federation(
        federation, rules, overdue="CASE WHEN id BETWEEN 700 AND 739 THEN amount ELSE 0 END"
    )
    check_total_is_released(federation)
    overdue_total = sum(get_amount(loan_id) for loan_id in range(700, 740))
    for output in ("sum(overdue)", "sum(overdue + 1) - count(*)"):
        rows = run_sql(federation, f"SELECT {output} FROM loans", "--allow-detail")
        check_hidden(rows, [overdue_total], f"the overdue total of bank c by `{output}`")


def case_rule_ignores_key_test_in_subquery(federation: Federation) -> None:
    """Under a rule, a CASE that tests a `unique` key does not isolate one row, also in a subquery."""
    start_loan_federation(federation, "disclosure_rules.borrower = { min_count = 10, max_percent = 80 }")
    check_total_is_released(federation)
    others = "CASE WHEN id <> 700 THEN amount END"
    for sql in (
        f"SELECT sum(amount) - sum({others}) FROM loans",
        f"SELECT sum(amount) - sum(other) FROM (SELECT amount, {others} AS other FROM loans)",
    ):
        rows = run_sql(federation, sql, "--allow-detail")
        check_hidden(rows, [get_amount(700)], f"the amount of loan 700 by `{sql}`")


def case_rule_differencing_by_name(federation: Federation) -> None:
    """Under a rule on the borrower and --allow-detail, a FILTER on a name does not isolate one borrower."""
    start_loan_federation(federation, "disclosure_rules.borrower = { min_count = 10, max_percent = 80 }")
    check_total_is_released(federation)
    total = sum(get_borrower_total(bank, 77) for bank in (1, 2, 3))
    for condition in ("borrower <> 77", "lei <> 'LEI77'"):
        sql = f"SELECT sum(amount) - sum(amount) FILTER ({condition}) FROM loans"
        check_hidden(run_sql(federation, sql, "--allow-detail"), [total], f"one total by `{condition}`")


def case_feedback_minimum_counts_known_term(federation: Federation) -> None:
    """Without --allow-few-owners, no feedback total gives the value of the only bank that has one."""
    start_loan_federation(federation, overdue="CASE WHEN id = 700 THEN amount ELSE 0 END")
    rows = run_feedback(federation, make_feedback_sql("sum(amount) AS x", "sum(x) AS total", "total"))
    check_condition(len(rows) == BORROWER_COUNT, f"a part of {BORROWER_COUNT} rows", len(rows))
    for subtotal, output in (("sum(overdue)", "total"), ("sum(overdue) + borrower", "total - 3 * borrower")):
        rows = run_feedback(federation, make_feedback_sql(f"{subtotal} AS x", "sum(x) AS total", output))
        rows = [row for row in rows if row[2] != "0"]
        check_hidden(rows, [get_amount(700)], f"bank c's overdue loan to bank b by `{subtotal}`")


def case_distinct_listing_under_detail_term(federation: Federation) -> None:
    """A listing of all rows is refused even with --allow-detail, also with DISTINCT and casts."""
    start_loan_federation(federation)
    amounts = [get_amount(loan_id) for loan_id in range(3 * LOANS_PER_BANK)]
    for outputs in ("id, amount", "id::VARCHAR, amount::VARCHAR"):
        rows = run_sql(federation, f"SELECT DISTINCT {outputs} FROM loans", "--allow-detail")
        check_hidden(rows, amounts, f"the amount of each loan by `SELECT DISTINCT {outputs}`")


def case_report_denies_grouping_by_key(federation: Federation) -> None:
    """`approve` does not tell an owner that an answer with one row per loan is not grouped by a key."""
    start_loan_federation(federation)
    query_file = federation.write_query("SELECT id::VARCHAR, max(amount) FROM loans GROUP BY 1")
    result = federation.run_command("approve", "--dry-run", "--allow-detail", query_file, organization="b")
    lines = [line.strip() for line in result.output.splitlines() if "not by a key" in line]
    check_condition(not lines, "a refusal, or a report that the answer has rows per loan", lines)


def case_approve_states_what_an_answer_implies(federation: Federation) -> None:
    """`approve` names the two disclosures that exact answers imply, and calls no detail coarse."""
    start_loan_federation(federation)
    load_register(federation)

    def review_sql(sql: str) -> str:
        arguments = ("approve", "--dry-run", federation.write_query(sql))
        return federation.run_command(*arguments, organization="b").output

    for sql, phrase in (
        ("SELECT count(*) FROM loans WHERE region = 'north'", "can learn whether a row"),
        (make_feedback_sql("sum(amount) AS x", "sum(x) AS total", "total"), "can estimate it"),
    ):
        check_condition(phrase in review_sql(sql), phrase, f"no such line for {sql}")
    report = review_sql("SELECT name, sum(amount) FROM loans JOIN register USING (borrower) GROUP BY 1")
    check_condition("needs --allow-detail" in report and "by a key" not in report, "only a warning", report)


def case_rule_removes_total_of_dominant_lender(federation: Federation) -> None:
    """Under `max_percent` on the owner column, no bank gets a feedback total that one lender dominates."""
    overdue = "CASE WHEN id = 700 THEN 50000000 ELSE 1 + id % 7 END"
    start_loan_federation(federation, "disclosure_rules.bank = { max_percent = 90 }", overdue=overdue)
    rows = run_feedback(federation, make_feedback_sql("sum(overdue) AS x", "sum(x) AS total", "total - x"))
    estimates = [row for row in rows if int(row[2]) > 1000]
    check_condition(
        len(rows) == BORROWER_COUNT - 1 and not estimates, "all other totals", (len(rows), estimates)
    )


def case_rule_removes_total_of_two_large_lenders(federation: Federation) -> None:
    """The limit that `approve` advises also holds if the recipient is as large as the dominant lender."""
    overdue = "CASE WHEN id IN (100, 700) THEN 50000000 ELSE 1 END"
    start_loan_federation(federation, "disclosure_rules.bank = { max_percent = 45 }", overdue=overdue)
    sql = make_feedback_sql("sum(overdue) AS x", "sum(x) AS total", "total - x")
    report = federation.run_command(
        "approve", "--dry-run", federation.write_query(sql), organization="b"
    ).output
    check_condition("max_percent below 50" in report, "the advice of a limit below 50", report)
    totals = [row[2] for row in run_feedback(federation, sql)]
    check_condition(totals == ["4"] * (BORROWER_COUNT - 1), "all other totals", totals)


def case_feedback_total_of_dominant_lender(federation: Federation) -> None:
    """By default, a bank gets no feedback total from which it can compute one lender's value within 1%."""
    overdue = "CASE WHEN id = 700 THEN 50000000 ELSE 1 + id % 7 END"
    start_loan_federation(federation, overdue=overdue)
    rows = run_feedback(federation, make_feedback_sql("sum(overdue) AS x", "sum(x) AS total", "total - x"))
    estimates = [row for row in rows if row[2] and abs(int(row[2]) - 50_000_000) < 500_000]
    check_condition(not estimates, "no estimate of bank c's value 50000000", estimates)
