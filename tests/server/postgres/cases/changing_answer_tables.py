"""Statements on answer tables whose reports change from one date to the next."""

import contextlib
import struct
import threading
from datetime import date, datetime
from decimal import Decimal

from psycopg import pq

from clients import check_sql, describe_statement, execute_sql, get_first_value, open_connection
from support import ALLOW_ROWS, Federation, check_condition, check_success, is_refusal

DATES = [f"2027-01-{day:02}" for day in range(1, 13)]
TIMESTAMP_OID = 1114
NUMERIC_OID = 1700
NAME = "Acme\u00a0Ltd"
ROWS_SQL = f"""SELECT range::INTEGER AS id, (10 * range)::INTEGER AS amount, DATE '2027-01-01' + id AS due,
                      if(id = 7, '{NAME}', 'Acme Ltd') AS name FROM range(10)"""


def start_loans(federation):
    schema = "CREATE TABLE loans (id INTEGER, amount INTEGER, due DATE, name VARCHAR);"
    federation.start_nodes(schema, '[tables.loans]\nowners = ["b"]\n' + ALLOW_ROWS)


def run_report(federation, sql, business_date, name="report"):
    federation.load_table("b", "loans", ROWS_SQL, "--as-of", business_date)
    federation.approve_query(federation.write_file(f"{name}.sql", sql), ["b"])
    options = ["--as-of", business_date, "--batch-id", f"{name}-{business_date}"]
    check_success(federation.run_query(f"{name}.sql", *options), "`run`")


@contextlib.contextmanager
def open_report(federation, sql):
    start_loans(federation)
    run_report(federation, sql, DATES[0])
    with open_connection(federation) as connection:
        yield connection


def check_error(outcome, code):
    check_condition(str(outcome).startswith(f"error {code}"), f"the error {code}", outcome)


def check_preparation_request(result):
    fields = [pq.DiagnosticField.SQLSTATE, pq.DiagnosticField.SOURCE_FUNCTION]
    expected_values = [b"0A000", b"RevalidateCachedQuery"]
    values = [result.error_field(field) for field in fields]
    check_condition(values == expected_values, expected_values, values)


def case_described_parameter_changes_type(federation: Federation) -> None:
    """A client that encodes by the described type is told to prepare the statement again."""
    with open_report(federation, "SELECT id AS code, amount FROM loans") as connection:
        describe_statement(connection, b"s", "SELECT sum(amount) FROM answers.report WHERE code = $1")
        run_report(federation, "SELECT id::VARCHAR AS code, amount FROM loans", DATES[1])
        check_preparation_request(connection.pgconn.exec_prepared(b"s", [b"007"]))


def case_prepared_parameter_follows_column(federation: Federation) -> None:
    """Any other prepared statement takes the column's current type."""
    sql = f"SELECT sum(amount) FROM answers.report WHERE code = %s AND business_date = '{DATES[1]}'"
    with open_report(federation, "SELECT id AS code, amount FROM loans") as connection:
        connection.prepare_threshold = 0
        check_sql(connection, sql, ["7"], [(None,)])
        run_report(federation, "SELECT if(id = 1, '007', id::VARCHAR) AS code, amount FROM loans", DATES[1])
        check_sql(connection, sql, ["007"], [(10,)])


