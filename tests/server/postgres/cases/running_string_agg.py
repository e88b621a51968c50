"""A running string_agg on an answer table stays within the CPU limit of a query."""

from changing_answer_tables import open_report
from clients import check_sql
from support import Federation


def case_default_frame(federation: Federation) -> None:
    """Sorting the frame of each of 100,000 rows, of which 100 are not NULL, would exceed that limit."""
    report_sql = """SELECT range * 10 + id AS position, if(position % 1000 = 0, 'x', NULL) AS event
                    FROM loans, range(10000) ORDER BY 1"""
    sql = """SELECT max(length(events)) FROM (
               SELECT string_agg(event, '') OVER (ORDER BY position) AS events FROM answers.report)"""
    with open_report(federation, report_sql) as connection:
        check_sql(connection, sql, None, [(100,)])


def case_order_of_peers(federation: Federation) -> None:
    """The report's order breaks the ties of the window's order."""
    sql = "SELECT string_agg(id, '') OVER (ORDER BY id // 4) FROM answers.report QUALIFY id = 5"
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        check_sql(connection, sql, None, [("32107654",)])
