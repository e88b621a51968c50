"""The coordinator with every acknowledged write serves, and one that cannot serve gives up its term."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path

from operations import get_state_directory
from released_state import restore_state
from support import ALLOW_ROWS, Federation, check_condition, check_rows, check_success, wait_until

SCHEMA = "CREATE TABLE t (amount INTEGER);"
TABLES = '[tables.t]\nowners = ["b"]\n' + ALLOW_ROWS
QUERY_FILE = "total.sql"
TIMEOUT_SECONDS = 120
TIMEOUT_OPTION = f"--timeout={TIMEOUT_SECONDS}"


def start_pairs(
    federation: Federation, *options: str, worker_count: int = 1, command_prefix: Sequence[str] = ()
) -> str:
    """Returns the output of `dev up`."""
    policy_file = federation.write_policy(SCHEMA, TABLES, "abc")
    arguments = f"--federation {policy_file} --threads 2 --memory-mib 1024 --standbys".split()
    federation.write_file(QUERY_FILE, "SELECT sum(amount) FROM t")
    result = federation.run_command(
        "dev", "up", *arguments, f"--workers={worker_count}", *options, command_prefix=command_prefix
    )
    return check_success(result, "`dev up`").stdout


def start_with_report(federation: Federation, *options: str) -> tuple[str, str]:
    """Returns the active and the passive coordinator of b."""
    start_pairs(federation, *options)
    federation.load_table("b", "t", "SELECT 7 AS amount FROM range(10)")
    federation.approve_query(QUERY_FILE, "b")
    return wait_for_pair(federation)


def wait_for_pair(federation: Federation, organization: str = "b") -> tuple[str, str]:
    """Returns the active and the passive coordinator, once a takeover is possible."""
    outputs: list[str] = []
    pattern = r"(\w+) is active in term \d+, and (\w+) can take over"

    def can_take_over() -> bool:
        outputs[:] = [federation.run_command("doctor", organization=organization).output]
        return re.search(pattern, outputs[0]) is not None

    check_condition(wait_until(can_take_over, TIMEOUT_SECONDS), "a takeover to be possible", outputs)
    active, passive = re.findall(pattern, outputs[0])[0]
    return f"{organization}/{active}", f"{organization}/{passive}"


def read_log(federation: Federation, node: str) -> str:
    return (federation.state_directory / f"{node}.log").read_text()


def wait_for_exclusion(federation: Federation, node: str) -> None:
    path = get_state_directory(federation, "b/worker1") / "voter/version1.value"
    text = f'"voter":{int(node.endswith("standby"))}'
    is_excluded = wait_until(lambda: text in path.read_text(), TIMEOUT_SECONDS)
    check_condition(is_excluded, f"the exclusion of {node}", "a timeout")


def run_batch(federation: Federation, batch_id: str) -> None:
    check_rows(federation.run_query(QUERY_FILE, f"--batch-id={batch_id}", TIMEOUT_OPTION), [["70"]])


def check_audit(federation: Federation, *batch_ids: str) -> None:
    """Only the ledger of b's coordinator lists output shares."""
    result = federation.run_command("audit", "--format=json", "--timeout=100", organization="b")
    rows = json.loads(result.stdout)["egress"] if result.stdout.strip() else []
    listed_ids = {row["batch_id"] for row in rows if row["egress_class"] == "output_shares"}
    check_condition(listed_ids == set(batch_ids), f"the output shares of {batch_ids}", result)


def back_up_node(federation: Federation, node: str) -> Path:
    federation.control_nodes("kill", node)
    backup = Path(shutil.copytree(get_state_directory(federation, node), federation.directory / "backup"))
    federation.control_nodes("restart", node)
    return backup


def restore_node(federation: Federation, node: str, backup: Path) -> None:
    shutil.rmtree(get_state_directory(federation, node))
    shutil.copytree(backup, get_state_directory(federation, node))


def case_restored_passive_coordinator(federation: Federation) -> None:
    """After all nodes stop together, a passive coordinator with a backup of the same term loses."""
    _, passive = start_with_report(federation)
    backup = back_up_node(federation, passive)
    wait_for_pair(federation)
    run_batch(federation, "night")
    wait_for_pair(federation)
    federation.control_nodes("kill", "b")
    restore_node(federation, passive, backup)
    federation.control_nodes("restart", "b")
    wait_for_pair(federation)
    check_audit(federation, "night")


def check_newer_stale_mirror_wins(federation: Federation, is_restored: bool) -> None:
    _, passive = start_with_report(federation)
    # Both coordinators have the same mirrored state, so this serves as a backup of either.
    backup = back_up_node(federation, passive) if is_restored else federation.directory / "empty"
    backup.mkdir(exist_ok=True)
    wait_for_pair(federation)
    run_batch(federation, "night")
    active, passive = wait_for_pair(federation)
    federation.control_nodes("kill", passive)
    wait_for_exclusion(federation, passive)
    federation.control_nodes("kill", active)
    restore_node(federation, active, backup)
    federation.control_nodes("restart", active, passive)
    wait_for_pair(federation)
    check_audit(federation, "night")
    run_batch(federation, "next")


def case_empty_active_coordinator(federation: Federation) -> None:
    """An excluded coordinator with a stale mirror takes over from an active one with an empty disk."""
    check_newer_stale_mirror_wins(federation, is_restored=False)