def case_described_types_lose_no_digit(federation: Federation) -> None:
    """A client that lists no types can send a fraction or a time of day, and gets an error for it."""

    def execute_binary(sql, type_oid, value):
        described_oid = describe_statement(connection, b"", sql).param_type(0)
        check_condition(described_oid == type_oid, f"the type {type_oid}", described_oid)
        return get_first_value(connection.pgconn.exec_prepared(b"", [value], [1]))

    def encode_tenths(tenths):
        return struct.pack("!hhHHHH", 2, 0, 0, 1, tenths // 10, tenths % 10 * 1000)

    day_microseconds = 86_400_000_000
    midnight = (date(2027, 1, 4) - date(2000, 1, 1)).days * day_microseconds
    with open_report(federation, "SELECT amount, due FROM loans") as connection:
        for sql, type_oid, whole_value, expected_text, value in (
            (
                "SELECT sum(amount * $1) FROM answers.report",
                NUMERIC_OID,
                encode_tenths(20),
                "900",
                encode_tenths(15),
            ),
            (
                "SELECT count(*) FROM answers.report WHERE amount >= $1",
                NUMERIC_OID,
                encode_tenths(100),
                "9",
                encode_tenths(105),
            ),
            (
                "SELECT count(*) FROM answers.report WHERE due < $1",
                TIMESTAMP_OID,
                struct.pack("!q", midnight),
                "3",
                struct.pack("!q", midnight + 1),
            ),
        ):
            text = execute_binary(sql, type_oid, whole_value)
            check_condition(text == expected_text, expected_text, text)
            text = execute_binary(sql, type_oid, value)
            check_condition("write $1::" in text, "an error that names a cast", text)


def case_template_column_without_alias(federation: Federation) -> None:
    """Such a column has each date's value, also beside a constant that equals one date's argument."""
    template = f"""-- param $as_of DATE BETWEEN '2027-01-01' AND '2027-12-31'
        SELECT sum(amount) FILTER (due <= $as_of), sum(amount) FILTER (due <= DATE '{DATES[2]}') FROM loans"""
    with open_report(federation, template) as connection:
        for business_date in DATES[1:3]:
            run_report(federation, template, business_date)
        check_sql(
            connection, "SELECT #2, #3 FROM answers.report ORDER BY #1", None, [(0, 30), (10, 30), (30, 30)]
        )


def case_similar_names_without_template(federation: Federation) -> None:
    """Names that differ in a suffix, after a comment marker or in a date constant are different columns."""

    def format_report(*days):
        outputs = [
            f"""sum(amount) + {day} AS "[0,30)_{day}", sum(amount) + {day} AS "due -- {day}",
                sum(amount) FILTER (due <= DATE '{DATES[day - 1]}')"""
            for day in days
        ]
        return f"SELECT {', '.join(outputs)} FROM loans"

    with open_report(federation, format_report(1, 2)) as connection:
        run_report(federation, format_report(2, 3), DATES[1])
        sql = "SELECT #2, #3, #4, #5, #6, #7 FROM answers.report ORDER BY #1 LIMIT 1"
        check_sql(connection, sql, None, [(452, 452, 10, None, None, None)])


def case_binary_bigint_after_describe(federation: Federation) -> None:
    """A binary BIGINT is read as one under its cast, and is never taken for the numeric 0."""
    sql = "SELECT count(*) FROM answers.report WHERE amount >= $1"
    with open_report(federation, "SELECT amount FROM loans") as connection:
        for cast, expected_text in (("::BIGINT", "8"), ("", "can be a binary BIGINT")):
            describe_statement(connection, b"", sql + cast)
            text = get_first_value(connection.pgconn.exec_prepared(b"", [struct.pack("!q", 20)], [1]))
            check_condition(
                text == expected_text or (not cast and expected_text in text), expected_text, text
            )


def case_numeric_without_scale(federation: Federation) -> None:
    """No form of a cast to NUMERIC rounds a parameter silently."""
    with open_report(federation, "SELECT sum(amount) AS total FROM loans") as connection:
        connection.execute("CREATE MACRO loss(amount, rate) AS amount * rate::NUMERIC")
        for expression, parameters in (
            ("loss(total, %s)", ["0.0004"]),
            ("total * %s::numeric", [0.00005]),
            ('total * (%s)::"numeric"', [Decimal("0.0004")]),
            ("total * try_cast(%s AS numeric)", ["1e-5"]),
            ("total * ('0.0004'::numeric)", None),  # as pgJDBC's simple mode writes a BigDecimal
        ):
            check_error(
                execute_sql(connection, f"SELECT {expression} FROM answers.report", parameters), "42P18"
            )
        sql = "SELECT (total * %s)::numeric, loss(total, %s) FROM answers.report"
        check_sql(connection, sql, [Decimal("0.0004"), "2e-3"], [(Decimal("0.18"), Decimal("0.9"))])


def case_parameter_beside_wide_sum(federation: Federation) -> None:
    """A parameter is not rounded to the scale of a sum, whose type has no digit to spare."""
    with open_report(federation, "SELECT (-amount)::DECIMAL(12,2) AS balance FROM loans") as connection:
        for expression in (
            "greatest(sum(balance), %s)",
            "CASE WHEN sum(balance) < 0 THEN %s ELSE sum(balance) END",
        ):
            sql = f"SELECT {expression} FROM answers.report"
            check_sql(connection, sql, [Decimal("0.040")], [(Decimal("0.04"),)])
            for value in (Decimal("0.004"), Decimal("-0.004")):
                check_error(execute_sql(connection, sql, [value]), "42P18")


def case_parameter_in_expression_beside_wide_sum(federation: Federation) -> None:
    """A parameter in a sum or a subquery beside a DECIMAL(38,2) keeps its digits, or is refused."""
    with open_report(federation, "SELECT (-amount)::DECIMAL(12,2) AS balance FROM loans") as connection:
        for operand, value in (("%s + 12", "0.004"), ("(SELECT %s)", "12.004")):
            sql = f"SELECT greatest(sum(balance), {operand}) FROM answers.report"
            outcome = str(execute_sql(connection, sql, [Decimal(value)]))
            check_condition("12.004" in outcome or "error 42P18" in outcome, "12.004 or 42P18", outcome)


def case_rounded_parameter_in_other_forms(federation: Federation) -> None:
    """Every implicit cast that drops a digit of a parameter is refused, and no other."""
    with open_report(federation, "SELECT (-amount)::DECIMAL(12,2) AS balance FROM loans") as connection:
        for sql, value in (
            ("SELECT greatest(sum(balance), %s * 0.5) FROM answers.report", Decimal("0.05")),
            ("SELECT greatest(sum(balance), %s::DECIMAL(18,6) + 1) FROM answers.report", 0.00004),
            ("SELECT greatest(sum(balance), CAST(%s AS DECIMAL(4,3))) FROM answers.report", "0.004"),
            ("SELECT sum(balance) FROM answers.report UNION ALL SELECT %s", Decimal("0.004")),
            (
                "WITH p AS (SELECT %s AS low) SELECT greatest(sum(balance), max(low)) FROM answers.report, p",
                Decimal("0.004"),
            ),
            (
                "SELECT greatest(sum(balance), %s) FROM answers.report WHERE #1 > current_date - 9",
                Decimal("0.004"),
            ),
            ("SELECT greatest(sum(answers.balance), %s) FROM answers.report AS answers", Decimal("0.004")),
            ("SELECT lag(balance, 1, %s) OVER (ORDER BY balance) FROM answers.report", Decimal("0.004")),
        ):
            check_error(execute_sql(connection, sql, [value]), "42P18")
        for expression, expected_text in (
            ("greatest(sum(balance), 0.004) + %s", "0.004"),
            ("greatest(sum(balance), round(%s + 12, 2))", "12.00"),
            ("greatest(sum(balance), CAST (%s AS DECIMAL(9,2)))", "0.00"),
            ("greatest(sum(balance)::DECIMAL(18,2), %s + 12)", "12.004"),
            ("CASE WHEN sum(balance) < %s THEN 1.5 ELSE sum(balance) END", "1.50"),
        ):
            sql = f"SELECT {expression} FROM answers.report"
            check_sql(connection, sql, [Decimal("0.004")], [(Decimal(expected_text),)])


def case_parameter_in_row_value(federation: Federation) -> None:
    """A member of a row value or a list keeps its digits, or is refused. The only total is 450.00."""
    with open_report(federation, "SELECT sum(amount::DECIMAL(12,2)) AS total FROM loans") as connection:
        for condition in (
            "(total, 'x') = (%s, 'x')",
            "(total, 'x') IN ((%s, 'x'), (1, 'y'))",
            "(1, total, 'x') = (1, %s, 'x')",
            "[total] = [%s]",
        ):
            sql = f"SELECT count(*) FROM answers.report WHERE {condition}"
            check_error(execute_sql(connection, sql, [Decimal("450.004")]), "42P18")
            check_sql(connection, sql, [Decimal("450.000")], [(1,)])
            check_sql(connection, sql, [Decimal("450.01")], [(0,)])
        sql = "SELECT count(*) FROM answers.report WHERE (total::DECIMAL(12,2), 1) < (%s, 1)"
        check_sql(connection, sql, [Decimal("450.004")], [(1,)])
        sql = "SELECT count(*) FROM answers.report WHERE (total, 1) > (%s, %s)"
        check_sql(connection, sql, [Decimal("39.5"), None], [(1,)])


def case_parameter_under_narrower_type(federation: Federation) -> None:
    """Neither DuckDB's FLOAT nor the type of the argument of `lag` drops a part of a parameter."""
    with open_report(federation, "SELECT sum(amount) AS total FROM loans") as connection:
        for expression, rounded_value, exact_value, expected in (
            ("total::FLOAT8 * %s::FLOAT", 1234567.89, -0.5, -225.0),
            ("total::FLOAT8 * CAST(%s AS float)", 2**24 + 1, "2", 900.0),
            ("lag(total, 1, %s) OVER ()", 0.4, Decimal("4.0"), 4),
            (
                "lag(business_date, 1, %s) OVER ()",
                datetime(2027, 1, 8, 0, 30),
                datetime(2027, 1, 8),
                date(2027, 1, 8),
            ),
        ):
            sql = f"SELECT {expression} FROM answers.report"
            check_error(execute_sql(connection, sql, [rounded_value]), "42P18")
            check_sql(connection, sql, [exact_value], [(expected,)])
        check_error(execute_sql(connection, "SELECT total * ('0.1'::float) FROM answers.report"), "42P18")
        sql = "SELECT count(*) FROM answers.report WHERE business_date < %s AND total > %s::REAL"
        check_sql(connection, sql, [datetime(2027, 1, 1, 0, 30), 0.1], [(1,)])


def case_unicode_space_after_misleading_quote(federation: Federation) -> None:
    """A value that DuckDB's replacement of Unicode spaces would change is refused."""
    sql = "SELECT sum(amount) {} FROM answers.report WHERE name = %s"
    with open_report(federation, "SELECT name, amount FROM loans") as connection:
        check_sql(connection, sql.format("/* the total */"), [NAME], [(70,)])
        check_error(execute_sql(connection, sql.format("/* the borrower's total */"), [NAME]), "42000")
    template = f"""-- param $name VARCHAR IN ('{NAME}', 'other')
        SELECT sum(amount) FROM loans WHERE name <> E'O\\'Neil' AND name = $name"""
    query_file = federation.write_query(template)
    federation.approve_query(query_file, ["b"])
    result = federation.run_query(query_file, "--param", f"name={NAME}")
    check_condition(is_refusal(result, "Unicode space"), "a refusal", result)


def case_definition_in_chained_transaction(federation: Federation) -> None:
    """COMMIT AND CHAIN starts another transaction block, in which no definition can be made."""
    start_loans(federation)
    with open_connection(federation) as connection:
        connection.execute("BEGIN")
        connection.execute("COMMIT AND CHAIN")
        check_error(execute_sql(connection, "CREATE MACRO one() AS 1"), "25001")


def case_damaged_answer_of_other_report(federation: Federation) -> None:
    """While a party is down, one report's damaged answer fails no query on another report's table."""
    with open_report(federation, "SELECT count(*) AS row_count FROM loans") as connection:
        damaged_paths = list(federation.state_directory.glob("a/**/answers/*.value"))
        run_report(federation, "SELECT sum(amount) AS total FROM loans", DATES[0], name="other")
        federation.control_nodes("kill", "c")
        check_condition(len(damaged_paths) == 1, "one stored answer", damaged_paths)
        damaged_paths[0].write_bytes(damaged_paths[0].read_bytes()[:-1])
        check_sql(connection, "SELECT total FROM answers.other", None, [(450,)])


def case_concurrent_purges(federation: Federation) -> None:
    """A query that overlaps a purge has the rows from before or after it."""
    sql = "SELECT sum(amount) AS total FROM loans"

    def purge_dates():
        for business_date in DATES[:-1]:
            federation.run_command("purge", f"report-{business_date}")

    with open_report(federation, sql) as connection:
        for business_date in DATES[1:]:
            run_report(federation, sql, business_date)
        thread = threading.Thread(target=purge_dates)
        thread.start()
        outcomes = []
        while thread.is_alive():
            outcomes.append(execute_sql(connection, "SELECT min(total) FROM answers.report"))
        check_sql(connection, "SELECT count(*) FROM answers.report", None, [(1,)])
    check_condition(all(outcome == [(450,)] for outcome in outcomes), "450 each time", outcomes)
