"""Which names of a query stand for a view or macro, and which for a table or a built-in function."""

import threading

import psycopg

from clients import check_sql, open_connection
from privacy import adopt_policy
from support import Federation, check_condition, check_rows, check_success, is_refusal, wait_until

SCHEMA = "CREATE TABLE t (amount INTEGER);"
TABLES = '[tables.t]\nowners = ["b"]\n'


def apply_definitions(federation, sql):
    return federation.run_command("views", "apply", federation.write_file("views.sql", sql))


def can_connect(federation):
    try:
        with open_connection(federation):
            return True
    except psycopg.OperationalError:
        return False


def case_table_of_later_policy(federation: Federation) -> None:
    """Once a policy adds a table with a view's name, queries are refused until the view is dropped."""
    federation.start_nodes(SCHEMA, TABLES)
    check_success(
        apply_definitions(federation, "CREATE VIEW v AS FROM t; CREATE VIEW w AS FROM v"), "the views"
    )
    tables = TABLES + '[tables.v]\nowners = ["b"]\n'
    policy_file = federation.write_policy(SCHEMA + "CREATE TABLE v (amount INTEGER);", tables, "abc")
    adopt_policy(federation, policy_file)
    federation.load_table("b", "v", "SELECT 500 AS amount FROM range(10)")
    query_files = [federation.write_query(f"SELECT sum(amount) FROM {name}") for name in "vw"]
    for query_file in query_files:
        approval = federation.run_command("approve", query_file, "--views=views.sql", organization="b")
        for result in (approval, federation.run_query(query_file)):
            check_condition(is_refusal(result, "the view v cannot be used"), "a refusal", result)
    check_success(apply_definitions(federation, "DROP VIEW w; DROP VIEW v"), "the drop")
    federation.approve_query(query_files[0], ["b"])
    check_rows(federation.run_query(query_files[0]), [["5000"]])


def case_names_that_duckdb_resolves_itself(federation: Federation) -> None:
    """A macro cannot take the name of a function of the parser, the binder or the catalog."""
    federation.start_nodes(SCHEMA, TABLES)
    for name in ("date", "ifnull", "percentile_cont", "try", "unlist", "quote_ident"):
        result = apply_definitions(federation, f"CREATE MACRO {name}(x) AS x")
        check_condition(is_refusal(result, "a built-in function"), f"a refusal of {name}", result)


def case_macro_during_catch_up(federation: Federation) -> None:
    """A statement that reaches a coordinator with an empty disk waits for the stored macros."""
    sql = "SELECT sum(net(amount)) FROM t"
    federation.start_nodes(SCHEMA, TABLES)
    federation.load_table("b", "t", "SELECT 8 AS amount FROM range(10)")
    check_success(apply_definitions(federation, "CREATE MACRO net(x) AS x - 1"), "the macro")
    result = federation.run_command(
        "approve", federation.write_query(sql), "--views=views.sql", organization="b"
    )
    check_success(result, "`approve`")
    federation.control_nodes("pause", "b/coordinator")
    federation.control_nodes("wipe", "a/coordinator")
    check_condition(wait_until(lambda: can_connect(federation), 120), "a connection", "none")
    with open_connection(federation) as connection:
        timer = threading.Timer(3, federation.control_nodes, ["resume", "b/coordinator"])
        timer.start()
        try:
            check_sql(connection, sql, None, [(70,)])
        finally:
            timer.join()


def case_reference_uses_native_definitions(federation: Federation) -> None:
    """`tercet reference` creates DuckDB's own views and macros, in the order of their use."""
    policy_file = federation.write_policy(SCHEMA, TABLES, "abc")
    federation.write_parquet("data/b/t/rows.parquet", "SELECT 8 AS amount FROM range(10)")
    definitions = (
        "CREATE VIEW a AS FROM z WHERE net(amount) = 7; CREATE VIEW z AS FROM t; CREATE MACRO net(x) AS x - 1"
    )
    sql = (
        "SELECT sum(net(amount)), (SELECT count(*) FROM duckdb_views() WHERE view_name IN ('a', 'z')) FROM a"
    )
    options = [f"--federation={policy_file}", "--data=data", "--output-directory=out"]
    files = [
        "--views",
        federation.write_file("views.sql", definitions),
        federation.write_file("report.sql", sql),
    ]
    check_success(federation.run_command("reference", *options, *files), "`reference`")
    last_line = (federation.directory / "out/report.csv").read_text().splitlines()[-1]
    check_condition(last_line == "70,2", "70,2", last_line)
