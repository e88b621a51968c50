"""A column of an answer table keeps its name and type across policies and business dates."""

from changing_answer_tables import DATES, check_error, open_report, run_report, start_loans
from clients import check_sql, describe_statement, execute_sql, open_connection
from support import Federation, check_condition, check_success, wait_until

TEXT_OID = 25
FLOAT4_OID = 700


def case_policy_drops_table_of_report(federation: Federation) -> None:
    """FLOAT and INTERVAL columns compare by value although the report no longer binds."""
    start_loans(federation)
    sql = "SELECT (id + 4.5)::FLOAT AS rate, (id + 4) * INTERVAL 1 DAY AS duration FROM loans"
    run_report(federation, sql, DATES[0])
    check_success(federation.run_command("policy", "show", "-o", "changed"), "`policy show`")
    for path in (federation.directory / "changed").glob("*.*"):
        path.write_text(path.read_text().replace("loans", "credits"))
    for organization in "abc":
        vote = federation.run_command(
            "policy", "accept", "changed/federation.toml", organization=organization
        )
        check_success(vote, "the vote")
    log_path = federation.state_directory / "a/coordinator.log"
    wait_until(lambda: log_path.read_text().count("node_started") > 1, 90)
    federation.wait_until_healthy("a")
    with open_connection(federation) as connection:
        check_error(execute_sql(connection, "SELECT count(*) FROM loans"), "42P01")
        check_sql(
            connection, "SELECT max(rate), max(duration) FROM answers.report", None, [("13.5", "13 days")]
        )


def case_text_becomes_float(federation: Federation) -> None:
    """The text of an earlier date is not rounded to the type of the latest."""
    with open_report(federation, "SELECT id, id || '.123456789' AS rate FROM loans") as connection:
        run_report(federation, "SELECT id, (id + 4.1)::FLOAT AS rate FROM loans", DATES[1])
        check_error(execute_sql(connection, "SELECT min(rate) FROM answers.report"), "22000")
        check_sql(connection, "SELECT count(id) FROM answers.report", None, [(20,)])
        sql = f"SELECT max(rate) FROM answers.report WHERE business_date = '{DATES[1]}'"
        check_sql(connection, sql, None, [("13.1",)])


def case_labels_that_differ_in_case(federation: Federation) -> None:
    """The case of a value in a column's name matters, and that of an identifier does not."""
    rows = "(SELECT if(id < 3, 'Aa', 'AA') AS label, 1 AS {} FROM loans)"
    pivot = f"SELECT * FROM {rows} PIVOT (count(*) FOR label IN ('{{}}'))"
    count = f"SELECT count(*) FILTER (label = '{{1}}'), max({{0}}) AS {{0}} FROM {rows.format('{0}')}"
    start_loans(federation)
    for business_date, names in zip(DATES, (("Region", "Aa"), ("region", "AA")), strict=False):
        run_report(federation, pivot.format(*names), business_date, "pivoted")
        run_report(federation, count.format(*names), business_date, "counted")
    with open_connection(federation) as connection:
        check_sql(connection, "SELECT #2, #3 FROM answers.pivoted", None, [(1, None), (1, 7)])
        check_sql(connection, "SELECT #2, #3 FROM answers.counted", None, [(None, 1), (7, 1)])


def case_earlier_values_of_retyped_column(federation: Federation) -> None:
    """A date from before a column changed its type keeps its values, or fails with 22000."""
    first_sql = """SELECT (due + INTERVAL 1734 MILLISECOND)::TIMESTAMP_MS AS booked, '16777217' AS code,
                          (due + INTERVAL 5 HOUR)::TIMESTAMP_S AS opening FROM loans WHERE id = 0"""
    second_sql = """SELECT due::TIMESTAMP_S AS booked, id::FLOAT AS code, make_time(id, 0, 0) AS opening
                    FROM loans WHERE id = 0"""
    expected_values = {
        "booked": "2027-01-01 00:00:01.734",
        "code": "16777217",
        "opening": "2027-01-01 05:00:00",
    }
    with open_report(federation, first_sql) as connection:
        sql = f"SELECT {{}} FROM answers.report WHERE business_date = '{DATES[0]}'"
        for column, value in expected_values.items():
            check_sql(connection, sql.format(column), None, [(value,)])
        run_report(federation, second_sql, DATES[1])
        outcomes = {column: execute_sql(connection, sql.format(column)) for column in expected_values}
    changed_values = {
        column: outcome
        for column, outcome in outcomes.items()
        if outcome != [(expected_values[column],)] and not str(outcome).startswith("error 22000")
    }
    check_condition(not changed_values, f"{expected_values} or the error 22000", changed_values)


def case_parameter_type_of_text_output(federation: Federation) -> None:
    """A value that a client read as text can be the parameter of a comparison with its column."""
    report_sql = "SELECT (id + 4.1)::FLOAT AS rate, due::TIMESTAMP_MS AS booked FROM loans"
    with open_report(federation, report_sql) as connection:
        for column in ("rate", "booked"):
            result = describe_statement(
                connection, b"", f"SELECT {column} FROM answers.report WHERE {column} = $1"
            )
            type_oids = (result.ftype(0), result.param_type(0))
            check_condition(type_oids[0] == type_oids[1], "equal types of output and parameter", type_oids)


def case_text_parameter_keeps_column_type(federation: Federation) -> None:
    """Such a parameter compares by value, in both formats. Another operand keeps its described type."""
    report_sql = """SELECT (id + 4.1)::FLOAT AS rate, id * 0.5::DOUBLE AS share,
                           (due + INTERVAL 1734 MILLISECOND)::TIMESTAMP_MS AS booked FROM loans"""
    with open_report(federation, report_sql) as connection:
        for condition, value, expected_count in (
            ("rate = $1", b"4.1", b"1"),
            ("rate > $1", b"9.5", b"4"),
            ("booked = $1", b"2027-01-02 00:00:01.734", b"1"),
            ("booked < $1", b"2027-01-02 00:00:01.7341", b"2"),
        ):
            result = describe_statement(
                connection, b"", f"SELECT count(*) FROM answers.report WHERE {condition}"
            )
            check_condition(result.param_type(0) == TEXT_OID, "a text parameter", result.param_type(0))
            for value_format in (0, 1):
                result = connection.pgconn.exec_prepared(b"", [value], [value_format])
                check_condition(
                    result.get_value(0, 0) == expected_count,
                    expected_count,
                    (condition, result.error_message),
                )
        for condition in ("share::FLOAT > $1", "rate * 2 > $1", "rate > $1::REAL"):
            result = describe_statement(
                connection, b"", f"SELECT count(*) FROM answers.report WHERE {condition}"
            )
            check_condition(
                result.param_type(0) == FLOAT4_OID, "a float4 parameter", (condition, result.param_type(0))
            )
