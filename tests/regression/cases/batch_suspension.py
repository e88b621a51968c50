"""Stalled batches yield to the batches of other owners, and finish once their owner returns (R10)."""

import itertools

from checkpoint_reservations import FREE_BYTES, format_statfs_injection
from hung_disks import inject_fault
from recovery import write_approved_query
from retired_capacity import SQL, format_table
from slots_with_two_absent_owners import OWNERS
from slots_with_two_absent_owners import case_two_absent_owners as fill_slots
from support import Federation, check_condition, check_rows, check_success, is_refusal, wait_until

# As in checkpoint_reservations, but each table has an owner that is no computing party.
TABLES = [("t", "de", 4_000_000), ("u", "bf", 4_000_000), ("v", "de", 16_000_000)]


def wait_for_delay(federation: Federation, batch_id: str, delay: str) -> None:
    def get_delays() -> str:
        return str(federation.get_status(batch_id)["waiting_for"])

    check_condition(wait_until(lambda: delay in get_delays(), 120), f"{delay!r} for {batch_id}", get_delays())


def wait_for_start(federation: Federation, batch_id: str) -> None:
    def has_started() -> bool:
        status = federation.get_status(batch_id)
        return status["task_count"] > 0 and "suspended" not in str(status["waiting_for"])

    check_condition(
        wait_until(has_started, 120), f"{batch_id} to start", federation.get_status(batch_id)["waiting_for"]
    )


def submit_large_batches(federation: Federation, *absent_nodes: str) -> None:
    """Submits batch_t, of d and e, and then batch_u. Each needs over half of the checkpoint limit."""
    federation.start_nodes(
        "".join(f"CREATE TABLE {table} (id BIGINT NOT NULL, amount INTEGER);" for table, _, _ in TABLES),
        "".join(format_table(table, owners) for table, owners, _ in TABLES),
        "abcdef",
    )
    query_files = {}
    for table, owners, bound in TABLES:
        options = ["--hide-few-values", "--min-row-bound", str(bound), "--min-key-bound", str(bound)]
        for owner in owners:
            federation.load_table(owner, table, "SELECT 1 AS id, 1 AS amount", *options)
        query_files[table] = write_approved_query(federation, SQL.format(table), *owners)
    federation.control_nodes("kill", *absent_nodes)
    probe_indexes = itertools.count()

    def has_reduced_capacity() -> bool:
        batch_id = f"probe{next(probe_indexes)}"
        result = federation.run_command("submit", query_files["v"], "--batch-id", batch_id)
        federation.run_command("cancel", batch_id)
        return is_refusal(result, "disk")

    with inject_fault(federation, "a/worker1", "statfs", format_statfs_injection(FREE_BYTES)):
        check_condition(wait_until(has_reduced_capacity, 120), "a refusal for disk space", "a timeout")
        for table in "tu":
            check_success(
                federation.run_command("submit", query_files[table], "--batch-id", f"batch_{table}"),
                "`submit`",
            )


def case_owner_without_workers(federation: Federation) -> None:
    """Two batches that do not fit together alternate, as the workers of their owners d and f are down."""
    submit_large_batches(federation, "d/worker1", "f/worker1")
    wait_for_delay(federation, "batch_t", "d, which cannot supply inputs")
    wait_for_start(federation, "batch_u")
    federation.control_nodes("restart", "d/worker1")
    wait_for_delay(federation, "batch_u", "f, which cannot supply inputs")
    wait_for_start(federation, "batch_t")


def case_answers_after_resumption(federation: Federation) -> None:
    """Every batch gets its answers once the owners return, also after a restart of the leader."""
    fill_slots(federation)
    federation.control_nodes("restart", "a/coordinator")
    federation.control_nodes("restart", "d", "e")
    for table in ("t0", "t1", "t2", "t3"):
        for batch_id in (f"{table}-{index}" for index in range(8)):
            has_ended = federation.wait_for_batch(batch_id, 120)
            status = federation.get_status(batch_id)
            check_condition(has_ended, f"{batch_id} to finish", status["waiting_for"])
            result = federation.run_command(
                "fetch", batch_id, status["queries"][4]["name"], "--format", "csv"
            )
            check_rows(result, [[str(len(OWNERS[table]) + 4)]])
