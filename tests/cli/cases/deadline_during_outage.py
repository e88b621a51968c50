"""`run --as-of` outlasts an outage that is longer than its --timeout."""

import time
from concurrent.futures import ThreadPoolExecutor

from support import EXIT_UNAVAILABLE, Federation, check_condition, check_rows, check_success, wait_until

SCHEMA = "CREATE TABLE t (x INTEGER);"
TABLES = '[tables.t]\nowners = ["b"]\n'
OPTIONS = ("--as-of", "2026-02-02", "--timeout", 2)


def prepare_outage(federation, node):
    federation.load_table("b", "t", "SELECT 7 AS x FROM range(10)", *OPTIONS[:2])
    query_file = federation.write_query("SELECT sum(x) FROM t")
    federation.approve_query(query_file, ["b"])
    federation.control_nodes("kill", node)
    return query_file


def check_run_waits(federation, node):
    federation.start_nodes(SCHEMA, TABLES)
    query_file = prepare_outage(federation, node)
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(federation.run_query, query_file, *OPTIONS, "--deadline=8h")
        time.sleep(25)  # longer than every timeout of one attempt
        federation.control_nodes("restart", node)
        check_rows(run.result(), [["70"]])


def case_third_party_is_down(federation: Federation) -> None:
    """The command waits for a computing party other than the first."""
    check_run_waits(federation, "c/coordinator")


def case_own_coordinator_is_down(federation: Federation) -> None:
    """The command waits for its own coordinator."""
    check_run_waits(federation, "a/coordinator")


def case_party_is_replaced(federation: Federation) -> None:
    """The command waits for the replacement of the second party, and then for that party's own table."""
    path = federation.directory / federation.write_policy(SCHEMA, TABLES, "abcd")
    path.write_text('standby_party = "d"\nreplacement_timeout_seconds = 25\n' + path.read_text())
    options = f"--federation {path.name} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    query_file = prepare_outage(federation, "b")
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(federation.run_query, query_file, *OPTIONS, "--deadline=8h", "--batch-id=night")
        is_accepted = wait_until(
            lambda: run.done() or not federation.run_command("status", "night").exit_code, 200
        )
        federation.control_nodes("restart", "b")
        check_condition(is_accepted, "the batch to be accepted without b", "a timeout")
        check_rows(run.result(), [["70"]])


def case_party_without_table_is_replaced(federation: Federation) -> None:
    """A recipient that is no party gets its answer while the replaced party stays down."""
    path = federation.directory / federation.write_policy(SCHEMA, TABLES, "abcde")
    policy = path.read_text().replace('recipients = ["a"]', 'recipients = ["e"]')
    path.write_text('standby_party = "d"\nreplacement_timeout_seconds = 25\n' + policy)
    options = f"--federation {path.name} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    arguments = [prepare_outage(federation, "c"), *OPTIONS, "--deadline=8h", "--format=csv"]
    check_rows(federation.run_command("run", *arguments, organization="e", timeout_seconds=100), [["70"]])


def case_deadline_passes(federation: Federation) -> None:
    """At the deadline, the command reports the outage."""
    federation.start_nodes(SCHEMA, TABLES)
    result = federation.run_query(prepare_outage(federation, "c/coordinator"), *OPTIONS, "--deadline=3s")
    check_condition(result.exit_code == EXIT_UNAVAILABLE, "exit code 3", result)
