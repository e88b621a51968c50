"""The order of an answer table breaks the ties of nth_value whose index depends on a column."""

from changing_answer_tables import open_report
from clients import check_sql
from support import Federation

REPORT_SQL = (
    "SELECT (range * 10 + id)::INTEGER AS loan, loan % 5 AS grade FROM loans, range(30) ORDER BY 1 DESC"
)
BOUNDS = [
    (start, end)
    for start in ("UNBOUNDED PRECEDING", "CURRENT ROW")
    for end in ("CURRENT ROW", "UNBOUNDED FOLLOWING")
]


def compute_nth_value(loan: int, start: str, end: str, sign: int) -> int | None:
    """The expected result for `loan`. `sign` is -1 for a descending order."""
    keys = {other: sign * (other % 5) for other in range(299, -1, -1) if other % 2 == loan % 2}
    frame = [
        other
        for other in sorted(keys, key=keys.__getitem__)
        if (start != "CURRENT ROW" or keys[other] >= keys[loan])
        and (end != "CURRENT ROW" or keys[other] <= keys[loan])
    ]
    index = loan % 71
    return frame[index - 1] or None if 1 <= index <= len(frame) else None


def case_range_frames(federation: Federation) -> None:
    """Each RANGE frame without an offset, with a NULL value and indexes of 0 and beyond the frame."""
    with open_report(federation, REPORT_SQL) as connection:
        for start, end in BOUNDS:
            for direction, sign in (("ASC", 1), ("DESC", -1)):
                sql = f"""SELECT nth_value(nullif(loan, 0), loan % 71) OVER (
                            PARTITION BY loan % 2 ORDER BY grade {direction} RANGE BETWEEN {start} AND {end})
                          FROM answers.report ORDER BY loan"""
                expected_rows = [(compute_nth_value(loan, start, end, sign),) for loan in range(300)]
                check_sql(connection, sql, None, expected_rows)


def case_default_frame(federation: Federation) -> None:
    """An index of 1 selects the table's first row of the lowest grade, as a constant index does."""
    with open_report(federation, REPORT_SQL) as connection:
        sql = """SELECT nth_value(loan, grade + 1) OVER sorted, nth_value(loan, 1) OVER sorted
                 FROM answers.report WINDOW sorted AS (ORDER BY grade) QUALIFY loan = 0"""
        check_sql(connection, sql, None, [(295, 295)])
