"""Aggregates that depend on an order return the rows' values in that order."""

from changing_answer_tables import ROWS_SQL, check_error, open_report, start_loans
from clients import check_sql, execute_sql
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
    """A statement with a computed LIMIT keeps the report's order through a join."""
    sql = """SELECT string_agg(id, '') FROM answers.report LEFT JOIN (VALUES (1), (2)) s(x) ON id = x
             LIMIT (SELECT 1)"""
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        check_sql(connection, sql, None, [("9876543210",)])
        for clause, ids in (
            ("ORDER BY id % 2 LIMIT 3 OFFSET (SELECT 4)", [0, 9, 7]),
            ("LIMIT (SELECT NULL::INTEGER) OFFSET (SELECT 7)", [2, 1, 0]),
            ("LIMIT (SELECT 0)", []),
        ):
            check_sql(
                connection, f"SELECT id FROM answers.report {clause}", None, [(value,) for value in ids]
            )
        check_error(execute_sql(connection, "FROM answers.report LIMIT (SELECT -1)"), "22000")


def case_string_agg_over_frames(federation: Federation) -> None:
    """The report's order breaks the ties of string_agg, also after a join and beside an exact sum."""
    sql = """SELECT string_agg{}, sum(0.1::DOUBLE) OVER ()
             FROM answers.report LEFT JOIN (VALUES (1), (2)) s(x) ON id = x QUALIFY id = 5"""
    calls = {
        "(id, '') OVER ()": "9876543210",
        "(id) OVER (PARTITION BY id % 2)": "9,7,5,3,1",
        "(id, '') OVER (ORDER BY id // 4)": "32107654",
        "(id, '') OVER (ROWS 2 PRECEDING)": "765",
        "(id, '') OVER (ORDER BY id RANGE 2 PRECEDING)": "345",
        "(id, '' ORDER BY id % 2) FILTER (id > 2) OVER (ORDER BY id)": "435",
    }
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        for call, text in calls.items():
            check_sql(connection, sql.format(call), None, [(text, 1.0)])


def case_join_beside_excluded_group(federation: Federation) -> None:
    """A statement with EXCLUDE GROUP keeps the report's order through a join, and can have an exact sum."""
    sql = """SELECT string_agg(id, ''){} FROM answers.report LEFT JOIN (VALUES (1), (2)) s(x) ON id = x
             HAVING 1 IN (SELECT count(*) OVER (ORDER BY id RANGE UNBOUNDED PRECEDING EXCLUDE GROUP)
                          FROM answers.report)"""
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        check_sql(connection, sql.format(""), None, [("9876543210",)])
        check_sql(connection, sql.format(", sum(0.1::DOUBLE)"), None, [("9876543210", 1.0)])


def case_join_beside_unnest(federation: Federation) -> None:
    """A statement with unnest of a column keeps the report's order through a join."""
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        for from_clause in (
            "answers.report, unnest(string_split('a,' || id, ',')) v(part)",
            "answers.report, generate_series(id, id + 1) v(part)",
            """(SELECT id, unnest(string_split('a,' || id, ',')) FROM answers.report)
               LEFT JOIN (VALUES (1), (2)) s(x) ON id = x""",
        ):
            sql = f"SELECT string_agg(id, '') FROM {from_clause}"
            check_sql(connection, sql, None, [("99887766554433221100",)])
