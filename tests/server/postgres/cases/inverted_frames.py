"""A frame that starts after its end is empty, so its median is NULL."""

from changing_answer_tables import open_report
from clients import check_sql, execute_sql
from support import Federation, check_condition, check_rows

REPORT_SQL = "SELECT id, id::VARCHAR AS code FROM loans"
FRAMES = (
    "ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING",
    "ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING",
    "ROWS BETWEEN CURRENT ROW AND -3 FOLLOWING",
)


def check_medians_are_null(federation: Federation, prefix: str, condition: str) -> None:
    outcomes = {}
    with open_report(federation, REPORT_SQL) as connection:
        for frame in FRAMES:
            sql = f"""{prefix} SELECT count(m), min(m) FROM (
                        SELECT median(id) OVER (ORDER BY id {frame}) AS m FROM answers.report {condition})"""
            outcomes[frame] = execute_sql(connection, sql)
    is_correct = all(rows == [(0, None)] or str(rows).startswith("error 0A000") for rows in outcomes.values())
    check_condition(is_correct, "only NULL medians, or the error 0A000", outcomes)


def case_median_through_importer(federation: Federation) -> None:
    """The statement has no form that reports refuse."""
    check_medians_are_null(federation, "", "")


def case_median_beside_collation(federation: Federation) -> None:
    """The same holds beside COLLATE."""
    check_medians_are_null(federation, "", """WHERE code COLLATE "C" > ''""")


def case_median_evaluated_as_written(federation: Federation) -> None:
    """A LIMIT that is a percentage selects the evaluation as written."""
    check_medians_are_null(federation, "", "LIMIT 100 PERCENT")


def case_median_in_recursive_statement(federation: Federation) -> None:
    """The same holds under WITH RECURSIVE."""
    check_medians_are_null(federation, "WITH RECURSIVE s(x) AS (VALUES (1))", "")


def check_report(federation: Federation, owners: str, window: str, expected_row: list[str]) -> None:
    federation.start_nodes(
        "CREATE TABLE t (id INTEGER NOT NULL, amount INTEGER NOT NULL);",
        f"[tables.t]\nowners = {list(owners)}\n",
    )
    for index, owner in enumerate(owners):
        select = f"SELECT (range + {10 * index})::INTEGER AS id, 100 + id AS amount FROM range(10)"
        federation.load_table(owner, "t", select)
    sql = f"SELECT count(m), coalesce(min(m), 0)::BIGINT FROM (SELECT {window} AS m FROM t)"
    check_rows(federation.run_approved_sql(sql, list(owners)), [expected_row])


def case_report_with_ordered_bounds(federation: Federation) -> None:
    """The control: the bounds are in the usual order."""
    window = "median(amount) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING)"
    check_report(federation, "b", window, ["9", "100"])


def case_report_at_one_owner(federation: Federation) -> None:
    """An owner evaluates the window."""
    check_report(federation, "b", f"median(amount) OVER (ORDER BY id {FRAMES[1]})", ["0", "0"])


def case_discrete_quantile_at_one_owner(federation: Federation) -> None:
    """The same holds for a discrete quantile."""
    check_report(federation, "b", f"quantile_disc(amount, 0.9) OVER (ORDER BY id {FRAMES[1]})", ["0", "0"])


def case_other_calls_over_inverted_frame(federation: Federation) -> None:
    """Every call has its value for no rows."""
    calls = ["sum(id)", "avg(id)", "min(code)", "mad(id)", "quantile_cont(id, 0.2)"]
    calls += ["stddev(id)", "sum(id::DOUBLE)", "first_value(id)", "last_value(id)", "nth_value(id, 1)"]
    calls += ["nullif(count(*) OVER w, 0)", "nullif(count(DISTINCT id) OVER w, 0)"]
    with open_report(federation, REPORT_SQL) as connection:
        for call in calls:
            value = call if "OVER" in call else f"{call} OVER w"
            sql = f"""SELECT count(v) FROM (SELECT {value} AS v FROM answers.report
                      WINDOW w AS (ORDER BY id {FRAMES[1]}))"""
            check_sql(connection, sql, None, [(0,)])


def case_ordered_bounds_beside_collation(federation: Federation) -> None:
    """A frame that precedes the current row, or has an interval, is evaluated as written."""
    sql = """SELECT min(c), max(c) FROM (SELECT count(*) OVER (ORDER BY {}) AS c
             FROM (FROM answers.report LIMIT 100 PERCENT) WHERE code COLLATE "C" > '')"""
    with open_report(federation, REPORT_SQL) as connection:
        for window, expected_row in (
            ("id ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING", (0, 3)),
            ("id ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING", (0, 8)),
            ("id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING", (0, 8)),
            ("id ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING", (0, 2)),
            ("id RANGE BETWEEN 2 FOLLOWING AND 3 FOLLOWING", (0, 2)),
            ("business_date + id RANGE BETWEEN INTERVAL 2 DAY PRECEDING AND CURRENT ROW", (1, 3)),
        ):
            check_sql(connection, sql.format(window), None, [expected_row])


def case_value_function_with_zero_offset(federation: Federation) -> None:
    """A frame that starts at the offset 0 and ends before it is empty too."""
    window = "first_value(amount) OVER (ORDER BY id ROWS BETWEEN 0 PRECEDING AND 3 PRECEDING)"
    check_report(federation, "b", window, ["0", "0"])


def case_value_functions_over_empty_frames(federation: Federation) -> None:
    """They give NULL whichever bound is the offset 0, and `lag` ignores its frame."""
    calls = "first_value(id)", "last_value(id)", "nth_value(id, 1)", "first_value(id IGNORE NULLS)", "lag(id)"
    with open_report(federation, REPORT_SQL) as connection:
        for frame in ("0 PRECEDING AND 3 PRECEDING", "3 FOLLOWING AND 0 FOLLOWING"):
            sql = f"""SELECT count(COLUMNS(*)) FROM (SELECT {", ".join(f"{call} OVER w" for call in calls)}
                      FROM answers.report WINDOW w AS (ORDER BY id ROWS BETWEEN {frame}))"""
            check_sql(connection, sql, None, [(0, 0, 0, 0, 9)])


def case_zero_offset_across_owners(federation: Federation) -> None:
    """The same holds on shares."""
    window = "last_value(amount) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 0 FOLLOWING)"
    check_report(federation, "bc", window, ["0", "0"])
