"""The ORDER BY of a public subquery must not cause a refusal because of its key's type."""

from support import ALLOW_ROWS, Federation, Rows, check_condition, check_rows, is_refusal


def check_answer(federation: Federation, sql: str, expected_rows: Rows) -> None:
    """Customer 1 has loans of 10 and 50 at b, and of 30 and 100 at c."""
    federation.start_nodes(
        "CREATE TABLE loans (k INTEGER NOT NULL, amount INTEGER NOT NULL);",
        '[tables.loans]\nowners = ["b", "c"]\n' + ALLOW_ROWS,
    )
    federation.load_table("b", "loans", "SELECT 1 AS k, unnest([10, 50]) AS amount")
    federation.load_table("c", "loans", "SELECT 1 AS k, unnest([30, 100]) AS amount")
    check_rows(federation.run_approved_sql(sql, ["b", "c"]), expected_rows)


def case_tenors_ordered_by_interval(federation: Federation) -> None:
    """A list that is ordered by an INTERVAL can be joined with secret totals."""
    sql = (
        "WITH tenors AS (FROM (VALUES (2, INTERVAL 1 MONTH), (1, INTERVAL 7 "
        "DAY)) v(k, tenor) ORDER BY tenor) "
        "SELECT k, total FROM tenors LEFT JOIN (SELECT k, sum(amount) AS total "
        "FROM loans GROUP BY 1) USING (k)"
    )
    check_answer(federation, sql, [["1", "190"], ["2", ""]])


def case_secret_key_that_shares_cannot_sort(federation: Federation) -> None:
    """The answer does not lose its order. The refusal names the key, and the query runs without that key."""
    sql = "FROM (SELECT k, sum(amount) AS total FROM loans GROUP BY 1 ORDER BY {}) WHERE total > 0"
    check_answer(federation, sql.format("cbrt(total)"), [["1", "190"]])
    result = federation.run_command("explain", federation.write_query(sql.format("to_days(max(amount))")))
    check_condition(is_refusal(result, "to_days"), "a refusal that names the key", result)
