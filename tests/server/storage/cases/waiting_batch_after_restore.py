"""A batch that waits for an owner's restore gets its answer if the backup holds all rows."""

import shutil

from feedback_support import wait_for_event
from operations import SCHEMA, SUM_SQL, format_owners
from support import Federation, check_condition, check_rows, check_success, wait_until


def check_waiting_batch(federation: Federation, append_count: int, node: str = "") -> None:
    federation.start_nodes(SCHEMA, format_owners("d"), "abcd")
    federation.load_table("d", "t", "SELECT 1 AS amount FROM range(1000)")
    for index in range(append_count):
        federation.load_table("d", "t", f"SELECT {index} AS amount", "--append")
    query_file = federation.write_query(SUM_SQL)
    federation.approve_query(query_file, ["d"])
    directory, backup = federation.state_directory / "d/state" / node, federation.directory / "backup"
    federation.control_nodes("kill", "d")
    shutil.copytree(directory, backup)
    federation.control_nodes("restart", "d")
    log_path = federation.state_directory / "d/coordinator.log"
    if append_count == 7:
        is_compacted = wait_until(lambda: "snapshot_compacted" in log_path.read_text(), timeout_seconds=180)
        check_condition(is_compacted, "a compaction after seven appends", is_compacted)
    target = f"d/{node}".rstrip("/")
    federation.control_nodes("kill", target)
    check_success(federation.run_command("submit", query_file, "--batch-id", "night"), "`submit`")
    if node:
        wait_for_event(federation, "d/coordinator", "batch_started")
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)
    federation.control_nodes("restart", target)
    result = federation.run_command("fetch", "night", "--wait", "--format", "csv")
    check_rows(result, [[str(1000 + sum(range(append_count)))]])


def case_waiting_batch_after_compaction(federation: Federation) -> None:
    """The batch was accepted while the owner was down, and the backup precedes a compaction."""
    check_waiting_batch(federation, append_count=7)


def case_waiting_batch_after_restore_of_worker(federation: Federation) -> None:
    """Likewise if only the worker is restored, and its coordinator has started with the compacted list."""
    check_waiting_batch(federation, append_count=7, node="worker1")


def case_waiting_batch_without_compaction(federation: Federation) -> None:
    """The control: six appends cause no compaction."""
    check_waiting_batch(federation, append_count=6)
