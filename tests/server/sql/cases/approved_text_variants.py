"""Which texts an approval covers."""

from clients import approve_sql, check_sql, execute_sql, open_connection, start_trades
from support import Federation, check_condition, check_rows, check_success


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
