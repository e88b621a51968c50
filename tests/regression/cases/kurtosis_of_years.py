"""Higher moments of values with a large mean."""

import math

import duckdb

from support import Federation, check_condition, check_success


def case_five_years(federation: Federation) -> None:
    """The kurtosis of five years is DuckDB's, or the exact one. The control's fourth power is no tie."""
    federation.start_nodes("CREATE TABLE t (k INTEGER, y INTEGER);", '[tables.t]\nowners = ["b", "c"]\n')
    groups = [[2020, 2023, 2023, 2021, 2021], [2020, 2023, 2023, 2021, 2020]]
    for owner, part in (("b", slice(0, 3)), ("c", slice(3, None))):
        values = ", ".join(f"({key}, {year})" for key, years in enumerate(groups) for year in years[part])
        federation.load_table(owner, "t", f"FROM (VALUES {values}) v(k, y)")
    result = federation.run_approved_sql("SELECT kurtosis(y) FROM t GROUP BY k ORDER BY k", ["b", "c"])
    for years, (actual,) in zip(groups, check_success(result, "`run`").parse_rows(), strict=True):
        expected = duckdb.sql(f"SELECT kurtosis(y), kurtosis(y - 2020) FROM unnest({years}) v(y)").fetchall()[
            0
        ]
        is_close = any(math.isclose(float(actual), value, rel_tol=1e-9) for value in expected)
        check_condition(is_close, f"one of {expected} for {years}", actual)
