"""The context of an untyped parameter decides between a string, a date, a timestamp and a number."""

from decimal import Decimal

from clients import (
    NUMERIC_OID,
    check_sql,
    describe_statement,
    get_first_value,
    list_inferred_types,
    open_connection,
)
from long_parameter_lists import TEXT_OID, start_public_trades
from parameter_support import check_required_cast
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


def check_required_casts(federation: Federation, statements: list[tuple[str, str, str, str]]) -> None:
    """Each entry has a statement, its cast, the value of all its parameters and the expected text."""
    start_public_trades(federation)
    with open_connection(federation) as connection:
        for sql, cast, value, expected_text in statements:
            check_required_cast(connection, sql, cast, [value] * sql.count("$"), expected_text)


def case_parameters_without_context(federation: Federation) -> None:
    """The form of a value does not select its type."""
    cte = "WITH p AS (SELECT $1{0} AS x) SELECT"
    statements = [
        ("SELECT $1{0} AS report_date, count(*) FROM t", "::DATE", DATE, "2027-01-09"),
        ("SELECT 'as of ' || $1{0}, count(*) FROM t", "::DATE", DATE, "as of 2027-01-09"),
        ("SELECT $1{0} - $2{0}, count(*) FROM t", "::DATE", DATE, "0"),
        (f"{cte} count(*) FROM {REFERENCES}, p WHERE reference = x", "::TEXT", DATE, "5"),
        (
            f"{cte} max(x) FROM t, p WHERE trade_time <= x",
            "::TIMESTAMP",
            "2027-01-09 12:00:00",
            "2027-01-09 12:00:00",
        ),
        (f"{cte} max(x) FROM t, p WHERE trade_date <= x", "::DATE", "2027-01-09", "2027-01-09"),
    ]
    check_required_casts(federation, statements)


def case_fractions_beside_integers(federation: Federation) -> None:
    """The operand or alternative of an integer is an integer, and a fraction is not rounded."""
    expected_texts = {
        "quantity * $1{0}": "67.500000",
        "quantity * coalesce($1{0}, 1)": "67.500000",
        "CASE WHEN quantity > 4 THEN $1{0} ELSE 1 END": "12.500000",
        "quantity * greatest($1{0}, 1)": "67.500000",
    }
    check_required_casts(
        federation,
        [
            (f"SELECT sum({term}) FROM t", "::DECIMAL(18,6)", "1.5", text)
            for term, text in expected_texts.items()
        ],
    )


def case_dates_and_timestamps(federation: Federation) -> None:
    """pgJDBC's values keep their meaning, also from its fifth execution on."""
    expected_texts = {
        ("SELECT count(*) FROM t, generate_series($1, $2, INTERVAL 1 DAY)", DATE): "10",
        ("SELECT count(*) FROM t WHERE (trade_time, currency) IN (($1, 'EUR'), ($2, 'CHF'))", TIMESTAMP): "1",
    }
    check_first_values(federation, expected_texts)


def case_strings_with_form_of_date(federation: Federation) -> None:
    """A value that reaches a VARCHAR through a row stays a string, also beside a date."""
    select = f"SELECT count(*) FROM {REFERENCES}"
    expected_texts = {
        (f"{select} WHERE (reference, currency) IN (($1, 'EUR'), ($2, 'CHF'))", DATE): "3",
        (f"{select} WHERE (reference, trade_date) IN (($1, $2), ($3, $4))", DATE): "1",
    }
    check_first_values(federation, expected_texts)


def case_rounded_numbers(federation: Federation) -> None:
    """A value keeps its fraction unless the statement casts it."""
    expected_texts = {
        ("SELECT sum(amount * $1) FROM t WHERE currency <> $2", "2.5"): "84.375",
        ("SELECT count(*) FROM t WHERE amount >= $1", "754e-3"): "8",
        ("SELECT count(*) FROM t WHERE -amount <= $1", "-0.754"): "8",
        ("SELECT count(*) FROM t WHERE amount >= $1::DECIMAL(4,2)", "0.754"): "9",
    }
    check_first_values(federation, expected_texts)


def case_operands_of_inferred_expressions(federation: Federation) -> None:
    """An operand has the type of an expression that itself has a parameter."""
    expected_texts = {
        ("SELECT min(least(trade_date, $1) - $2) FROM t", "2027-01-09"): "-1",
        ("SELECT sum(quantity // coalesce($1, 1)) FROM t", "2"): "20",
        ("SELECT sum(quantity) // $1 FROM t", "2"): "22",
        (f"SELECT max(quantity{''.join(f' + ${number}' for number in range(1, 41))}) FROM t", "2"): "89",
    }
    check_first_values(federation, expected_texts)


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
            actual = list_inferred_types(connection, f"SELECT count(*) FROM t WHERE {condition}")
            check_condition(actual == expected, expected, actual)


def case_scale_that_depends_on_value(federation: Federation) -> None:
    """A column states no scale if the next value can change it."""
    start_public_trades(federation)
    sql = "SELECT max(amount), max(amount * %s), max(coalesce(amount, %s)) FROM t"
    with open_connection(federation) as connection:
        scales = [column.scale for column in connection.execute(sql, [Decimal("1.5")] * 2).description or []]
    check_condition(scales == [2, None, None], [2, None, None], scales)


def case_date_beside_formatted_date(federation: Federation) -> None:
    """With a cast, pgJDBC's date equals the ISO text of that date."""
    conditions = [
        "strftime(trade_date, '%Y-%m-%d') = $1{0}",
        "strftime(trade_date, '%Y-%m-%d') IN ($1{0}, $2{0})",
        "trade_date::VARCHAR = $1{0}",
    ]
    check_required_casts(
        federation,
        [(f"SELECT count(*) FROM t WHERE {condition}", "::DATE", DATE, "4") for condition in conditions],
    )


def case_parameters_that_name_columns(federation: Federation) -> None:
    """The values of PIVOT do not prevent the inference of another parameter's type."""
    start_public_trades(federation)
    sql = """SELECT EUR, USD FROM (SELECT currency, quantity FROM t WHERE amount >= %s)
             PIVOT (sum(quantity) FOR currency IN (%s, %s))"""
    with open_connection(federation) as connection:
        check_sql(connection, sql, ["0.754", "EUR", "USD"], [(20, 24)])


def case_parameter_in_output_and_group(federation: Federation) -> None:
    """Both uses of a parameter have one type, so the output is the GROUP BY expression."""
    start_public_trades(federation)
    sql = """SELECT quantity // %(width)s, count(*) FROM t WHERE trade_date < %(day)s
             GROUP BY quantity // %(width)s ORDER BY 1"""
    with open_connection(federation) as connection:
        check_sql(connection, sql, {"width": "5", "day": "2027-01-10"}, [(0, 5), (1, 3)])
