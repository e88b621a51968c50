"""A query on answer tables means what it would as a report."""

from changing_answer_tables import DATES, open_report, run_report
from clients import check_sql
from support import Federation


def case_group_by_all_with_having(federation: Federation) -> None:
    """HAVING adds no key to GROUP BY ALL."""
    report_sql = "SELECT sum(amount) AS total FROM loans"
    sql = """SELECT month(business_date), sum(total) FROM answers.report
             GROUP BY ALL HAVING month(business_date) = 1"""
    with open_report(federation, report_sql) as connection:
        run_report(federation, report_sql, DATES[1])
        check_sql(connection, sql, None, [(1, 900)])


def case_row_values(federation: Federation) -> None:
    """Row values can be compared."""
    with open_report(federation, "SELECT id, amount FROM loans") as connection:
        check_sql(
            connection, "SELECT count(*) FROM answers.report WHERE (id, amount) = (1, 10)", None, [(1,)]
        )


def case_sum_of_doubles(federation: Federation) -> None:
    """A sum of DOUBLEs is exact, and rounded once."""
    with open_report(federation, "SELECT id, 0.1::DOUBLE AS share FROM loans") as connection:
        check_sql(connection, "SELECT sum(share) FROM answers.report", None, [(1.0,)])
