"""The time of a query must not grow exponentially with the number of its RANGE frames."""

from cpu_budget import run_within_budget
from support import ALLOW_ROWS, Federation, check_rows


def case_rolling_totals_over_six_horizons(federation: Federation) -> None:
    """Rolling sums and maxima per owner over six horizons finish in 30 s of CPU time on 100 rows."""
    federation.start_nodes(
        "CREATE TABLE t (o INTEGER NOT NULL, day DATE NOT NULL, amount INTEGER);",
        '[tables.t]\nowners = ["b", "c"]\nowner_column = { name = "o", values = { b = 1, c = 2 } }\n'
        + ALLOW_ROWS,
    )
    for owner, owner_value in (("b", 1), ("c", 2)):
        outputs = f"{owner_value} AS o, DATE '2025-01-01' + i::INTEGER AS day, 1 AS amount"
        federation.load_table(owner, "t", f"SELECT {outputs} FROM range(100) AS r(i)")
    for day_counts in ([1, 7], [1, 7, 30, 90, 180, 365]):
        calls = [
            f"{function}(amount) OVER (PARTITION BY o ORDER BY day RANGE INTERVAL {day_count} DAY PRECEDING)"
            for day_count in day_counts
            for function in ("sum", "max")
        ]
        query_file = federation.write_query(f"SELECT max(COLUMNS(*)) FROM (SELECT {', '.join(calls)} FROM t)")
        federation.approve_query(query_file, ["b", "c"])
        result = run_within_budget(federation, 30, "run", query_file, "--format=csv")
        check_rows(
            result, [[str(value) for day_count in day_counts for value in (min(day_count + 1, 100), 1)]]
        )


def check_row_count_in_time(federation: Federation, sql: str) -> None:
    """`sql` must give 200, the row count of t, in 30 s of CPU time."""
    federation.start_nodes(
        "CREATE TABLE t (o INTEGER NOT NULL, k INTEGER NOT NULL, x DOUBLE);",
        '[tables.t]\nowners = ["b", "c"]\nowner_column = { name = "o", values = { b = 1, c = 2 } }\n'
        + ALLOW_ROWS,
    )
    for owner, owner_value in (("b", 1), ("c", 2)):
        federation.load_table(
            owner, "t", f"SELECT {owner_value} AS o, i AS k, 1e0 AS x FROM range(100) AS r(i)"
        )
    query_file = federation.write_query(sql)
    federation.approve_query(query_file, ["b", "c"])
    check_rows(run_within_budget(federation, 30, "run", query_file, "--format=csv"), [["200"]])


def case_thirty_different_windows_at_owners(federation: Federation) -> None:
    """30 window calls with different partitions, of the 200 permitted, finish in 30 s of CPU time."""
    calls = " + ".join(f"rank() OVER (PARTITION BY o, k % {modulus} ORDER BY k)" for modulus in range(2, 32))
    check_row_count_in_time(federation, f"SELECT count(*) FROM (FROM t QUALIFY {calls} > x)")


def case_chained_moving_averages_at_owners(federation: Federation) -> None:
    """15 chained moving averages of a DOUBLE finish in 30 s of CPU time, as they did at c6e175e."""
    rows = "t"
    for _ in range(15):
        rows = f"(SELECT o, k, avg(x) OVER (PARTITION BY o ORDER BY k ROWS 2 PRECEDING) AS x FROM {rows})"
    check_row_count_in_time(federation, f"SELECT count(*) FROM {rows} WHERE x > 0")
