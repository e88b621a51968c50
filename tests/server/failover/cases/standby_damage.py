"""Damaged files and former standbys beside an intact disk."""

import contextlib
import re
import shutil
import time
from collections.abc import Iterator

import standby_disks as pairs
from disk_faults import trace_node
from support import Federation, check_condition, check_success, wait_until


def check_complete_audit(federation: Federation, *batch_ids: str) -> None:
    pairs.check_audit(federation, *batch_ids)
    check_success(federation.run_command("audit", "--timeout=100", organization="b"), "`audit`")


def check_repair_at_start(federation: Federation, damaged_path: str, is_deleted: bool = False) -> None:
    pairs.start_with_report(federation)
    pairs.run_batch(federation, "night")
    active, passive = pairs.wait_for_pair(federation)
    check_complete_audit(federation, "night")
    time.sleep(3)  # the last counts and marks reach the mirror
    federation.control_nodes("kill", passive)
    pairs.wait_for_exclusion(federation, passive)
    federation.control_nodes("kill", active)
    path = pairs.get_state_directory(federation, active) / damaged_path
    if is_deleted:
        path.unlink()
    else:
        path.write_bytes(re.sub(b"output_shares|workers", lambda match: match[0].upper(), path.read_bytes()))
    for _ in range(2):  # the loss outlasts a restart until the repair
        federation.control_nodes("restart", active)
        result = federation.run_command("audit", "--timeout=100", organization="b")
        check_condition(result.exit_code != 0 and "lost" in result.output, "the report of a loss", result)
    federation.control_nodes("restart", passive)
    pairs.wait_for_pair(federation)
    check_complete_audit(federation, "night")


def case_repaired_ledger_is_audited(federation: Federation) -> None:
    """Once the mirror has repaired every damaged ledger line, `audit` lists their rows and succeeds."""
    check_repair_at_start(federation, "egress.ledger")


def case_deleted_ledger_is_audited(federation: Federation) -> None:
    """Likewise once the mirror has added all lines of a deleted ledger."""
    check_repair_at_start(federation, "egress.ledger", is_deleted=True)


def case_corrupt_ledger_registry_is_repaired(federation: Federation) -> None:
    """A corrupt ledger registry with an intact copy at the passive coordinator is repaired."""
    check_repair_at_start(federation, "ledger_registry/version1.value")


def case_doctor_verifies_both_ledgers(federation: Federation) -> None:
    """After a healthy `doctor`, both ledgers are intact, also if a sector went bad while they were in use."""
    active, passive = pairs.start_with_report(federation)
    pairs.run_batch(federation, "night")
    for node in (passive, active):
        pairs.wait_for_pair(federation)
        path = pairs.get_state_directory(federation, node) / "egress.ledger"
        content = path.read_bytes()
        offset = content.index(b"output_shares")
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(bytes(8))
        pairs.wait_for_pair(federation)
        check_condition(path.read_bytes().startswith(content), f"the repair of {path}", "a damaged ledger")
    federation.control_nodes("wipe", active)
    pairs.wait_for_pair(federation)
    check_complete_audit(federation, "night")


def case_takeover_after_disk_failure(federation: Federation) -> None:
    """The standby takes over from a running coordinator whose disk returns EIO."""
    active, passive = pairs.start_with_report(federation)
    pairs.run_batch(federation, "first")
    pairs.wait_for_pair(federation)
    offset = len(pairs.read_log(federation, passive))
    with trace_node(federation, active, "-e", "inject=openat,pwrite64,fsync,fdatasync:error=EIO"):
        pairs.run_batch(federation, "second")
    log_text = pairs.read_log(federation, passive)[offset:]
    check_condition("event=coordinator_active" in log_text, f"a takeover by {passive}", log_text)
    check_complete_audit(federation, "first", "second")


def check_newer_disk_serves(federation: Federation, removes_version: bool) -> None:
    active, passive = pairs.start_with_report(federation)
    federation.control_nodes("kill", passive)
    pairs.wait_for_exclusion(federation, passive)
    pairs.run_batch(federation, "night")
    federation.control_nodes("kill", active)
    if removes_version:
        (pairs.get_state_directory(federation, active) / "state_version").unlink(missing_ok=True)
    federation.control_nodes("restart", passive)
    federation.control_nodes("restart", active)
    elected, _ = pairs.wait_for_pair(federation)
    check_condition(elected == active, f"{active}, which alone has the batch, to serve", elected)


def case_missing_version_does_not_elect_stale_mirror(federation: Federation) -> None:
    """An intact disk that lacks only `state_version` does not lose against a mirror that is not current."""
    check_newer_disk_serves(federation, removes_version=True)


