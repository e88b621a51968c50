"""What `fetch` and `snapshot add` do while a computing party is down."""

from operations import SCHEMA, format_owners
from outage_errors import wait_for_outage_error
from support import EXIT_UNAVAILABLE, CommandResult, Federation, check_condition, check_rows, check_success


def check_fetch_after_restart(federation: Federation, submitter: str, batch_id: str) -> None:
    federation.start_nodes(SCHEMA, format_owners("b"))
    federation.load_table("b", "t", "SELECT range::INTEGER AS amount FROM range(10)")
    query_file = federation.write_query("SELECT sum(amount) FROM t")
    federation.approve_query(query_file, ["b"])
    submit = ("submit", query_file, "--batch-id")
    check_success(federation.run_command(*submit, "night", organization=submitter), "`submit`")
    check_rows(federation.run_command("fetch", "night", "--wait", "--format", "csv"), [["45"]])
    federation.control_nodes("kill", "c/worker1")
    check_success(federation.run_command(*submit, "unfinished"), "`submit`")
    federation.control_nodes("kill", "c/coordinator", "a/coordinator")
    federation.control_nodes("restart", "a/coordinator")
    check_rows(federation.run_command("fetch", batch_id, "--format", "csv"), [["45"]])
    result = federation.run_command("status", "unfinished", "--timeout", 1)
    check_condition(result.exit_code == 3, "no status that may be stale", result)


def case_stored_answer_after_restart(federation: Federation) -> None:
    """A recipient that restarts during the outage serves its stored answer."""
    check_fetch_after_restart(federation, "a", "night")


def case_stored_answer_of_other_submitter(federation: Federation) -> None:
    """Likewise for another organization's batch, by its qualified ID."""
    check_fetch_after_restart(federation, "b", "night@b")


def case_failed_delivery_states_its_effect(federation: Federation) -> None:
    """At exit code 3, `snapshot add` says whether it may have been logged, and that repeating it is safe."""
    federation.start_nodes(SCHEMA, format_owners("b"), worker_count=2)
    arguments = ("t", federation.write_parquet("rows.parquet", "SELECT 1 AS amount"), "--timeout", 3)

    def check_nothing_logged(result: CommandResult) -> None:
        expected = "no snapshot was logged, and repeating the command is safe"
        check_condition(result.exit_code == EXIT_UNAVAILABLE and expected in result.output, expected, result)
        snapshot = federation.get_latest_snapshot("b", "t")
        check_condition(not snapshot, "no snapshot of t", snapshot)

    federation.control_nodes("kill", "b/worker2")
    pattern = "the snapshot may have been logged, and repeating the command is safe"
    command = ("snapshot", "add", *arguments)
    wait_for_outage_error(
        federation, pattern, *command, organization="b", check_no_response=check_nothing_logged
    )
    # Without a worker, no attempt reaches the commit, whatever its speed.
    for node in ("b/worker1", "b/coordinator"):
        federation.control_nodes("kill", node)
        check_nothing_logged(federation.add_snapshot("b", *arguments))
