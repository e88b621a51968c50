"""An owner's running DOUBLE aggregate takes linear time and memory, whatever the size of its terms."""

from cpu_budget import run_within_budget
from support import Federation, check_rows

ROW_COUNT = 100000


def check_running_call(
    federation: Federation, control_call: str, call: str, window: str = "ORDER BY id"
) -> None:
    """The filter compares each result, and keeps all rows."""
    federation.start_nodes(
        "CREATE TABLE t (id BIGINT NOT NULL, amount DOUBLE, age INTEGER);", '[tables.t]\nowners = ["b"]\n'
    )
    columns = "i AS id, 1.0 + i % 977 AS amount, i % 3650 AS age"
    federation.load_table("b", "t", f"SELECT {columns} FROM range({ROW_COUNT}) r(i)")
    for window_call in (control_call, call):
        query_file = federation.write_query(
            f"SELECT count(*) FROM (SELECT {window_call} OVER ({window}) AS s FROM t) "
            "WHERE coalesce(s, 0) > -1000"
        )
        federation.approve_query(query_file, ["b"])
        result = run_within_budget(federation, 60, "run", query_file, "--format=csv")
        check_rows(result, [[str(ROW_COUNT)]])


def case_exponentially_weighted_sum(federation: Federation) -> None:
    """0.94 to the power of an age in days is below 2^-100 from 1,121 days."""
    check_running_call(federation, "sum(amount * pow(0.99, age))", "sum(amount * pow(0.94, age))")


def case_running_product(federation: Federation) -> None:
    """A cumulative product, such as a survival probability, is not computed anew for each row."""
    check_running_call(federation, "sum(1 - amount / 1e9)", "product(1 - amount / 1e9)")


def case_running_skewness(federation: Federation) -> None:
    """A third moment over a growing frame is not computed anew for each row."""
    check_running_call(federation, "sum(amount)", "skewness(amount)")


def case_distinct_average_of_partition(federation: Federation) -> None:
    """A DISTINCT call over a whole partition is computed once."""
    check_running_call(federation, "avg(amount)", "avg(DISTINCT amount)", window="")
