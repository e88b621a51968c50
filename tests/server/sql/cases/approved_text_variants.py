"""Which texts an approval covers."""

from datetime import date, datetime

from clients import approve_sql, check_sql, execute_sql, open_connection, start_trades
from support import Federation, check_condition, check_rows, check_success, is_refusal


def case_output_literal_of_other_type(federation: Federation) -> None:
    """The output '007' stays '007', or does not match a template whose parameter is an INTEGER."""
    start_trades(federation)
    sql = "SELECT {} AS branch, count(*) AS row_count FROM t"
    approve_sql(federation, "-- param $branch INTEGER BETWEEN 1 AND 99\n" + sql.format("$branch"))
    with open_connection(federation) as connection:
        check_sql(connection, sql.format("7"), None, [(7, 10)])
        rows = execute_sql(connection, sql.format("'007'"))
    check_condition(rows == [("007", 10)] or "42501" in rows, "[('007', 10)] or 42501", rows)


def case_other_line_endings(federation: Federation) -> None:
    """`run` accepts an approved file after its line endings have changed."""
    start_trades(federation)
    sql = "SELECT count(*) AS row_count\nFROM t\n"
    check_rows(federation.run_query(approve_sql(federation, sql)), [["10"]])
    check_rows(federation.run_query(federation.write_query(sql.replace("\n", "\r\n"))), [["10"]])


def case_argument_as_macro_key(federation: Federation) -> None:
    """A client can run a template whose group key is a macro that returns its argument."""
    start_trades(federation)
    views_file = federation.write_file("views.sql", "CREATE MACRO scenario(code) AS code")
    check_success(federation.run_command("views", "apply", views_file), "`views apply`")
    sql = "SELECT scenario({0}) AS code, count(*) AS row_count FROM t GROUP BY scenario({0})"
    approve_sql(
        federation, "-- param $code INTEGER BETWEEN 1 AND 5\n" + sql.format("$code"), "--views", views_file
    )
    with open_connection(federation) as connection:
        check_sql(connection, sql.format("%(code)s"), {"code": 2}, [(2, 10)])


def case_negated_parameter(federation: Federation) -> None:
    """A client can run a template that contains `-$bound`."""
    start_trades(federation)
    sql = "SELECT count(*) FROM t WHERE quantity - 5 BETWEEN -{0} AND {0}"
    query_file = approve_sql(federation, "-- param $bound INTEGER BETWEEN 1 AND 5\n" + sql.format("$bound"))
    check_rows(federation.run_query(query_file, "--param", "bound=3"), [["7"]])
    with open_connection(federation) as connection:
        check_sql(connection, sql.format("%(bound)s"), {"bound": 3}, [(7,)])


def case_negated_unsigned_parameter(federation: Federation) -> None:
    """The negation of an unsigned parameter wraps, so it does not match a negative literal."""
    start_trades(federation)
    sql = "SELECT count(*) FROM t WHERE quantity > -{}"
    approve_sql(federation, "-- param $bound UTINYINT BETWEEN 1 AND 5\n" + sql.format("$bound"))
    with open_connection(federation) as connection:
        rows = execute_sql(connection, sql.format(3))
    check_condition("42501" in rows, "42501", rows)


def case_literal_that_is_no_operand(federation: Federation) -> None:
    """A sort key or an output keeps its literal's type, except that text can be a date."""
    start_trades(federation)
    key_sql = "SELECT quantity FROM t ORDER BY CASE WHEN quantity = 0 THEN {} ELSE {} END, quantity LIMIT 1"
    declarations = "-- param $first INTEGER BETWEEN 1 AND 99\n-- param $other INTEGER BETWEEN 1 AND 99\n"
    approve_sql(federation, declarations + key_sql.format("$first", "$other"))
    date_sql = "SELECT {} AS day, count(*) AS row_count FROM t"
    approve_sql(federation, "-- param $day DATE IN ('2027-01-08')\n" + date_sql.format("$day"))
    with open_connection(federation) as connection:
        check_sql(connection, key_sql.format(10, 9), None, [(1,)])
        check_sql(connection, date_sql.format("'2027-01-08'"), None, [(date(2027, 1, 8), 10)])
        for sql in (key_sql.format("'10'", "'9'"), date_sql.format("TIMESTAMP '2027-01-08 00:00:00'")):
            rows = execute_sql(connection, sql)
            check_condition("42501" in rows, "42501", rows)


def case_other_layouts_of_files(federation: Federation) -> None:
    """`run` ignores the comments and spaces of a query or template, but not those within a string."""
    start_trades(federation)
    approve_sql(federation, "-- draft\nSELECT count(*)+1 FROM t WHERE currency <> 'a\nb'")
    sql = "SELECT count( * ) + 1 /* final */ FROM t WHERE currency <> 'a{}b';"
    check_rows(federation.run_query(federation.write_query(sql.format("\n"))), [["11"]])
    result = federation.run_query(federation.write_query(sql.format("\r\n")))
    check_condition(is_refusal(result, "not approved"), "a refusal", result)
    template = "-- param $low INTEGER BETWEEN 1 AND 5\nSELECT count(*) FROM t WHERE quantity{}$low"
    approve_sql(federation, template.format(">"))
    check_rows(federation.run_query(federation.write_query(template.format(" > ")), "--param=low=2"), [["7"]])


def case_argument_beside_wide_sum(federation: Federation) -> None:
    """`run --param` refuses an argument that its template would round."""
    start_trades(federation)
    template = "-- param $low DECIMAL(9,4) BETWEEN 0 AND 99\nSELECT greatest(sum(amount), $low + 40) FROM t"
    query_file = approve_sql(federation, template)
    result = federation.run_query(query_file, "--param=low=0.004")
    check_condition(is_refusal(result, "would be rounded"), "a refusal", result)
    check_rows(federation.run_query(query_file, "--param=low=0.04"), [["40.04"]])
    template = """-- param $low DECIMAL(9,4) BETWEEN 0 AND 99
        SELECT currency FROM t GROUP BY 1 HAVING (sum(amount), currency) >= ($low, '')"""
    result = federation.run_query(approve_sql(federation, template), "--param=low=18.754")
    check_condition(is_refusal(result, "would be rounded"), "a refusal in a row value", result)


def case_timestamp_for_other_type(federation: Federation) -> None:
    """A TIMESTAMP matches no template that drops its time, or that selects another overload for a DATE."""
    start_trades(federation)
    midnight = datetime(2027, 1, 9)
    with open_connection(federation) as connection:
        for declaration, condition, value, expected_count in (
            ("VARCHAR BETWEEN '2027' AND '2028'", "trade_date = {}", datetime(2027, 1, 9, 6), None),
            ("VARCHAR BETWEEN '2027' AND '2028'", "trade_time = {}", datetime(2027, 1, 9, 6), 1),
            ("DATE IN ('2027-01-09')", "trade_time < time_bucket(INTERVAL 5 HOUR, {})", midnight, None),
            ("DATE IN ('2027-01-09')", "trade_time < date_trunc('day', {})", midnight, 4),
        ):
            sql = f"SELECT count(*) FROM t WHERE {condition}"
            approve_sql(federation, f"-- param $value {declaration}\n" + sql.format("$value"))
            rows = execute_sql(connection, sql.format("%s"), [value])
            is_expected = "42501" in rows if expected_count is None else rows == [(expected_count,)]
            check_condition(is_expected, expected_count or "42501", f"{rows} for {sql}")
