"""Feedback shares and output shares are verified, replicated, repaired and withdrawn by the same rules."""

import os
import shutil
from pathlib import Path

from feedback_support import (
    PARTIES,
    TOTAL_ROWS,
    TOTAL_SQL,
    approve_report,
    check_part,
    fetch_part,
    flip_bit,
    list_share_files,
    release_feedback,
    start_nodes,
    start_register,
    wait_for_doctor,
    write_policy,
)
from released_state import restore_state
from support import Federation, check_condition, check_rows, check_success, wait_until

BATCH_IDS = [f"night{index}" for index in range(6)]


def release_total(federation: Federation) -> None:
    query_file = approve_report(federation, "total", TOTAL_SQL)
    check_rows(federation.run_query(query_file, "--batch-id=total"), TOTAL_ROWS)


def fetch_total(federation: Federation) -> None:
    check_rows(federation.run_command("fetch", "total", "--wait", "--format=csv", "--timeout=90"), TOTAL_ROWS)


def case_doctor_repairs_corrupt_shares(federation: Federation) -> None:
    """Once `doctor` passes after a corruption, the loss of another party's worker loses no part."""
    start_register(federation)
    release_feedback(federation, *BATCH_IDS)
    for path in list_share_files(federation, "b", "d"):
        flip_bit(path)
    wait_for_doctor(federation, "b")
    federation.control_nodes("wipe", "a/worker1")
    for batch_id in BATCH_IDS:
        check_part(federation, batch_id)


def case_doctor_reports_irreparable_shares(federation: Federation) -> None:
    """`doctor` fails while a damaged file cannot be repaired. It stays, and other parts are served."""
    start_register(federation)
    release_feedback(federation, "night")
    federation.control_nodes("kill", "b/worker1", "c/worker1")
    paths = [*list_share_files(federation, "b", "d"), *list_share_files(federation, "c", "d")]
    for path in paths:
        flip_bit(path)
    federation.control_nodes("restart", "b/worker1", "c/worker1")
    check_part(federation, "night", "c")
    result = federation.run_command("doctor", organization="b")
    check_condition(result.exit_code and "await their repair" in result.stdout, "a failed check", result)
    for path in paths:
        flip_bit(path)
    check_part(federation, "night")
    wait_for_doctor(federation)


def case_unreadable_share(federation: Federation) -> None:
    """A file that gives an I/O error is repaired from the other two parties."""
    start_register(federation)
    release_feedback(federation, "night")
    for path in list_share_files(federation, "b", "d"):
        path.unlink()
        path.symlink_to("/proc/self/mem")  # a read at offset 0 fails with EIO
    check_part(federation, "night")


def case_misplaced_share(federation: Federation) -> None:
    """The intact file of another batch, or of another party, is detected and replaced."""
    start_register(federation)
    release_feedback(federation, "first", "second")
    first_path, second_path = list_share_files(federation, "c", "d")
    expected_content = second_path.read_bytes()
    for source_path in (first_path, list_share_files(federation, "b", "d")[1]):
        shutil.copy(source_path, second_path)
        wait_for_doctor(federation, "c")
        check_condition(second_path.read_bytes() == expected_content, "a repaired file", "another content")
        shutil.copy(source_path, second_path)
        for batch_id in ("first", "second"):
            check_part(federation, batch_id)


def start_stalled_commit(federation: Federation) -> Path:
    """Lets a and b confirm their shares of a report. The returned file keeps c from storing its own."""
    start_register(federation)
    blocking_file = federation.state_directory / "c/state/coordinator/outputs"
    blocking_file.write_text("")  # each write below it fails, as on a full disk
    check_success(federation.run_command("submit", "feedback.sql", "--batch-id=night"), "`submit`")

    def is_waiting_only_for_c() -> bool:
        phrases = federation.get_status("night")["waiting_for"]
        return [phrase[0] for phrase in phrases if "to store its shares" in phrase] == ["c"]

    check_condition(wait_until(is_waiting_only_for_c, 120), "confirmations of a and b", "a timeout")
    return blocking_file


def delete_files(federation: Federation, party: str, pattern: str) -> None:
    paths = list(federation.state_directory.glob(f"{party}/state/{pattern}"))
    check_condition(paths, f"stored shares at {party}", paths)
    for path in paths:
        path.unlink()


def check_loss_before_commit(federation: Federation, pattern: str) -> None:
    """The files that match `pattern` are lost at a and b in turn, while c cannot store its output."""
    blocking_file = start_stalled_commit(federation)
    for party in "ab":
        delete_files(federation, party, pattern)
        wait_for_doctor(federation, party)
    blocking_file.unlink()
    check_success(federation.run_command("status", "night", "--wait", "--timeout=90"), "`status`")
    check_part(federation, "night")


def case_feedback_shares_lost_before_commit(federation: Federation) -> None:
    """Two parties that lose the partitions of a report before its commit store them again."""
    check_loss_before_commit(federation, "worker1/feedback/*/*.value")


def case_output_shares_lost_before_commit(federation: Federation) -> None:
    """So they do with the output shares, although their coordinators keep running."""
    check_loss_before_commit(federation, "*/outputs/*.value")


