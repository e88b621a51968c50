"""A parameter loses no digit and no time of day on its way through a subquery or arithmetic."""

from decimal import Decimal

from changing_answer_tables import DATES, check_error, open_report
from clients import approve_sql, check_sql, execute_sql, open_connection, start_trades
from support import Federation, check_condition

REPORT_SQL = "SELECT id, (id * 0.25)::DECIMAL(9,2) AS share FROM loans"


def case_text_through_cte(federation: Federation) -> None:
    """A value of the declared type text, as from setString in pgJDBC, is converted only without loss."""
    sql = "WITH p AS (SELECT %b AS k) SELECT count(*) FROM answers.report, p WHERE {}"
    with open_report(federation, REPORT_SQL) as connection:
        for condition, value in (
            ("id = k", "1.5"),
            ("id = trim(k)", "1.5"),
            ("share = k", "1.504"),
            ("business_date = k", "2027-01-01 12:30"),
        ):
            check_error(execute_sql(connection, sql.format(condition), [value]), "42P18")
        for condition, value, row_count in (
            ("id = k", "2", 1),
            ("share = k", "1.50", 1),
            ("id = split_part(k, '.', 1)", "1.5", 1),
            ("id::VARCHAR = k", "1.5", 0),
            ("business_date = k", "2027-01-01 00:00:00", 10),
            ("business_date = k::DATE", "2027-01-01 12:30", 10),
            ("business_date = date(k)", "2027-01-01 12:30", 10),
        ):
            check_sql(connection, sql.format(condition), [value], [(row_count,)])


def case_cast_of_computed_value(federation: Federation) -> None:
    """NUMERIC and FLOAT without a precision round no value that is computed from a longer parameter."""
    sql = "SELECT {} FROM answers.report"
    with open_report(federation, REPORT_SQL) as connection:
        for expression in (
            "max((%s + 0)::numeric)",
            "CAST((%s + CAST(min(id) AS INTEGER)) AS decimal)",
            "max(coalesce(%s, 0)::numeric)",
            "max((%s * 2)::float)",
        ):
            for value in (Decimal("0.12345"), 0.12345):
                check_error(execute_sql(connection, sql.format(expression), [value]), "42P18")
        for expression, value, expected_text in (
            ("max((%s + 0)::numeric)", "0.125", "0.125"),
            ("max((%s + 0)::numeric(9,2))", "0.12345", "0.12"),
            ("max(CAST(%s + 0 AS numeric(9,2)))", "0.12345", "0.12"),
            ("round(max(share) * %s, 2)::numeric", "0.12345", "0.28"),
            ("round((max(share) * %s)::numeric, 2)", "0.12345", "0.28"),
            ("sum(share) FILTER (share > %s)::numeric", "0.12345", "11.25"),
        ):
            check_sql(connection, sql.format(expression), [Decimal(value)], [(Decimal(expected_text),)])


def case_text_beside_date_call(federation: Federation) -> None:
    """A call of date() permits the loss of a time of day only in its own argument."""
    sql = """WITH p(business_date) AS (SELECT %b)
             SELECT count(date(r.business_date)) FROM answers.report r JOIN p {}"""
    value = "2027-01-01 12:30"
    with open_report(federation, REPORT_SQL) as connection:
        check_error(execute_sql(connection, sql.format("USING (business_date)"), [value]), "42P18")
        for call in ("date((p.business_date))", "DATE (trim(p.business_date))", "main.date(p.business_date)"):
            check_sql(connection, sql.format(f"ON r.business_date = {call}"), [value], [(10,)])


def case_two_text_parameters_in_cte(federation: Federation) -> None:
    """The fraction of one text parameter does not refuse the exact conversion of another."""
    sql = """WITH p AS (SELECT %b AS day, %b AS threshold)
             SELECT count(*) FROM answers.report, p WHERE business_date = day AND share > threshold::DOUBLE"""
    with open_report(federation, "SELECT id * 0.5::DOUBLE AS share FROM loans") as connection:
        check_sql(connection, sql, [DATES[0], "2"], [(5,)])
        check_sql(connection, sql, [DATES[0], "1.5"], [(6,)])


