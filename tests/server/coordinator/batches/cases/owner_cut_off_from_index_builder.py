"""An owner that is cut off from the builder of a hybrid index delays only its own batches."""

import recovery
from support import Federation, check_condition, check_rows, check_success, wait_until


def list_failed_runs(federation: Federation, batch_id: str) -> set[str]:
    """Returns the `run_failed` events of `batch_id` in the logs of all workers."""
    logs = [path.read_text() for path in federation.state_directory.glob("*/worker1.log")]
    check_condition(logs, "the logs of the workers", "no file")
    event = f'event=run_failed job="batch {batch_id}"'
    return {line for log in logs for line in log.splitlines() if event in line}


def case_owner_cut_off_from_index_builder(federation: Federation, peer: str = "e") -> None:
    """The runs of d free the parties' memory for a batch that needs neither d nor `peer`'s link to it."""
    tables = recovery.format_tables("b", "d").replace("keys", 'visible_to.id = ["e"]\nkeys')
    policy_file = federation.write_policy(recovery.SCHEMA, tables, "abcde")
    options = f"--federation {policy_file} --workers 1 --threads 2 --memory-mib 256"
    check_success(federation.run_command("dev", "up", *options.split()), "`dev up`")
    for owner in "bd":
        federation.load_table(owner, "t", "SELECT range AS id, 1 AS amount FROM range(1500000)")
    federation.load_table("b", "u", "SELECT 7 AS amount")
    large_sql = "SELECT max(total) FROM (SELECT id, sum(amount) AS total FROM t GROUP BY id)"
    large_file = recovery.write_approved_query(federation, large_sql, "b", "d")
    small_file = recovery.write_approved_query(federation, "SELECT sum(amount) FROM u", "b")
    federation.control_nodes("partition", "d", peer)
    check_success(federation.run_command("submit", large_file, "--batch-id", "large"), "`submit`")

    # The tasks that need a failed link are withdrawn. Those that only wait for a retry keep their memory.
    def waits_for_link() -> bool:
        return f"the link from d to {peer}" in federation.get_status("large")["waiting_for"]

    check_condition(wait_until(waits_for_link, 180), "a wait for the link", federation.get_status("large"))
    # A run that is not withdrawn keeps its memory until its connection times out, and then logs `run_failed`.
    # So the small batches were not delayed if they finish before any further failure.
    earlier_failures = list_failed_runs(federation, "large")
    for _ in range(6):
        check_rows(federation.run_command("run", small_file, "--format", "csv"), [["7"]])
    failures = list_failed_runs(federation, "large") - earlier_failures
    check_condition(not failures, "the small batches to finish before a run of `large` fails", failures)
    check_condition(waits_for_link(), "a further wait for the link", federation.get_status("large"))
    federation.control_nodes("heal")
    result = federation.run_command("fetch", "large", "--wait", "--format", "csv", timeout_seconds=600)
    check_rows(result, [["2"]])


def case_owner_cut_off_from_party(federation: Federation) -> None:
    """Control: the link to a computing party is cut instead."""
    case_owner_cut_off_from_index_builder(federation, peer="c")