@contextlib.contextmanager
def remove_voters(federation: Federation) -> Iterator[None]:
    """Removes the tables `voters` of b. At the exit, it stops b and restores them."""
    paths = [federation.state_directory / f"b/{name}.toml" for name in ("coordinator", "worker1")]
    texts = [path.read_text() for path in paths]
    for path, text in zip(paths, texts, strict=True):
        path.write_text(re.sub(r"\[voters\][^\[]*", "", text))
    yield
    federation.control_nodes("kill", "b")
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text)


def check_readded_standby(federation: Federation, disk_fault: str | None) -> None:
    active, _ = pairs.start_with_report(federation)
    backup = federation.directory / "backup"
    federation.control_nodes("pause", active)
    shutil.copytree(pairs.get_state_directory(federation, active), backup)
    federation.control_nodes("resume", active)
    for _ in range(2):
        active, passive = pairs.wait_for_pair(federation)
        federation.control_nodes("kill", active)
        federation.run_command("audit", "--timeout=100", organization="b")  # waits for the takeover
        federation.control_nodes("restart", active)
    active, passive = pairs.wait_for_pair(federation)
    check_condition(active == "b/coordinator", "b/coordinator to be active", active)
    federation.control_nodes("kill", "b")
    if disk_fault == "empty":
        shutil.rmtree(pairs.get_state_directory(federation, active))
    elif disk_fault == "restored":
        pairs.restore_node(federation, active, backup)
    with remove_voters(federation):
        federation.control_nodes("restart", active, "b/worker1")
        pairs.run_batch(federation, "night")
        check_complete_audit(federation, "night")
        time.sleep(2)
    federation.control_nodes("restart", "b")
    elected, _ = pairs.wait_for_pair(federation)
    ledgers = [path.read_text() for path in federation.state_directory.glob("b/state/*/egress.ledger*")]
    check_condition(
        any("output_shares" in text for text in ledgers), "a ledger with the output shares", "none"
    )
    check_condition(elected == active, f"{active}, which alone has the batch, to serve", elected)
    check_complete_audit(federation, "night")


def case_former_standby_loses_against_replaced_disk(federation: Federation) -> None:
    """A former standby's old disk loses against a coordinator whose disk has since been replaced."""
    check_readded_standby(federation, "empty")


def case_former_standby_loses_against_restored_disk(federation: Federation) -> None:
    """A former standby loses against a coordinator that ran alone on a restored disk."""
    check_readded_standby(federation, "restored")


def case_former_standby_wins_against_unrecovered_disk(federation: Federation) -> None:
    """A coordinator that has started alone on an empty disk, but has never caught up, does not win."""
    active, passive = pairs.start_with_report(federation)
    federation.control_nodes("kill", "b", "c")
    shutil.rmtree(pairs.get_state_directory(federation, active))
    with remove_voters(federation):
        federation.control_nodes("restart", active, "b/worker1")
        time.sleep(2)
    federation.control_nodes("restart", "b", "c")
    elected, _ = pairs.wait_for_pair(federation)
    check_condition(elected == passive, f"{passive}, which alone has the log, to serve", elected)


def case_former_standby_does_not_serve_with_witness(federation: Federation) -> None:
    """A standby that was active at its removal waits for the coordinator that has run alone since."""
    active, passive = pairs.start_with_report(federation)
    federation.control_nodes("kill", active)
    pairs.wait_for_exclusion(federation, active)
    federation.control_nodes("kill", "b")
    shutil.rmtree(pairs.get_state_directory(federation, active))
    with remove_voters(federation):
        federation.control_nodes("restart", active, "b/worker1")
        pairs.run_batch(federation, "night")
    offset = len(pairs.read_log(federation, passive))
    federation.control_nodes("restart", "b/worker1", passive)
    has_served = wait_until(
        lambda: "event=coordinator_active" in pairs.read_log(federation, passive)[offset:], 8
    )
    check_condition(not has_served, f"{passive} to wait", "a term")
    federation.control_nodes("restart", active)
    elected, _ = pairs.wait_for_pair(federation)
    check_condition(elected == active, f"{active}, which alone has the batch, to serve", elected)
    pairs.check_audit(federation, "night")


def check_truncation_while_serving(federation: Federation, removed_byte_count: int) -> None:
    pairs.start_with_report(federation)
    pairs.run_batch(federation, "night")
    active, passive = pairs.wait_for_pair(federation)
    time.sleep(3)
    federation.control_nodes("pause", active)
    time.sleep(0.3)
    with open(pairs.get_state_directory(federation, active) / "egress.ledger", "r+b") as file:
        file.truncate(file.seek(0, 2) - removed_byte_count)
    federation.control_nodes("resume", active)
    pairs.run_batch(federation, "next")
    time.sleep(2)
    federation.control_nodes("kill", pairs.wait_for_pair(federation)[0])
    check_complete_audit(federation, "night", "next")


def case_short_truncation_does_not_damage_mirror(federation: Federation) -> None:
    """If the active coordinator's ledger loses its last 20 bytes, the passive one's copy stays intact."""
    check_truncation_while_serving(federation, 20)
