"""The order of an answer table breaks ties also for 300 rows, where DuckDB's sort is not stable."""

from changing_answer_tables import open_report
from clients import check_sql
from support import Federation

REPORT_SQL = (
    "SELECT (range * 10 + id)::INTEGER AS loan, loan % 5 AS grade FROM loans, range(30) ORDER BY 1 DESC"
)
EXPECTED_TEXT = ",".join(map(str, range(295, -1, -5)))
RUNNING_CALL = "string_agg(loan, ',') OVER (ORDER BY grade)"
RECURSIVE_SQL = f"""WITH RECURSIVE s(loan, grade, step, result) AS (
                     SELECT loan, grade, 0, '' FROM answers.report UNION ALL
                     SELECT 0, 0, 1, string_agg(loan, ',' ORDER BY grade) FROM s WHERE step = 0 GROUP BY step)
                   SELECT left(result, {len(EXPECTED_TEXT)}) FROM s WHERE step = 1"""


def check_text(federation: Federation, sql: str) -> None:
    with open_report(federation, REPORT_SQL) as connection:
        check_sql(connection, sql, None, [(EXPECTED_TEXT,)])


def case_peers_of_running_string_agg(federation: Federation) -> None:
    """As running_string_agg.order_of_peers, with 300 rows."""
    check_text(federation, f"SELECT {RUNNING_CALL} FROM answers.report QUALIFY loan = 0")


def case_peers_beside_exact_sum(federation: Federation) -> None:
    """Control: the same call beside a corrected form."""
    check_text(
        federation,
        f"""SELECT {RUNNING_CALL} FROM answers.report
            WHERE (SELECT sum(loan * 0.1::DOUBLE) FROM answers.report) > 0 QUALIFY loan = 0""",
    )


def case_ordered_aggregate_in_recursive_step(federation: Federation) -> None:
    """As recursive_step_ties.ties_of_ordered_aggregate, with 300 rows."""
    check_text(federation, RECURSIVE_SQL)


def case_limit_beside_unnest(federation: Federation) -> None:
    """The ties of a query's ORDER BY decide which rows a LIMIT keeps."""
    sql = "SELECT loan, unnest(string_split(loan::VARCHAR, ',')) FROM answers.report ORDER BY grade LIMIT 2"
    with open_report(federation, REPORT_SQL) as connection:
        check_sql(connection, sql, None, [(295, "295"), (290, "290")])


def case_limit_without_unnest(federation: Federation) -> None:
    """Control: the same rows from an imported statement."""
    with open_report(federation, REPORT_SQL) as connection:
        check_sql(
            connection, "SELECT loan FROM answers.report ORDER BY grade LIMIT 2", None, [(295,), (290,)]
        )


def case_range_frames_of_string_agg(federation: Federation) -> None:
    """Each frame lists all peers of its bounds in the report's order, within its partition and filter."""
    frames = {
        "UNBOUNDED PRECEDING AND CURRENT ROW": lambda grade, own_grade: grade >= own_grade,
        "CURRENT ROW AND CURRENT ROW": lambda grade, own_grade: grade == own_grade,
        "CURRENT ROW AND UNBOUNDED FOLLOWING": lambda grade, own_grade: grade <= own_grade,
    }
    loans = sorted(range(300), key=lambda loan: (loan % 5, loan), reverse=True)
    with open_report(federation, REPORT_SQL) as connection:
        for frame, is_in_frame in frames.items():
            sql = f"""SELECT string_agg(loan, ',') FILTER (loan % 7 > 0)
                        OVER (PARTITION BY loan % 2 ORDER BY grade DESC RANGE BETWEEN {frame})
                      FROM answers.report ORDER BY loan"""
            rows = []
            for loan in range(300):
                partition = [other for other in loans if other % 2 == loan % 2 and other % 7 > 0]
                rows.append(
                    (",".join(str(other) for other in partition if is_in_frame(other % 5, loan % 5)),)
                )
            check_sql(connection, sql, None, rows)


def case_window_beside_unnest(federation: Federation) -> None:
    """The report's order breaks the ties of a window in a statement with unnest of a column."""
    sql = """SELECT part FROM (SELECT grade, unnest(string_split(loan::VARCHAR, ',')) AS part
                               FROM answers.report)
             QUALIFY row_number() OVER (ORDER BY grade) <= 2"""
    with open_report(federation, REPORT_SQL) as connection:
        check_sql(connection, sql, None, [("295",), ("290",)])


def case_limit_in_percent(federation: Federation) -> None:
    """The report's order decides which tied rows a percentage keeps."""
    sql = "SELECT loan FROM answers.report ORDER BY grade LIMIT 1 PERCENT"
    with open_report(federation, REPORT_SQL) as connection:
        check_sql(connection, sql, None, [(295,), (290,), (285,)])
