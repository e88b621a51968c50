"""The rows that leave a window have the order in which it numbered or summed them, also among peers."""

from changing_answer_tables import DATES, open_report, run_report, start_loans
from clients import check_sql, open_connection
from support import Federation

REPORT_SQL = (
    "SELECT (range * 10 + id)::INTEGER AS loan, loan % 5 AS grade FROM loans, range({}) ORDER BY 1 DESC"
)
RANKING_SQL = "SELECT row_number() OVER (ORDER BY grade) FROM {} LIMIT 3"
TOTAL_SQL = """SELECT last(running_total) = sum(loan) FROM (
                 SELECT loan, sum(loan) OVER (ORDER BY grade ROWS UNBOUNDED PRECEDING) AS running_total
                 FROM {})"""


def check_query(federation: Federation, decade_count: int, sql: str, rows: list[tuple[object, ...]]) -> None:
    with open_report(federation, REPORT_SQL.format(decade_count)) as connection:
        check_sql(connection, sql.format("answers.report"), None, rows)


def case_first_row_numbers(federation: Federation) -> None:
    """The first three rows of a ranking of 30 have the numbers 1 to 3."""
    check_query(federation, 3, RANKING_SQL, [(1,), (2,), (3,)])


def case_last_running_total(federation: Federation) -> None:
    """The last running total of 300 rows is their sum."""
    check_query(federation, 30, TOTAL_SQL, [(True,)])


def case_first_row_numbers_of_20_rows(federation: Federation) -> None:
    """Control: DuckDB sorts so few rows stably."""
    check_query(federation, 2, RANKING_SQL, [(1,), (2,), (3,)])


def case_first_row_numbers_in_report(federation: Federation) -> None:
    """Control: the same ranking as a report on an ordered subquery."""
    start_loans(federation)
    run_report(federation, RANKING_SQL.format(f"({REPORT_SQL.format(3)})"), DATES[0])
    with open_connection(federation) as connection:
        check_sql(connection, "SELECT #2 FROM answers.report", None, [(1,), (2,), (3,)])


def case_ties_of_correlated_limit(federation: Federation) -> None:
    """DuckDB turns the LIMIT into a window. The report's order breaks the ties of its ORDER BY."""
    sql = """SELECT (SELECT loan FROM {0} WHERE loan % 2 = parity ORDER BY grade LIMIT 1)
             FROM range(2) parities(parity) ORDER BY parity"""
    check_query(federation, 30, sql, [(290,), (295,)])


def case_peers_in_frames(federation: Federation) -> None:
    """The report's order breaks the ties of each window function that depends on the order of peers."""
    peers = "RANGE BETWEEN CURRENT ROW AND CURRENT ROW"
    expected_values = {
        "lag(loan) OVER (ORDER BY grade)": 156,
        "lead(loan) OVER (PARTITION BY loan % 2 ORDER BY grade)": 141,
        "string_agg(loan, ',') OVER (ORDER BY grade ROWS 2 PRECEDING)": "161,156,151",
        "first_value(loan) OVER (ORDER BY grade)": 295,
        "last_value(loan) OVER (ORDER BY grade)": 1,
        "last_value(nullif(loan, 1) IGNORE NULLS) OVER (ORDER BY grade)": 6,
        "nth_value(loan, 120) OVER (ORDER BY grade)": 1,
        "nth_value(loan, 121) OVER (ORDER BY grade)": None,
        "first_value(loan) OVER (ORDER BY grade RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)": 296,
        "last_value(loan) OVER (ORDER BY grade RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)": 4,
        f"nth_value(loan, 2) OVER (ORDER BY grade {peers})": 291,
        "count(*) OVER (ORDER BY grade)": 120,
        "rank() OVER (ORDER BY grade)": 61,
    }
    with open_report(federation, REPORT_SQL.format(30)) as connection:
        for call, value in expected_values.items():
            check_sql(connection, f"SELECT {call} FROM answers.report QUALIFY loan = 151", None, [(value,)])
        sql = f"SELECT {', '.join(expected_values)} FROM answers.report QUALIFY loan = 151"
        check_sql(connection, sql, None, [tuple(expected_values.values())])