def case_cast_of_column_beside_parameter(federation: Federation) -> None:
    """A cast of a column to NUMERIC runs beside a parameter that only a filter reads."""
    sql = """WITH p AS (SELECT %s AS threshold)
             SELECT round(avg(share)::numeric, 2)::VARCHAR FROM answers.report, p WHERE share > threshold"""
    with open_report(federation, "SELECT id * 0.5::DOUBLE AS share FROM loans") as connection:
        check_sql(connection, sql, [1.25], [("3.00",)])
        check_sql(connection, sql, [1.2345], [("3.00",)])


def case_join_with_text_parameters(federation: Federation) -> None:
    """The condition of a join is checked for the parameter that it converts."""
    sql = """WITH p AS (SELECT %b AS label, %b AS k)
             SELECT count(label) FROM answers.report JOIN p ON id = k AND name <> label"""
    with open_report(federation, "SELECT id, name FROM loans") as connection:
        check_sql(connection, sql, ["1.5", "2"], [(1,)])
        check_error(execute_sql(connection, sql, ["2", "1.5"]), "42P18")


def case_cast_of_product_with_column(federation: Federation) -> None:
    """A product of a column and a parameter keeps its digits under NUMERIC, or is refused."""
    sql = "SELECT (share * %s)::numeric FROM answers.report WHERE id = 1"
    with open_report(federation, REPORT_SQL) as connection:
        outcome = execute_sql(connection, sql, [Decimal("0.12345")])
    is_correct = outcome == [(Decimal("0.0308625"),)] or str(outcome).startswith("error 42P18")
    check_condition(is_correct, "0.0308625 or the error 42P18", outcome)


def case_exact_products_on_answer_table(federation: Federation) -> None:
    """A product of DECIMALs keeps its digits under each form of the cast, and another one is refused."""
    sql = "SELECT {} FROM answers.report WHERE id = 1"
    with open_report(federation, REPORT_SQL) as connection:
        connection.execute("CREATE MACRO loss(amount, rate) AS (amount * rate)::NUMERIC")
        for expression, value, expected_text in (
            ("(share * %s)::numeric", "0.25", "0.0625"),
            ("(1.23456::numeric + CAST(%s * share AS decimal))", "0.12345", "1.2658625"),
            ('((sum(share * %s)::"numeric") * 2)::numeric', "0.12345", "0.061725"),
            ("round((share * %s)::numeric, 5)", "0.12345", "0.03086"),
            ("loss(share, %s)", "0.12345", "0.0308625"),
        ):
            check_sql(connection, sql.format(expression), [Decimal(value)], [(Decimal(expected_text),)])
        check_sql(connection, sql.format("(share * %s)::numeric"), [0.25], [(Decimal("0.0625"),)])
        for expression, value in (
            ("(share::DOUBLE * %s)::numeric", 0.25),
            ("avg(share * %s)::numeric", 0.25),
            ("(share * %s)::float", Decimal("0.1")),
        ):
            check_error(execute_sql(connection, sql.format(expression), [value]), "42P18")


def case_cast_of_product_in_submitted_query(federation: Federation) -> None:
    """Owners approve the text, so a cast that may round a product is refused, and not widened."""
    start_trades(federation)
    with open_connection(federation) as connection:
        for expression, value, expected_text in (
            ("sum(amount * {})::numeric", "0.12345", None),
            ("sum(amount * {})::numeric", "0.5", "16.875"),
            ("round(sum(amount * {})::numeric, 2)", "0.12345", "4.17"),
            ("sum(amount * {})::numeric(18,7)", "0.12345", "4.1664375"),
        ):
            sql = f"SELECT {expression} FROM t"
            approve_sql(federation, sql.format(value))
            if expected_text is None:
                check_error(execute_sql(connection, sql.format("%s"), [Decimal(value)]), "42P18")
            else:
                check_sql(connection, sql.format("%s"), [Decimal(value)], [(Decimal(expected_text),)])


