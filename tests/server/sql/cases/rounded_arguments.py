"""A template's run is refused only if a value that is computed from an argument is rounded."""

from clients import approve_sql, start_trades
from support import Federation, check_condition, check_rows, is_refusal

DECLARATION = "-- param $factor DECIMAL(9,4) BETWEEN 0 AND 9\n"


def case_other_column_is_rounded(federation: Federation) -> None:
    """The rounding of another column of the same type does not count, also above a join or a window."""
    start_trades(federation)
    sums = "SELECT sum(amount * $factor) AS x, sum(amount * 0.1000) AS y, sum(amount) AS z FROM t"
    for source in (
        f"({sums})",
        f"(SELECT 1 AS one) LEFT JOIN ({sums}) ON z > one",
        f"(SELECT max(x) OVER () AS x, y, z FROM ({sums}))",
    ):
        results = [
            federation.run_query(
                approve_sql(federation, f"{DECLARATION}SELECT x, greatest({column}, z) FROM {source}"),
                "--param=factor=0.8",
            )
            for column in ("y", "x")
        ]
        check_rows(results[0], [["27.000000", "33.75"]])
        check_condition(is_refusal(results[1], "factor.*round|round.*factor"), "a refusal", results[1])
