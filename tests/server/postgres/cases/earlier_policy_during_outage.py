"""A query on a stored answer needs no other organization."""

import threading

from changing_answer_tables import DATES, check_error, run_report
from clients import check_sql, execute_sql, open_connection
from support import ALLOW_ROWS, Federation, check_condition, check_success

SCHEMA = "CREATE TABLE loans (id INTEGER, amount INTEGER, due DATE, name VARCHAR);"
TABLES = '[tables.loans]\nowners = ["b"]\n' + ALLOW_ROWS
TIMEOUT_SECONDS = 60


def check_query_during_outage(federation: Federation, changes_policy: bool) -> None:
    federation.start_nodes(SCHEMA, TABLES)
    run_report(federation, "SELECT id, name FROM loans", DATES[0])
    if changes_policy:
        federation.stop_nodes()
        federation.start_nodes(
            SCHEMA + "CREATE TABLE fees (id INTEGER);", TABLES + '[tables.fees]\nowners = ["b"]\n'
        )
        federation.wait_until_healthy("a")
    federation.control_nodes("wipe", "a/coordinator")
    federation.wait_until_healthy("a")
    check_success(federation.run_command("fetch", f"report-{DATES[0]}", "--format", "csv"), "`fetch`")
    federation.control_nodes("kill", "b/coordinator", "c/coordinator")
    with open_connection(federation) as connection:
        timer = threading.Timer(TIMEOUT_SECONDS, connection.cancel)
        timer.start()
        try:
            check_sql(connection, "SELECT count(name) FROM answers.report", None, [(10,)])
        finally:
            timer.cancel()


def case_answer_of_earlier_policy(federation: Federation) -> None:
    """The recipient has caught up after a disk loss, and has stored the answer again."""
    check_query_during_outage(federation, changes_policy=True)


def case_answer_of_current_policy(federation: Federation) -> None:
    """Control: the policy is unchanged."""
    check_query_during_outage(federation, changes_policy=False)


def case_column_type_without_local_policy(federation: Federation) -> None:
    """A FLOAT column compares by value after its report's table is dropped and the disk is lost."""
    federation.start_nodes(SCHEMA, TABLES)
    run_report(federation, "SELECT (id + 4.5)::FLOAT AS rate FROM loans", DATES[0])
    federation.stop_nodes()
    federation.start_nodes(SCHEMA.replace("loans", "credits"), TABLES.replace("loans", "credits"))
    federation.wait_until_healthy("a")
    federation.control_nodes("wipe", "a/coordinator")
    federation.wait_until_healthy("a")
    check_success(federation.run_command("fetch", f"report-{DATES[0]}", "--format", "csv"), "`fetch`")
    with open_connection(federation) as connection:
        check_sql(connection, "SELECT max(rate) FROM answers.report", None, [("13.5",)])


def case_column_type_without_any_policy(federation: Federation) -> None:
    """If no coordinator has the report's policy, a column that may be a FLOAT or an INTERVAL is refused."""
    federation.start_nodes(SCHEMA, TABLES)
    sql = """SELECT (id + 4.5)::FLOAT AS rate, (id + 4) * INTERVAL 1 DAY AS duration, 'n' || id AS code
             FROM loans"""
    run_report(federation, sql, DATES[0])
    federation.stop_nodes()
    policy_paths = list(federation.state_directory.rglob("policies/version1/*"))
    check_condition(len(policy_paths) > 0, "stored policies", policy_paths)
    for path in policy_paths:
        path.unlink()
    federation.start_nodes(SCHEMA.replace("loans", "credits"), TABLES.replace("loans", "credits"))
    federation.wait_until_healthy("a")
    with open_connection(federation) as connection:
        for column in ("rate", "duration"):
            check_error(execute_sql(connection, f"SELECT max({column}) FROM answers.report"), "22000")
        check_sql(connection, "SELECT max(code) FROM answers.report", None, [("n9",)])
        rows = execute_sql(connection, f"SELECT * FROM tercet.answer('report-{DATES[0]}', 'report')")
        check_condition(("13.5", "13 days", "n9") in rows, "the released rows", rows)
