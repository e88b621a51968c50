"""A party with a standby coordinator enables encryption in the documented order."""

import time

from feedback_support import (
    STANDBY_KEYS,
    TOTAL_ROWS,
    TOTAL_SQL,
    approve_report,
    load_loans,
    wait_for_event,
    write_policy,
)
from preloaded_library import compile_preload_prefix
from refused_workers import SLOW_ENCRYPTION_SOURCE, set_key
from standby_disks import read_log, wait_for_pair
from support import Federation, check_condition, check_rows, check_success, wait_until

# Only the encryption of segments is slow.
SLOW_SEGMENTS_SOURCE = SLOW_ENCRYPTION_SOURCE.replace("while (", 'while (strstr(source, "/segments/") && ')
# The encryption of every file is slow, except the voter's single record.
SLOW_DATA_SOURCE = SLOW_ENCRYPTION_SOURCE.replace("while (", 'while (!strstr(source, "/voter/") && ')


def enable_encryption(federation: Federation, source: str, *steps: str) -> None:
    """Each of `steps` lists the nodes of b that restart together: worker1, passive or active."""
    pause_path = federation.directory / federation.write_file("pause", "")
    prefix = compile_preload_prefix(federation.directory, source.replace("PAUSE_PATH", str(pause_path)))
    options = [f"--federation={write_policy(federation, 'abcde', STANDBY_KEYS)}", "--workers=1"]
    options += ["--threads=1", "--memory-mib=512", "--standbys"]
    check_success(federation.run_command("dev", "up", *options, command_prefix=prefix), "`dev up`")
    load_loans(federation)
    approve_report(federation, "total", TOTAL_SQL)
    pairs = {name: wait_for_pair(federation, name) for name in "abe"}
    wait_for_event(federation, pairs["e"][0], "standby_party_ready")
    nodes = {"worker1": "b/worker1", "active": pairs["b"][0], "passive": pairs["b"][1]}
    set_key(federation, federation.state_directory / "b")
    for step in steps:
        federation.control_nodes("restart", *(nodes[name] for name in step.split()))
        time.sleep(12 if len(steps) > 1 else 0)  # the other voters exclude a missing one
    is_replaced = wait_until(lambda: "event=party_replaced" in read_log(federation, pairs["a"][0]), 25)
    pause_path.unlink()
    check_condition(not is_replaced, "no replacement", "the event party_replaced")
    check_rows(federation.run_query("total.sql"), TOTAL_ROWS)


def case_joint_restart_with_standby(federation: Federation) -> None:
    """The party is not replaced while its witness encrypts, after all of its nodes restart together."""
    enable_encryption(federation, SLOW_SEGMENTS_SOURCE, "worker1 passive active")
    federation.wait_until_healthy("b")


def case_witness_and_passive_encrypt(federation: Federation) -> None:
    """The party is not replaced if the workers restart first, and then one coordinator at a time."""
    enable_encryption(federation, SLOW_DATA_SOURCE, "worker1", "passive")