def case_shares_lost_while_log_is_stalled(federation: Federation) -> None:
    """The last party's confirmation does not overtake withdrawals that an outage has delayed."""
    blocking_file = start_stalled_commit(federation)
    federation.control_nodes("pause", "a/coordinator", "b/coordinator")
    for party in "ab":
        delete_files(federation, party, "worker1/feedback/*/*.value")
    federation.control_nodes("kill", "a/coordinator", "b/coordinator")
    blocking_file.unlink()
    output_directory = federation.state_directory / "c/state/coordinator/outputs"
    check_condition(wait_until(output_directory.is_dir, 60), "c to store its output", "a timeout")
    federation.control_nodes("restart", "a/coordinator", "b/coordinator")
    check_success(federation.run_command("status", "night", "--wait", "--timeout=90"), "`status`")
    check_part(federation, "night")


def case_one_lost_worker_at_each_party(federation: Federation) -> None:
    """A part survives the loss of one of two workers at all parties, and of the others after `doctor`."""
    start_register(federation, worker_count=2)
    release_feedback(federation, "night")
    for worker in ("worker1", "worker2"):
        wait_for_doctor(federation)
        federation.control_nodes("wipe", *(f"{party}/{worker}" for party in PARTIES))
        check_part(federation, "night")


def case_two_lost_coordinators(federation: Federation) -> None:
    """An answer waits for the workers' replicas after the loss of two parties' coordinator disks."""
    start_register(federation)
    release_total(federation)
    wait_for_doctor(federation)
    federation.control_nodes("kill", "a", "b")
    federation.control_nodes("wipe", "a/coordinator", "b/coordinator")
    federation.control_nodes("restart", "a/coordinator", "b/coordinator")
    status = federation.run_command("status", "total", "--timeout=90")
    check_condition("whose workers must run" in " ".join(status.stdout.split()), "a wait", status)
    federation.control_nodes("restart", "a/worker1", "b/worker1")
    fetch_total(federation)


def case_workers_return_after_reported_loss(federation: Federation) -> None:
    """An answer that was reported as lost is released once workers with its replicas return."""
    start_register(federation, worker_count=2)
    release_total(federation)
    wait_for_doctor(federation)
    lost_nodes = ["a/coordinator", "a/worker1", "b/coordinator", "b/worker1"]
    federation.control_nodes("kill", "a", "b")
    federation.control_nodes("wipe", *lost_nodes)
    federation.control_nodes("restart", *lost_nodes)
    status = federation.run_command("status", "total", "--wait", "--timeout=90")
    check_condition("lost their shares" in " ".join(status.output.split()), "a reported loss", status)
    federation.control_nodes("restart", "a/worker2", "b/worker2")
    is_released = wait_until(lambda: federation.get_status("total")["queries"][0]["state"] == "released", 60)
    check_condition(is_released, "the state released", federation.get_status("total")["queries"])
    fetch_total(federation)


def case_blocked_replica(federation: Federation) -> None:
    """A part is fetched from the second replica while reads of the first one block."""
    start_register(federation, worker_count=2)
    release_feedback(federation, "night")
    wait_for_doctor(federation)
    path = list_share_files(federation, "b", "d")[0]
    path.unlink()
    os.mkfifo(path)  # `open` blocks, as on a hung disk
    check_part(federation, "night")


def case_purge_removes_replicas(federation: Federation) -> None:
    """A purge removes the replicas of output shares, also at a worker that was down."""
    start_register(federation)
    release_total(federation)
    wait_for_doctor(federation)

    def count_replicas() -> int:
        return len(list(federation.state_directory.glob("*/state/worker1/outputs/*.value")))

    check_condition(count_replicas() == len(PARTIES), "one replica at each party", count_replicas())
    federation.control_nodes("kill", "b/worker1")
    check_success(federation.run_command("purge", "total"), "`purge`")
    federation.control_nodes("restart", "b/worker1")
    check_condition(wait_until(lambda: count_replicas() == 0, 120), "no replica", count_replicas())


def record_419cb138_feedback(federation: Federation) -> None:
    start_register(federation, worker_count=2)
    release_feedback(federation, "first", "second")
    release_total(federation)


def start_released_state(federation: Federation) -> None:
    write_policy(federation)
    start_nodes(federation, worker_count=2)


def case_shares_of_release(federation: Federation) -> None:
    """The parts and output shares that 0.3.0 stored stay fetchable, and gain replicas."""
    restore_state(federation, "419cb138_feedback")
    start_released_state(federation)
    check_part(federation, "first")
    wait_for_doctor(federation)
    federation.control_nodes("wipe", "a/coordinator", "b/coordinator", "a/worker1", "b/worker2", "c/worker1")
    for batch_id, owner in (("first", "b"), ("second", "c"), ("second", "d")):
        check_part(federation, batch_id, owner)
    fetch_total(federation)


def case_misplaced_share_of_release(federation: Federation) -> None:
    """A file of 0.3.0 names no partition. `fetch` names a misplaced one, whose removal repairs it."""
    restore_state(federation, "419cb138_feedback")
    first_path, second_path = sorted(
        list_share_files(federation, "c", "d"), key=lambda path: int(path.parent.name.split("-")[0])
    )
    shutil.copy(first_path, second_path)
    start_released_state(federation)
    wait_for_doctor(federation)
    result = fetch_part(federation, "second", "d", timeout_seconds=15)
    file_name = f"feedback/{second_path.parent.name}/d.value"
    is_named = "shares of c differ" in result.stderr and file_name in result.stderr
    check_condition(result.exit_code and is_named, f"an error that names {file_name} at c", result)
    federation.control_nodes("kill", "c/worker1", "c/worker2")
    for path in federation.state_directory.glob(f"c/state/*/{file_name}"):
        path.unlink()
    federation.control_nodes("restart", "c/worker1", "c/worker2")
    check_part(federation, "second")
