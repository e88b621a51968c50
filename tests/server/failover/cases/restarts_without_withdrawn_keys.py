"""A lost file of withdrawn keys differs from an undone revocation (bugs 1038 to 1040)."""

import hashlib
import os
import re
import shutil
import signal
import ssl

import standby_disks
from corrupt_withdrawn_keys import wait_for_event
from operations import get_state_directory
from standby_disks import read_log, wait_for_exclusion, wait_for_pair
from support import Federation, check_condition, check_success, wait_until


def run_with_user_key(federation: Federation, timeout_seconds: int = 5):
    return federation.run_command("snapshot", "list", f"--timeout={timeout_seconds}", organization="b")


def start_with_mirrored_revocation(federation: Federation, earlier_keys: list[str]) -> tuple[str, str]:
    """Both coordinators store the revocation of b's user key, which only the active one's member file has."""
    standby_disks.start_pairs(federation)
    wait_for_pair(federation)
    path = federation.state_directory / "federation.toml"
    header = "[organizations.b]"
    if earlier_keys:
        path.write_text(path.read_text().replace(header, f"{header}\nrevoked_certificates = {earlier_keys}"))
        federation.control_nodes("restart", "a", "b", "c")
        federation.wait_until_healthy("b")
    active, passive = wait_for_pair(federation)
    certificate = ssl.PEM_cert_to_DER_cert((federation.state_directory / "b/user.crt").read_text())
    fingerprint = hashlib.sha256(certificate).hexdigest()
    check_success(federation.run_command("policy", "show", "-o", "active_machine"), "`policy show`")
    active_path = federation.directory / "active_machine/federation.toml"
    text = re.sub(r"(?ms)^revoked_certificates = \[.*?\]\n", "", active_path.read_text())
    active_path.write_text(
        text.replace(header, f"{header}\nrevoked_certificates = {[*earlier_keys, fingerprint]}")
    )
    config_path = federation.state_directory / f"{active}.toml"
    setting = f"federation_file = '{active_path}'"
    config_path.write_text(re.sub(r"(?m)^federation_file.*$", setting, config_path.read_text()))
    federation.control_nodes("kill", passive)
    wait_for_exclusion(federation, passive)
    offset = len(read_log(federation, active))
    federation.control_nodes("restart", active)
    wait_for_event(federation, active, "node_started", offset)
    offset = len(read_log(federation, active))
    passive_offset = len(read_log(federation, passive))
    federation.control_nodes("restart", passive)
    wait_for_event(federation, passive, "voter_restarting", passive_offset)
    wait_for_event(federation, active, "mirror_current", offset)
    result = run_with_user_key(federation, 4)
    check_condition(result.exit_code != 0, "the refusal of the revoked key (setup)", result)
    events = re.findall(r"event=(mirror_current|mirror_lost)", read_log(federation, active))
    check_condition(events[-1] == "mirror_current", "a current mirror (setup)", events)
    return active, passive


def case_takeover_without_file(federation: Federation) -> None:
    """The passive coordinator loses its file, and takes over with a member file of an earlier revocation."""
    active, passive = start_with_mirrored_revocation(federation, ["0" * 64])
    paths = [get_state_directory(federation, node) / "withdrawn_keys/b.value" for node in (active, passive)]
    content = paths[0].read_bytes()
    check_condition(paths[1].read_bytes() == content, "equal copies (setup)", paths)
    paths[1].unlink()
    offset = len(read_log(federation, passive))
    federation.control_nodes("kill", active)
    wait_for_event(federation, passive, "node_started", offset)
    first_result = run_with_user_key(federation)
    offset = len(read_log(federation, passive))
    federation.control_nodes("restart", active)
    wait_for_event(federation, passive, "mirror_current", offset)
    second_result = run_with_user_key(federation)
    observed = {
        "is_served_after_takeover": first_result.exit_code == 0,
        "is_served_after_catch_up": second_result.exit_code == 0,
        "is_intact_copy_replaced": not paths[0].exists() or paths[0].read_bytes() != content,
    }
    check_condition(not any(observed.values()), "the revocation to hold", observed)


def case_new_term_without_file(federation: Federation) -> None:
    """The active process has enforced a revocation that its member file lacks, and loses the file."""
    first, second = start_with_mirrored_revocation(federation, ["0" * 64])
    offset = len(read_log(federation, second))
    federation.control_nodes("kill", first)
    wait_for_event(federation, second, "node_started", offset)
    wait_for_exclusion(federation, first)
    result = run_with_user_key(federation, 3)
    check_condition(result.exit_code != 0, "the refusal of the revoked key (setup)", result)
    paths = [get_state_directory(federation, node) / "withdrawn_keys/b.value" for node in (first, second)]
    content = paths[0].read_bytes()
    paths[1].unlink()
    offset = len(read_log(federation, second))
    process_id = federation.get_nodes()["b/worker1"]["process_id"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        wait_for_event(federation, second, "coordinator_passive", offset)
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_for_event(federation, second, "node_started", offset)
    offset = len(read_log(federation, second))
    federation.control_nodes("restart", first)
    wait_for_event(federation, second, "mirror_current", offset)
    observed = {
        "is_served": run_with_user_key(federation).exit_code == 0,
        "is_intact_copy_replaced": paths[0].read_bytes() != content,
    }
    check_condition(not any(observed.values()), "the enforced revocation to hold", observed)


def case_passive_backup_after_undone_revocation(federation: Federation) -> None:
    """The passive coordinator's disk is restored from a backup that predates the documented undo."""
    standby_disks.start_pairs(federation)
    pair = wait_for_pair(federation)
    path = federation.state_directory / "federation.toml"
    text = path.read_text()
    header = "[organizations.b]"
    certificate = ssl.PEM_cert_to_DER_cert((federation.state_directory / "b/user.crt").read_text())
    revoked = [hashlib.sha256(certificate).hexdigest()]
    path.write_text(text.replace(header, f"{header}\nrevoked_certificates = {revoked}"))
    federation.control_nodes("restart", *pair)
    paths = [get_state_directory(federation, node) / "withdrawn_keys/b.value" for node in pair]
    check_condition(wait_until(lambda: all(map(os.path.exists, paths)), 60), "two copies (setup)", paths)
    federation.control_nodes("kill", *pair)
    for node, keys_path in zip(pair, paths, strict=True):
        shutil.copytree(get_state_directory(federation, node), federation.directory / "backups" / node)
        keys_path.unlink()
    path.write_text(text)
    federation.control_nodes("restart", *pair)
    federation.wait_until_healthy("b")
    active, passive = wait_for_pair(federation)
    federation.control_nodes("kill", passive)
    standby_disks.restore_node(federation, passive, federation.directory / "backups" / passive)
    offset = len(read_log(federation, active))
    federation.control_nodes("restart", passive)
    wait_for_event(federation, active, "mirror_current", offset)
    wait_until(lambda: "event=voter_restarting" in read_log(federation, active)[offset:], 4)
    result = run_with_user_key(federation, 15)
    restored_paths = [keys_path for keys_path in paths if keys_path.exists()]
    check_condition(
        result.exit_code == 0 and not restored_paths,
        "service for the key whose revocation was undone",
        (restored_paths, result),
    )