def case_number_within_text_parameter(federation: Federation) -> None:
    """The part of a parameter that a text function returns is converted only without loss."""
    sql = "WITH p AS (SELECT %(text)b AS k) SELECT count(*) FROM answers.report, p WHERE {}"
    with open_report(federation, REPORT_SQL) as connection:
        for condition, value in (
            ("id = split_part(%(text)b, ',', 1)", "1.5,2"),
            ("id = split_part(p.k, ',', 2)", "2,1.5"),
            ("id = string_split(%(text)b, ',')[1]", "1.5,2"),
            ("id = substring(k FROM 3)", "x=1.5"),
            ("share = replace(trim(k), ',', '.')", "1,504"),
            ("share = split_part(k, ',', 1)::numeric", "1.5004,2"),
            ("business_date = split_part(k, '/', 1)", "2027-01-01 12:30/2027-01-02"),
        ):
            check_error(execute_sql(connection, sql.format(condition), {"text": value}), "42P18")
        for condition, value, row_count in (
            ("id = split_part(k, ',', 1) AND share = split_part(k, ',', 2)", "2,0.5", 1),
            ("id < split_part(k, ',', 1)::DOUBLE", "1.5,2", 2),
            ("id::VARCHAR = split_part(k, ',', 1)", "1.5,2", 0),
            ("business_date = left(k, 10)", "2027-01-01 12:30", 10),
            ("business_date = date(split_part(k, '/', 1))", "2027-01-01 12:30/2027-01-02", 10),
            ("len(string_split(k, ',')) = id", "1.5,2", 1),
        ):
            check_sql(connection, sql.format(condition), {"text": value}, [(row_count,)])


def case_cast_of_referenced_output(federation: Federation) -> None:
    """A written cast may round, also if a position or an alias refers to it. An implicit one may not."""
    sql = "SELECT (share * %s)::{} AS band FROM answers.report {} ORDER BY 1"
    factor = Decimal("0.91234")
    with open_report(federation, REPORT_SQL) as connection:
        for clause in ("GROUP BY 1", "GROUP BY band", 'WHERE "band" >= 0 GROUP BY ALL'):
            check_sql(connection, sql.format("INTEGER", clause), [factor], [(0,), (1,), (2,)])
        exact_rows = [(Decimal("0.25") * index * factor,) for index in range(10)]
        check_sql(connection, sql.format("NUMERIC", "GROUP BY 1"), [factor], exact_rows)
        check_error(execute_sql(connection, sql.format("FLOAT", "GROUP BY 1"), [factor]), "42P18")
        sql = "SELECT id, trim(%b) AS k FROM answers.report {}"
        for clause in ("WHERE id = k", "GROUP BY 1, 2 HAVING id = k"):
            check_error(execute_sql(connection, sql.format(clause), ["1.5"]), "42P18")


def case_column_with_name_of_parameter(federation: Federation) -> None:
    """A text function of a column is not checked as one of the parameter that has the same name."""
    sql = "WITH p AS (SELECT %b AS name) SELECT count(*) FROM answers.report r, p WHERE {}"
    with open_report(federation, "SELECT id, id || ',x' AS name FROM loans") as connection:
        condition = "id = split_part(r.name, ',', 1)"
        check_sql(connection, sql.format(condition), ["1.5,2"], [(10,)])
        check_sql(connection, sql.format(f"{condition} AND r.name <> p.name"), ["1.5,2"], [(10,)])
        both_sql = sql.format(f"{condition} AND id = split_part(p.name, ',', 1)")
        check_error(execute_sql(connection, both_sql, ["1.5,2"]), "42P18")
        sql = f"SELECT %b AS name, count(*) FROM answers.report WHERE {condition.replace('r.', '')}"
        check_sql(connection, sql, ["1.5,2"], [("1.5,2", 10)])


def case_long_list_of_text_calls(federation: Federation) -> None:
    """A list of 1,500 text calls is answered, and a single value that would be rounded is named."""
    values = [f"{index}.25" for index in range(1500)]
    sql = f"SELECT count(*) FROM answers.report WHERE share IN ({', '.join(['trim(%b)'] * len(values))})"
    with open_report(federation, REPORT_SQL) as connection:
        check_sql(connection, sql, values, [(3,)])
        values[1000] = "0.504"
        outcome = execute_sql(connection, sql, values)
        check_error(outcome, "42P18")
        check_condition("$1001" in outcome, "the parameter $1001", outcome)
