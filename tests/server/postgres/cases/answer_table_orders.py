"""Aggregates that depend on an order return the rows' values in that order."""

from changing_answer_tables import ROWS_SQL, open_report, start_loans
from clients import check_sql
from support import Federation, check_rows


def case_distinct_string_agg_with_collation(federation: Federation) -> None:
    """The result has the column's values, and not their collation keys."""
    report_sql = "SELECT (['ACME', 'Émile', 'Bank'])[id + 1] AS name FROM loans WHERE id < 3"
    sql = "SELECT string_agg(DISTINCT name COLLATE {0}, ',' ORDER BY name COLLATE {0}) FROM answers.report"
    with open_report(federation, report_sql) as connection:
        for collation in ('"C"', "nocase", "noaccent"):
            check_sql(connection, sql.format(collation), None, [("ACME,Bank,Émile",)])


def case_distinct_string_agg_of_intervals(federation: Federation) -> None:
    """A report lists the text of each INTERVAL, and not that of its normalized sort key."""
    start_loans(federation)
    federation.load_table("b", "loans", ROWS_SQL)
    sql = """SELECT string_agg(DISTINCT tenor, ',' ORDER BY tenor)
             FROM (SELECT to_days(45 * id) AS tenor FROM loans WHERE id IN (1, 2))"""
    check_rows(federation.run_approved_sql(sql, ["b"]), [["45 days,90 days"]])


def case_order_within_recursive_step(federation: Federation) -> None:
    """A step reads the previous rows in the order of the report."""
    sql = """WITH RECURSIVE s(id, step, ids) AS (
               SELECT id, 0, '' FROM answers.report UNION ALL
               SELECT first(id), 1, string_agg(id, '') FROM s WHERE step = 0 GROUP BY step)
             SELECT id, ids FROM s WHERE step = 1"""
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        check_sql(connection, sql, None, [(9, "9876543210")])


def case_join_under_limit_with_subquery(federation: Federation) -> None:
    """A statement that DuckDB evaluates as written keeps the report's order through a join."""
    sql = """SELECT string_agg(id, '') FROM answers.report LEFT JOIN (VALUES (1), (2)) s(x) ON id = x
             LIMIT (SELECT 1)"""
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        check_sql(connection, sql, None, [("9876543210",)])
