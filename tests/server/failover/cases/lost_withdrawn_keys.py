"""A damaged or missing file of withdrawn keys readmits no key after a takeover."""

import hashlib
import os
import re
import signal
import ssl
import tomllib

import standby_disks
from corrupt_withdrawn_keys import start_with_revocation, wait_for_event
from operations import get_state_directory
from passive_files import (
    accept_policy,
    format_policy,
    open_deployment,
    restart_and_activate_coordinator,
    start_with_standby_machine,
    take_over,
)
from standby_disks import read_log, wait_for_exclusion, wait_for_pair
from support import Federation, check_condition, check_success, wait_until


def check_second_revocation(federation: Federation, fault: str) -> None:
    """The passive coordinator is down during a second revocation and `fault` of the active one's file."""
    standby_disks.start_pairs(federation)
    wait_for_pair(federation)
    path = federation.state_directory / "federation.toml"
    header = "[organizations.b]"
    first = "0" * 64
    path.write_text(path.read_text().replace(header, f"{header}\nrevoked_certificates = ['{first}']"))
    federation.control_nodes("restart", "a", "b", "c")
    federation.wait_until_healthy("b")
    active, passive = wait_for_pair(federation)
    certificate = ssl.PEM_cert_to_DER_cert((federation.state_directory / "b/user.crt").read_text())
    check_success(federation.run_command("policy", "show", "-o", "active_machine"), "`policy show`")
    active_path = federation.directory / "active_machine/federation.toml"
    text = re.sub(r"(?ms)^revoked_certificates = \[.*?\]\n", "", active_path.read_text())
    revoked = [first, hashlib.sha256(certificate).hexdigest()]
    has_new_term = fault == "term"

    def write_revocations(keys: list[str]) -> None:
        active_path.write_text(text.replace(header, f"{header}\nrevoked_certificates = {keys}"))

    def start_new_term() -> int:
        offset = len(read_log(federation, active))
        process_id = federation.get_nodes()["b/worker1"]["process_id"]
        os.kill(process_id, signal.SIGSTOP)
        try:
            wait_for_event(federation, active, "coordinator_passive", offset)
        finally:
            os.kill(process_id, signal.SIGCONT)
        wait_for_event(federation, active, "coordinator_active", offset)
        return offset

    write_revocations([first] if has_new_term else revoked)
    config_path = federation.state_directory / f"{active}.toml"
    setting = f"federation_file = '{active_path}'"
    config_path.write_text(re.sub(r"(?m)^federation_file.*$", setting, config_path.read_text()))
    federation.control_nodes("kill", passive)
    wait_for_exclusion(federation, passive)
    offset = len(read_log(federation, active))
    federation.control_nodes("restart", active)
    wait_for_event(federation, active, "node_started", offset)
    if has_new_term:
        write_revocations(revoked)
        offset = start_new_term()
        # The revocation restarts the voter, so another term follows.
        has_restarted = wait_until(
            lambda: read_log(federation, active)[offset:].count("event=node_started") > 1, 60
        )
        check_condition(has_restarted, "two starts of the services", read_log(federation, active)[offset:])
    result = federation.run_command("snapshot", "list", "--timeout=4", organization="b")
    check_condition(result.exit_code != 0, "the refusal of the revoked key (setup)", result)
    keys_path = get_state_directory(federation, active) / "withdrawn_keys/b.value"
    if fault in ("unwritable", "term"):
        keys_path.write_bytes(keys_path.read_bytes()[:-1])
    if fault == "unwritable":  # fails the atomic replacement
        keys_path.unlink()
        keys_path.mkdir()
    if fault == "missing":
        keys_path.unlink()
    if has_new_term:
        start_new_term()
    offset = len(read_log(federation, active))
    passive_offset = len(read_log(federation, passive))
    federation.control_nodes("restart", passive)
    wait_for_event(federation, active, "mirror_current", offset)
    federation.control_nodes("kill", active)
    wait_for_event(federation, passive, "node_started", passive_offset)
    result = federation.run_command("snapshot", "list", "--timeout=8", organization="b")
    check_condition(result.exit_code != 0, "no service for the revoked key after the takeover", result)


def case_unwritable_file(federation: Federation) -> None:
    """The active coordinator can neither read nor replace its file."""
    check_second_revocation(federation, "unwritable")


def case_missing_file(federation: Federation) -> None:
    """The active coordinator's file is deleted."""
    check_second_revocation(federation, "missing")


def case_corrupt_file_in_later_term(federation: Federation) -> None:
    """The process has read the revocation at a new term, and its services fail in the next one."""
    check_second_revocation(federation, "term")


