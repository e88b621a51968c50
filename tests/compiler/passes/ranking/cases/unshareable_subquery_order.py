"""The ORDER BY of a public subquery must not cause a refusal because of its key's type."""

from support import ALLOW_ROWS, Federation, check_condition, check_rows, is_refusal


def start_loans(federation: Federation, rows_of_b: str, rows_of_c: str) -> None:
    federation.start_nodes(
        "CREATE TABLE loans (k INTEGER NOT NULL, amount INTEGER NOT NULL);",
        '[tables.loans]\nowners = ["b", "c"]\n' + ALLOW_ROWS,
    )
    for owner, rows in (("b", rows_of_b), ("c", rows_of_c)):
        federation.load_table(owner, "loans", f"FROM (VALUES {rows}) v(k, amount)")


def case_tenors_ordered_by_interval(federation: Federation) -> None:
    """A list that is ordered by an INTERVAL can be joined with secret totals."""
    sql = (
        "WITH tenors AS (FROM (VALUES (2, INTERVAL 1 MONTH), (1, INTERVAL 7 "
        "DAY)) v(k, tenor) ORDER BY tenor) "
        "SELECT k, total FROM tenors LEFT JOIN (SELECT k, sum(amount) AS total "
        "FROM loans GROUP BY 1) USING (k)"
    )
    start_loans(federation, "(1, 10), (1, 50)", "(1, 30), (1, 100)")
    check_rows(federation.run_approved_sql(sql, "bc"), [["1", "190"], ["2", ""]])


def case_secret_key_that_shares_cannot_sort(federation: Federation) -> None:
    """The answer does not lose its order. The refusal names the key, and the query runs without that key."""
    sql = "FROM (SELECT k, sum(amount) AS total FROM loans GROUP BY 1 ORDER BY {}) WHERE total > 0"
    # The order of the totals is not that of k, of either owner's amounts, or of max(amount).
    start_loans(
        federation,
        "(1, 10), (1, 50), (2, 110), (3, -9), (4, 8), (5, 70), (5, 75)",
        "(1, 30), (1, 100), (2, -90), (3, 4), (4, 60), (5, 65), (6, 2)",
    )
    rows = [["6", "2"], ["2", "20"], ["4", "68"], ["1", "190"], ["5", "210"]]
    check_rows(federation.run_approved_sql(sql.format("cbrt(total)"), "bc"), rows)
    check_rows(federation.run_approved_sql(sql.format("cbrt(total) DESC"), "bc"), rows[::-1])
    result = federation.run_command("explain", federation.write_query(sql.format("to_days(max(amount))")))
    check_condition(is_refusal(result, "to_days"), "a refusal that names the key", result)
