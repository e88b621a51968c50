"""An organization that is down during a policy change keeps its answers, and blocks no other query."""

from concurrent.futures import ThreadPoolExecutor

from clients import execute_sql, open_connection
from operations import OTHER_LIMIT, PARTIES, SCHEMA, SUM_SQL, format_owners
from support import Federation, check_condition, check_rows, check_success, wait_until

DEPARTURE_TIMEOUT_SECONDS = 120


def case_answer_of_leaving_recipient_after_outage(federation: Federation) -> None:
    """A recipient that leaves gets the answer of its running batch, also after an outage of over 120 s."""
    policy_file = federation.write_policy(SCHEMA, format_owners("b"), [*PARTIES, "d"])
    text = (federation.directory / policy_file).read_text()
    federation.write_file(policy_file, text.replace('recipients = ["a"]', 'recipients = ["d"]'))
    options = f"--federation {policy_file} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    federation.load_table("b", "t", "SELECT 1 AS amount")
    query_file = federation.write_query(SUM_SQL)
    federation.approve_query(query_file, ["b"])
    federation.control_nodes("kill", "b/worker1")
    result = federation.run_command("submit", query_file, "--batch-id", "last", organization="d")
    check_success(result, "`submit`")
    federation.control_nodes("kill", "d")
    federation.write_policy(SCHEMA, format_owners("b"), PARTIES)
    for name in PARTIES:
        check_success(federation.run_command("policy", "accept", policy_file, organization=name), "`accept`")
    federation.control_nodes("restart", "b/worker1")

    def is_waiting_for_recipient(party: str) -> bool:
        return "d, which leaves" in federation.run_command("policy", "show", organization=party).output

    check_condition(wait_until(lambda: is_waiting_for_recipient("a"), 120), "a wait for d", "none")
    # A fix may extend the wait, so reaching this timeout is no failure.
    wait_until(lambda: not any(map(is_waiting_for_recipient, PARTIES)), 2 * DEPARTURE_TIMEOUT_SECONDS)
    for name in PARTIES:
        federation.wait_until_healthy(name)
    federation.control_nodes("restart", "d")
    arguments = ["fetch", "last", "--wait", "--format", "csv"]
    check_rows(federation.run_command(*arguments, organization="d"), [["1"]])


def case_postgres_explain_without_absent_voter(federation: Federation) -> None:
    """EXPLAIN through PostgreSQL does not wait for an owner whose tables the query does not read."""
    schema, organizations = SCHEMA + "CREATE TABLE u (id INTEGER);", [*PARTIES, "d"]
    tables = format_owners("b") + '[tables.u]\nowners = ["d"]\n'
    federation.start_nodes(schema, tables, organizations)
    federation.load_table("b", "t", "SELECT 1 AS amount")
    federation.load_table("d", "u", "SELECT 1 AS id")
    count_file = federation.write_query("SELECT count(*) FROM u")
    federation.approve_query(count_file, ["d"])
    policy_file = federation.write_policy(schema, tables + OTHER_LIMIT, organizations)
    check_success(federation.run_command("policy", "accept", policy_file, organization="d"), "`accept` at d")
    federation.control_nodes("kill", "d")
    for name in PARTIES:
        check_success(federation.run_command("policy", "accept", policy_file, organization=name), "`accept`")
    is_pending = wait_until(
        lambda: "coordinator of d" in federation.run_query(count_file, "--timeout", 1).output, 60
    )
    check_condition(is_pending, "a pending carry-over of d", "none")
    check_success(federation.run_command("explain", federation.write_query(SUM_SQL)), "`explain`")
    with open_connection(federation) as connection, ThreadPoolExecutor(1) as executor:
        future = executor.submit(execute_sql, connection, f"EXPLAIN {SUM_SQL}")
        has_ended = wait_until(future.done, 30)
        federation.control_nodes("restart", "d")  # ends a statement that still waits
        result = future.result()
    check_condition(has_ended, "a plan while d is down", "none within 30 s")
    check_condition(isinstance(result, list), "a plan", result)
