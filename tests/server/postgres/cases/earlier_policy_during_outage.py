"""A query on a stored answer needs no other organization."""

import threading

from changing_answer_tables import DATES, run_report
from clients import check_sql, open_connection
from support import ALLOW_ROWS, Federation, check_success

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
