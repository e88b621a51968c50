"""A LIMIT ends a running string_agg on an answer table early, as in release 0.3.0."""

from changing_answer_tables import open_report
from clients import check_sql
from support import Federation

REPORT_SQL = "SELECT (range * 10 + id)::INTEGER AS loan FROM loans, range({}) ORDER BY 1"
PREVIEW_SQL = "SELECT string_agg(loan, ',') OVER (ORDER BY loan) FROM answers.report LIMIT 2"


def check_preview(federation: Federation, decade_count: int) -> None:
    with open_report(federation, REPORT_SQL.format(decade_count)) as connection:
        check_sql(connection, PREVIEW_SQL, None, [("0",), ("0,1",)])


def case_preview_of_60000_rows(federation: Federation) -> None:
    """The first two rows do not need the strings of all rows."""
    check_preview(federation, 6000)


def case_preview_of_300_rows(federation: Federation) -> None:
    """Control: all strings fit in memory."""
    check_preview(federation, 30)


def case_limit_in_subquery(federation: Federation) -> None:
    """Control: the window reads only the rows of the preview."""
    sql = PREVIEW_SQL.replace("answers.report LIMIT 2", "(FROM answers.report ORDER BY loan LIMIT 2)")
    with open_report(federation, REPORT_SQL.format(6000)) as connection:
        check_sql(connection, sql, None, [("0",), ("0,1",)])
