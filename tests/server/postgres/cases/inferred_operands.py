"""A described parameter must have a type that keeps the meaning of its operator."""

from clients import list_inferred_types, open_connection, start_trades
from parameter_support import check_described_statement
from support import Federation, check_condition


def case_integer_division(federation: Federation) -> None:
    """`quantity // $1` with 5 is an integer division, which gives 2 buckets."""
    check_described_statement(federation, "SELECT count(DISTINCT quantity // $1) AS n FROM t", b"5", "2")


def case_date_difference(federation: Federation) -> None:
    """`$1 - trade_date` with a date is a number of days, as in PostgreSQL and DuckDB."""
    check_described_statement(federation, "SELECT avg($1 - trade_date) AS n FROM t", b"2027-01-09", "0.2")


def case_integer_division_with_cast(federation: Federation) -> None:
    """The control: an explicit cast gives 2 buckets."""
    sql = "SELECT count(DISTINCT quantity // $1::INTEGER) AS n FROM t"
    check_described_statement(federation, sql, b"5", "2")


def case_types_of_operands(federation: Federation) -> None:
    """A parameter's type follows from the other operand, from other parameters and from all branches."""
    integer, bigint, double, numeric, date = 23, 20, 701, 1700, 1082
    expected_types = {
        "trade_date - $1 > 5": [date],
        "trade_date - $1 > trade_date": [integer],
        "$1 - trade_date > $2": [date, bigint],
        "amount // $1 > 0": [numeric],
        "power(amount, $1) > 0": [double],
        "CASE $1 WHEN amount THEN true WHEN quantity THEN false END": [numeric],
        "CASE $1 WHEN quantity THEN true WHEN amount THEN false END": [numeric],
    }
    start_trades(federation)
    types = {}
    with open_connection(federation) as connection:
        for condition in expected_types:
            types[condition] = list_inferred_types(connection, f"SELECT count(*) FROM t WHERE {condition}")
    check_condition(types == expected_types, expected_types, types)
