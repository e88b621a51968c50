"""The context of an untyped parameter decides between a string, a date, a timestamp and a number."""

from decimal import Decimal

from clients import NUMERIC_OID, describe_statement, get_first_value, open_connection
from long_parameter_lists import TEXT_OID, start_public_trades
from prepared_statements import INTEGER_OID, TIMESTAMP_OID
from support import Federation, check_condition

DATE = "2027-01-09 +01"
TIMESTAMP = "2027-01-09 12:00:00+01"
REFERENCES = f"(SELECT *, if(quantity < 5, '{DATE}', '2027-01-09') AS reference FROM t)"


def check_first_values(federation: Federation, expected_texts: dict[tuple[str, str], str]) -> None:
    """Each key has a statement and the value of all its parameters. It runs before and after a Describe."""
    start_public_trades(federation)
    with open_connection(federation) as connection:
        for (sql, value), expected_text in expected_texts.items():
            values = [value.encode()] * sql.count("$")
            texts = [get_first_value(connection.pgconn.exec_params(sql.encode(), values))]
            describe_statement(connection, b"", sql)
            texts.append(get_first_value(connection.pgconn.exec_prepared(b"", values)))
            check_condition(texts == [expected_text] * 2, f"{expected_text} for {sql}", texts)


def case_dates_and_timestamps(federation: Federation) -> None:
    """pgJDBC's values keep their meaning, also from its fifth execution on."""
    expected_texts = {
        ("SELECT $1 AS report_date, count(*) FROM t", DATE): "2027-01-09",
        ("SELECT $1 - $2, count(*) FROM t", DATE): "0",
        ("SELECT count(*) FROM t, generate_series($1, $2, INTERVAL 1 DAY)", DATE): "10",
        ("SELECT count(*) FROM t WHERE (trade_time, currency) IN (($1, 'EUR'), ($2, 'CHF'))", TIMESTAMP): "1",
    }
    check_first_values(federation, expected_texts)


def case_strings_with_form_of_date(federation: Federation) -> None:
    """A value that reaches a VARCHAR through a row or a CTE stays a string, also beside a date."""
    select = f"SELECT count(*) FROM {REFERENCES}"
    expected_texts = {
        (f"{select} WHERE (reference, currency) IN (($1, 'EUR'), ($2, 'CHF'))", DATE): "3",
        (f"WITH p AS (SELECT $1 AS expected) {select}, p WHERE reference = expected", DATE): "5",
        (f"{select} WHERE (reference, trade_date) IN (($1, $2), ($3, $4))", DATE): "1",
    }
    check_first_values(federation, expected_texts)


def case_rounded_numbers(federation: Federation) -> None:
    """A value keeps its fraction unless the statement casts it."""
    expected_texts = {
        ("SELECT sum(quantity * $1) FROM t WHERE currency <> $2", "2.5"): "112.5",
        ("SELECT count(*) FROM t WHERE amount >= $1", "754e-3"): "8",
        ("SELECT count(*) FROM t WHERE -amount <= $1", "-0.754"): "8",
        ("SELECT count(*) FROM t WHERE amount >= $1::DECIMAL(4,2)", "0.754"): "9",
    }
    check_first_values(federation, expected_texts)


def case_described_values_keep_fraction_and_time(federation: Federation) -> None:
    """A literal alternative does not make a parameter an integer, and a CTE does not make it a date."""
    start_public_trades(federation)
    cte = "WITH p AS (SELECT $1 AS cutoff) SELECT"
    statements = [
        ("SELECT sum(quantity * coalesce($1, 1)) FROM t", "1.5", "67.5"),
        ("SELECT sum(CASE WHEN quantity > 4 THEN $1 ELSE 1 END) FROM t", "1.5", "12.5"),
        ("SELECT sum(quantity * greatest($1, 1)) FROM t", "1.5", "67.5"),
        ("SELECT min(least(trade_date, $1) - $2) FROM t", "2027-01-09", "-1"),
        ("SELECT sum(quantity // coalesce($1, 1)) FROM t", "2", "20"),
        (
            f"{cte} max(cutoff) FROM t, p WHERE trade_time <= cutoff",
            "2027-01-09 12:00:00",
            "2027-01-09 12:00:00",
        ),
        (f"{cte} max(cutoff) FROM t, p WHERE trade_date <= cutoff", "2027-01-09", "2027-01-09"),
    ]
    with open_connection(federation) as connection:
        for sql, value, expected_text in statements:
            describe_statement(connection, b"", sql)
            text = get_first_value(connection.pgconn.exec_prepared(b"", [value.encode()] * sql.count("$")))
            check_condition(text == expected_text, expected_text, text)


def case_types_in_long_statements(federation: Federation) -> None:
    """The number of parameters does not affect their described types."""
    start_public_trades(federation)
    expected_types = {
        " OR ".join(f"quantity = ${index + 1}" for index in range(270)): [INTEGER_OID] * 270,
        "currency IN ($1, $2) AND year($3) = 2027": [TEXT_OID, TEXT_OID, TIMESTAMP_OID],
        "quantity IN ($1, $2, $3) AND amount > $2": [INTEGER_OID, NUMERIC_OID, INTEGER_OID],
    }
    with open_connection(federation) as connection:
        for condition, expected in expected_types.items():
            result = describe_statement(connection, b"", f"SELECT count(*) FROM t WHERE {condition}")
            actual = [result.param_type(index) for index in range(result.nparams)]
            check_condition(actual == expected, expected, actual)


def case_scale_that_depends_on_value(federation: Federation) -> None:
    """A column states no scale if the next value can change it."""
    start_public_trades(federation)
    sql = "SELECT max(amount), max(amount * %s), max(coalesce(amount, %s)) FROM t"
    with open_connection(federation) as connection:
        scales = [column.scale for column in connection.execute(sql, [Decimal("1.5")] * 2).description or []]
    check_condition(scales == [2, None, None], [2, None, None], scales)


def case_date_beside_formatted_date(federation: Federation) -> None:
    """pgJDBC's date equals the ISO text of that date."""
    select = "SELECT count(*) FROM t WHERE"
    expected_texts = {
        (f"{select} trade_date = $1", DATE): "4",
        (f"{select} strftime(trade_date, '%Y-%m-%d') = $1", DATE): "4",
        (f"{select} strftime(trade_date, '%Y-%m-%d') IN ($1, $2)", DATE): "4",
        (f"{select} trade_date::VARCHAR = $1", DATE): "4",
    }
    check_first_values(federation, expected_texts)