def case_corrupt_passive_only_file(federation: Federation) -> None:
    """Both copies are damaged, and the operator has deleted only the active one's."""
    active, passive = start_with_revocation(federation)
    (get_state_directory(federation, passive) / "withdrawn_keys/c.value").write_bytes(b"")
    (get_state_directory(federation, active) / "withdrawn_keys/c.value").unlink()
    federation.wait_until_healthy("b")
    federation.control_nodes("kill", active)
    result = federation.run_command("snapshot", "list", "--timeout=30", organization="b")
    check_condition(result.exit_code == 0, "a takeover, since `doctor` passed", result)


def case_missing_file_with_current_mirror(federation: Federation) -> None:
    """The active coordinator loses its file, and the passive one restarts with an intact copy."""
    active, passive = start_with_revocation(federation)
    (get_state_directory(federation, active) / "withdrawn_keys/c.value").unlink()
    federation.control_nodes("restart", passive)
    wait_for_pair(federation)
    path = get_state_directory(federation, passive) / "withdrawn_keys/c.value"
    check_condition(path.exists(), "the intact copy to remain", "its removal")


def case_corrupt_former_member_file(federation: Federation) -> None:
    """The standby is down while a former recipient's CA is retired and the file is corrupted."""
    with open_deployment(federation) as deployment:
        start_with_standby_machine(deployment, "abce")
        federation.write_file("total.sql", "SELECT sum(amount) FROM t")
        federation.write_parquet("t.parquet", "SELECT 7 AS amount FROM range(10)")
        check_success(deployment.run_command("b", "snapshot", "add", "t", "t.parquet"), "`snapshot add`")
        check_success(deployment.run_command("b", "approve", "total.sql", "--recipient=e"), "`approve`")
        check_success(deployment.run_command("e", "run", "total.sql", "--recipient=e"), "`run`")
        accept_policy(deployment, "abc", format_policy("abc"))
        deployment.wait_until_healthy("a")
        text = (
            federation.directory / "e/members/e.toml"
        ).read_text() + f"\nrevoked_certificates = ['{'0' * 64}']\n"
        for directory in ("a", "b", "c", "a/standby_machine"):
            federation.write_file(f"{directory}/members/e.toml", text)
        check_condition(restart_and_activate_coordinator(deployment), "`doctor` to pass (setup)", "")
        paths = list(federation.directory.glob("a/**/former_member_keys/e.value"))
        check_condition(len(paths) == 2, "two copies (setup)", paths)
        keys_path = next(path for path in paths if path.parts[-3] == "coordinator")
        earlier_content = keys_path.read_bytes()
        deployment.kill_nodes("a/standby")
        voter_path = keys_path.parents[2] / "worker1/voter/version1.value"
        is_excluded = wait_until(lambda: '"voter":1' in voter_path.read_text(), 60)
        check_condition(is_excluded, "the exclusion of the standby (setup)", voter_path.read_text())
        certificate = tomllib.loads(text)["organizations"]["e"]["ca_certificate"]
        for directory in "abc":
            federation.write_file(
                f"{directory}/members/e.toml", text + f'retired_ca_certificates = ["""{certificate}"""]\n'
            )
        deployment.restart_nodes("a/coordinator", "b/coordinator", "c/coordinator")
        check_condition(
            wait_until(lambda: keys_path.read_bytes() != earlier_content, 40),
            "the stored retirement (setup)",
            "",
        )
        deployment.restart_nodes("e/coordinator")
        result = deployment.run_command("e", "status", "--timeout=5")
        check_condition(result.exit_code != 0, "the coordinator to refuse the retired CA (setup)", result)
        keys_path.write_bytes(keys_path.read_bytes()[:-1])
        deployment.start_nodes("a/standby")
        deployment.wait_until_healthy("a")
        take_over(deployment)
        deployment.restart_nodes("e/coordinator")
        result = deployment.run_command("e", "status", "--timeout=8")
        check_condition(
            result.exit_code != 0, "the standby to refuse the retired CA, since `doctor` passed", result
        )


def case_undone_revocation(federation: Federation) -> None:
    """As docs/log.md says, a file that is deleted at both stopped coordinators is not restored."""
    pair = start_with_revocation(federation)
    federation.control_nodes("kill", *pair)
    path = federation.state_directory / "federation.toml"
    path.write_text(re.sub(r"(?m)^revoked_certificates = .*\n", "", path.read_text()))
    keys_paths = [get_state_directory(federation, node) / "withdrawn_keys/c.value" for node in pair]
    for keys_path in keys_paths:
        keys_path.unlink()
    federation.control_nodes("restart", "a", "b", "c")
    federation.wait_until_healthy("b")
    restored_paths = [keys_path for keys_path in keys_paths if keys_path.exists()]
    check_condition(not restored_paths, "no file of withdrawn keys", restored_paths)
