"""A corrupt file of withdrawn keys: `doctor` and the repair from the other coordinator."""

import hashlib
import re
import ssl

import standby_disks
from operations import get_state_directory
from standby_disks import read_log, wait_for_exclusion, wait_for_pair
from support import Federation, check_condition, check_success, wait_until


def wait_for_event(federation: Federation, node: str, event: str, offset: int) -> None:
    has_event = wait_until(lambda: f"event={event}" in read_log(federation, node)[offset:], 60)
    check_condition(has_event, f"{node} to log {event}", read_log(federation, node)[-600:])


def start_with_revocation(federation: Federation) -> tuple[str, str]:
    """All nodes run a federation file in which c revokes an unused certificate."""
    standby_disks.start_pairs(federation)
    wait_for_pair(federation)
    path = federation.state_directory / "federation.toml"
    header = "[organizations.c]"
    check_condition(header in path.read_text(), header, path.read_text())
    path.write_text(path.read_text().replace(header, f"{header}\nrevoked_certificates = ['{'0' * 64}']"))
    federation.control_nodes("restart", "a", "b", "c")
    federation.wait_until_healthy("b")
    return wait_for_pair(federation)


def check_takeover_after_doctor(federation: Federation, *, corrupts_file: bool) -> None:
    active, passive = start_with_revocation(federation)
    path = get_state_directory(federation, passive) / "withdrawn_keys/c.value"
    content = path.read_bytes()
    if corrupts_file:
        path.write_bytes(content[:-1])
    # A failed `doctor` is acceptable if it starts the repair.
    federation.wait_until_healthy("b")
    report = check_success(federation.run_command("doctor", organization="b"), "`doctor`")
    standby_line = re.findall("(?m)^standby.*", report.stdout)
    federation.control_nodes("kill", active)
    result = federation.run_command("snapshot", "list", "--timeout=40", organization="b")
    check_condition(result.exit_code == 0, f"a takeover, since `doctor` printed {standby_line}", result)


def case_takeover_with_corrupt_passive_file(federation: Federation) -> None:
    """If `doctor` passes, the passive coordinator can take over."""
    check_takeover_after_doctor(federation, corrupts_file=True)


def case_takeover_with_intact_passive_file(federation: Federation) -> None:
    """The control run."""
    check_takeover_after_doctor(federation, corrupts_file=False)


def case_doctor_reports_two_corrupt_files(federation: Federation) -> None:
    """`doctor` fails if both copies have the same damage, and its remedy works."""
    active, passive = start_with_revocation(federation)
    paths = [get_state_directory(federation, node) / "withdrawn_keys/c.value" for node in (active, passive)]
    for path in paths:
        path.write_bytes(b"")
    result = federation.run_command("doctor", organization="b")
    is_reported = result.exit_code != 0 and "both copies of withdrawn_keys/c.value" in result.output
    check_condition(is_reported, "the damaged file's name", result)
    for path in paths:
        path.unlink()
    federation.control_nodes("restart", active)
    federation.wait_until_healthy("b")
    check_condition(all(path.exists() for path in paths), "both files to be stored again", paths)


def check_revocation_after_repair(federation: Federation, *, corrupts_file: bool) -> None:
    """The passive coordinator has b's first revocation, and is down during the second."""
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
    active_path.write_text(text.replace(header, f"{header}\nrevoked_certificates = {revoked}"))
    config_path = federation.state_directory / f"{active}.toml"
    setting = f"federation_file = '{active_path}'"
    config_path.write_text(re.sub(r"(?m)^federation_file.*$", setting, config_path.read_text()))
    federation.control_nodes("kill", passive)
    wait_for_exclusion(federation, passive)
    offset = len(read_log(federation, active))
    federation.control_nodes("restart", active)
    wait_for_event(federation, active, "node_started", offset)
    result = federation.run_command("snapshot", "list", "--timeout=5", organization="b")
    check_condition(result.exit_code != 0, "the refusal of the revoked key", result)
    keys_path = get_state_directory(federation, active) / "withdrawn_keys/b.value"
    if corrupts_file:
        keys_path.write_bytes(keys_path.read_bytes()[:-1])
    offset = len(read_log(federation, active))
    federation.control_nodes("restart", passive)
    wait_for_event(federation, active, "mirror_current", offset)
    offset = len(read_log(federation, passive))
    federation.control_nodes("kill", active)
    wait_for_event(federation, passive, "node_started", offset)
    result = federation.run_command("snapshot", "list", "--timeout=8", organization="b")
    check_condition(result.exit_code != 0, "no service for the revoked key after the takeover", result)


def case_repair_from_earlier_copy(federation: Federation) -> None:
    """The repair of a corrupt file from the passive coordinator's earlier copy drops no revocation."""
    check_revocation_after_repair(federation, corrupts_file=True)


def case_catch_up_from_intact_file(federation: Federation) -> None:
    """The control run."""
    check_revocation_after_repair(federation, corrupts_file=False)