def case_restored_active_coordinator(federation: Federation) -> None:
    """An excluded coordinator with a stale mirror takes over from an active one with an older backup."""
    check_newer_stale_mirror_wins(federation, is_restored=True)


def case_corrupt_encrypted_files(federation: Federation) -> None:
    """Corrupt encrypted files of the active coordinator are repaired from the passive one."""
    active, passive = start_with_report(federation, "--encrypt")
    run_batch(federation, "night")
    wait_for_pair(federation)
    federation.control_nodes("kill", passive)
    for path in get_state_directory(federation, active).glob("egress_labels/*.value"):
        content = bytearray(path.read_bytes())
        content[-20] ^= 1
        path.write_bytes(content)
    federation.control_nodes("restart", passive)
    wait_for_pair(federation)
    log = read_log(federation, active)
    check_condition(re.search("file_repaired_from_mirror.*egress_labels", log), "a repair", log[-2000:])
    federation.control_nodes("kill", active)
    check_audit(federation, "night")


@contextlib.contextmanager
def run_node(federation: Federation, config_path: Path) -> Iterator[None]:
    with open(federation.directory / "node.log", "ab") as log_file:
        command = [str(federation.executable), "node", "--config", str(config_path)]
        with subprocess.Popen(command, stdout=log_file, stderr=log_file) as process:
            try:
                yield
            finally:
                process.kill()


def case_passive_coordinator_without_key(federation: Federation) -> None:
    """An encrypting coordinator sends no file to a passive one that does not encrypt."""
    _, passive = start_with_report(federation, "--encrypt")
    run_batch(federation, "night")
    federation.control_nodes("kill", passive)
    state_directory = get_state_directory(federation, passive)
    shutil.rmtree(state_directory)
    (federation.state_directory / "b/encryption").rename(federation.directory / "encryption")
    with run_node(federation, federation.state_directory / f"{passive}.toml"):
        is_reported = wait_until(
            lambda: "does not encrypt its state" in federation.run_command("doctor", organization="b").stdout,
            TIMEOUT_SECONDS,
        )
    check_condition(is_reported, "`doctor` to name the missing key", "a timeout")
    paths = [path for path in state_directory.glob("*/*.value") if path.parent.name != "voter"]
    check_condition(not paths, "no mirrored file", paths)


@contextlib.contextmanager
def occupy_port(federation: Federation, node: str) -> Iterator[None]:
    config = tomllib.loads((federation.state_directory / f"{node}.toml").read_text())
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("127.0.0.1", int(config["listen_address"].rpartition(":")[2])))
        listener.listen()
        yield


def case_takeover_that_cannot_start(federation: Federation) -> None:
    """A coordinator that is elected and cannot bind its port returns the term to the other one."""
    active, passive = start_with_report(federation)
    with occupy_port(federation, passive):
        federation.control_nodes("kill", active)
        has_failed = wait_until(lambda: "takeover_failed" in read_log(federation, passive), TIMEOUT_SECONDS)
        check_condition(has_failed, "a failed takeover", "a timeout")
        federation.control_nodes("restart", active)
        run_batch(federation, "night")


def case_restart_that_keeps_failing(federation: Federation) -> None:
    """The passive coordinator takes over from one whose services cannot restart with an adopted policy."""
    active, passive = start_with_report(federation)
    policy_file = federation.write_policy(SCHEMA, TABLES + "[limits]\nmax_rounds = 10001\n", "abc")
    # A coordinator reads its key at each start of its services.
    key_path = federation.state_directory / f"{active}.key"
    for name in "ba":
        result = federation.run_command("policy", "accept", policy_file, organization=name)
        check_success(result, "`policy accept`")
    key_path.write_text("damaged")
    check_success(
        federation.run_command("policy", "accept", policy_file, organization="c"), "`policy accept`"
    )
    has_failed = wait_until(lambda: "restart_failed" in read_log(federation, active), TIMEOUT_SECONDS)
    check_condition(has_failed, "a failed restart", "a timeout")
    run_batch(federation, "night")
    check_condition("node_started" in read_log(federation, passive), "a takeover", "none")


def record_419cb138_standbys(federation: Federation) -> dict[str, str]:
    start_with_report(federation)
    run_batch(federation, "night")
    active, passive = wait_for_pair(federation)
    check_audit(federation, "night")
    federation.control_nodes("kill", "a", "b", "c")
    return {"active": active, "passive": passive}


def check_released_pair(federation: Federation, emptied_role: str | None) -> None:
    nodes = restore_state(federation, "419cb138_standbys")
    if emptied_role:
        shutil.rmtree(get_state_directory(federation, nodes[emptied_role]))
    start_pairs(federation)
    for organization in "ab":
        federation.control_nodes("kill", wait_for_pair(federation, organization)[0])
    check_rows(federation.run_command("fetch", "night", "--format=csv", TIMEOUT_OPTION), [["70"]])
    run_batch(federation, "next")
    check_audit(federation, "night", "next")


def case_state_of_previous_release(federation: Federation) -> None:
    """The voters' state and the mirrors that release 0.3.0 wrote open, and fail over."""
    check_released_pair(federation, None)


def case_mirror_of_previous_release(federation: Federation) -> None:
    """A mirror that release 0.3.0 wrote wins against an empty disk of the active coordinator."""
    check_released_pair(federation, "active")
