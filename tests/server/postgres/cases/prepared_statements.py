"""A prepared statement gives the same values as its text with literals, or an error."""

from decimal import Decimal

from clients import (
    NUMERIC_OID,
    VARCHAR_OID,
    CachingStatement,
    approve_sql,
    check_sql,
    describe_statement,
    execute_sql,
    list_inferred_types,
    open_connection,
    start_trades,
)
from support import CaseError, Federation, check_condition, check_success

INTEGER_OID, TEXT_OID, DOUBLE_OID, TIMESTAMP_OID = 23, 25, 701, 1114


def case_cached_description_with_other_literal_types(federation: Federation) -> None:
    """An integer result is sent as the cached `numeric`, and a fraction is never sent as a cached integer."""
    start_trades(federation)
    for factor in ("2", "1.5"):
        approve_sql(federation, f"SELECT count(*) * {factor} FROM t")
    for factors, expected in ((["1.5", "2"], [Decimal(15), Decimal(20)]), (["2", "1.5"], [20, None])):
        statement = CachingStatement(federation, "SELECT count(*) * $1 FROM t", NUMERIC_OID)
        values = [statement.fetch_value(factor) for factor in factors]
        check_condition(values == expected, expected, values)
    batch_count = check_success(federation.run_command("status"), "`status`").stdout.count("sql-")
    check_condition(batch_count == 3, "no batch for the failed execution", batch_count)


def case_cached_description_with_other_column_name(federation: Federation) -> None:
    """An answer is not sent under the cached column name of another answer of the same type."""
    start_trades(federation)
    for name in ("min", "max"):
        query_file = approve_sql(federation, f"SELECT {name}(quantity) FROM t")
        check_success(federation.run_query(query_file, "--batch-id", name), "`run`")
    statement = CachingStatement(federation, "SELECT * FROM tercet.answer($1)", VARCHAR_OID)
    values = [statement.fetch_value(name) for name in ("min", "max")]
    check_condition(values == [0, None], [0, None], values)


def case_inferred_parameter_types(federation: Federation) -> None:
    """Each parameter gets a type that loses nothing in any of its uses, in either order."""
    start_trades(federation)
    expected_types = {
        "quantity > $1 AND amount > $1": NUMERIC_OID,
        "trade_time >= $1 AND trade_date >= $1": TIMESTAMP_OID,
        "trade_date >= $1 AND trade_time >= $1": TIMESTAMP_OID,
        "amount + $1 > 0": NUMERIC_OID,
        "amount::DOUBLE * $1 > 0": DOUBLE_OID,
        "round(amount, $1) > 0": INTEGER_OID,
        "trade_date + $1 > trade_date": INTEGER_OID,
        "currency = upper($1)": TEXT_OID,
    }
    with open_connection(federation) as connection:
        types = {
            condition: list_inferred_types(connection, f"SELECT count(*) FROM t WHERE {condition}")[0]
            for condition in expected_types
        }
    check_condition(types == expected_types, expected_types, types)


def case_description_of_correlated_query(federation: Federation) -> None:
    """A correlated subquery can be described."""
    start_trades(federation)
    sql = """SELECT count(*) FROM t WHERE amount >
             (SELECT avg(abs(u.amount)) FROM t u WHERE u.currency = t.currency)"""
    with open_connection(federation) as connection:
        column_count = describe_statement(connection, b"", sql).nfields
    check_condition(column_count == 1, "one column", column_count)


def case_cast_that_changes_template_argument(federation: Federation) -> None:
    """A cast matches a template only if it keeps the argument's value."""
    start_trades(federation)
    select = "SELECT count(*) FROM t WHERE amount > {}"
    approve_sql(federation, "-- param $limit DECIMAL(4,2) BETWEEN 1 AND 9\n" + select.format("$limit"))
    with open_connection(federation) as connection:
        for literal in ("2.9::NUMERIC(4, 2)", "2.9::NUMERIC"):
            check_sql(connection, select.format(literal), None, [(6,)])
        for literal in ("2.9::INTEGER", "2.99::NUMERIC(2, 1)"):
            result = execute_sql(connection, select.format(literal))
            check_condition("not approved" in result, "a refusal", result)


def case_keywords_and_nulls(federation: Federation) -> None:
    """SIMILAR TO matches whole strings, `session_user` can be a column, and NULL is no batch ID."""
    start_trades(federation)
    sql = "SELECT x.session_user FROM (SELECT count(*) AS session_user FROM t) x"
    approve_sql(federation, sql)
    with open_connection(federation) as connection:
        check_sql(connection, "SELECT 'abc' SIMILAR TO 'b', 'abc' SIMILAR TO 'a.*'", None, [(False, True)])
        check_sql(connection, sql, None, [(10,)])
        for statement in ("SET tercet.batch_id = %s", "SELECT * FROM tercet.answer(%s)"):
            result = execute_sql(connection, statement, [None])
            check_condition("NULL" in result, "an error that names NULL", result)


def case_empty_business_date(federation: Federation) -> None:
    """`--as-of ""` is an invalid command line."""
    start_trades(federation)
    try:
        result = federation.run_query(approve_sql(federation, "SELECT count(*) FROM t"), "--as-of", "")
    except CaseError as error:
        check_condition(
            "exit code 2 with 'error: --as-of: the date is empty" in str(error), "exit code 2", error
        )
    else:
        raise CaseError("exit code 2", result)
