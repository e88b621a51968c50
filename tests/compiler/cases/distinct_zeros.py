"""DISTINCT and GROUP BY give one row for 0.0 and -0.0, whichever sign its readers test."""

import duckdb

from equal_values_that_differ import OWNERS, start_trades
from support import Federation, check_rows

TRADES_SQL = """CREATE TABLE trades AS
                SELECT if(range % 2 = 0, '0.0', '-0.0')::DOUBLE AS profit FROM range(6000)"""


def check_single_row(federation: Federation, select: str, condition: str) -> None:
    sql = f"""WITH r AS MATERIALIZED ({select})
              SELECT (SELECT count(*) FROM r WHERE {condition})
                   + (SELECT count(*) FROM r WHERE NOT {condition})"""
    with duckdb.connect() as connection:
        connection.execute(TRADES_SQL)
        assert connection.execute(sql).fetchall() == [(1,)]
    start_trades(federation)
    check_rows(federation.run_approved_sql(sql, OWNERS), [["1"]])


def case_comparison_of_distinct_zero(federation: Federation) -> None:
    """The control: the condition does not read the sign."""
    check_single_row(federation, "SELECT DISTINCT profit FROM trades", "profit < 0")


def case_sign_of_distinct_zero(federation: Federation) -> None:
    """The only row is either negative or not."""
    check_single_row(federation, "SELECT DISTINCT profit FROM trades", "signbit(profit)")


def case_reciprocal_of_grouped_zero(federation: Federation) -> None:
    """The same holds for a group key."""
    check_single_row(federation, "SELECT profit, count(*) FROM trades GROUP BY profit", "1 / profit < 0")
