"""Computing parties whose coordinators start with empty disks after a replacement."""

import shutil

from feedback_support import wait_for_event
from operations import SCHEMA, SUM_SQL, deploy, format_owners, get_state_directory
from standby_party import STANDBY_KEYS, check_answer, start_federation
from support import Federation, check_condition, check_rows, check_success, wait_until


def case_empty_disk_with_new_authority(federation: Federation) -> None:
    """A party catches up with a new CA and an empty disk, although stored certificates have the old CA."""
    with deploy(federation, ["b", "d"]) as deployment:
        for name in "abcd":
            deployment.check_health(name)
        deployment.stop_nodes(*deployment.list_nodes())
        for name in "abcd":
            path = federation.directory / name / "federation.toml"
            path.write_text(STANDBY_KEYS + path.read_text())
        deployment.start_nodes(*deployment.list_nodes())

        def wait_for_log_event(name: str, event: str) -> None:
            log_path = federation.directory / name / "coordinator.log"
            has_event = wait_until(lambda: f"event={event}" in log_path.read_text(), 90)
            check_condition(has_event, f"{name} to log {event} within 90 s", "a timeout")

        for owner in "bd":
            deployment.load_amount(owner, 7)
        wait_for_log_event("d", "standby_party_ready")
        deployment.stop_nodes(*deployment.list_nodes("c"))
        for name in "abd":
            wait_for_log_event(name, "party_replaced")
        deployment.stop_nodes(*deployment.list_nodes("a", "b", "d"))
        shutil.rmtree(federation.directory / "a/state/coordinator")
        for pattern in ("*.crt", "*.key"):
            for path in (federation.directory / "a").glob(pattern):
                path.unlink()
        deployment.run_init("a")
        deployment.distribute_member_file("a")
        deployment.start_nodes(*deployment.list_nodes("a", "b", "d"))
        check_success(deployment.run_command("a", "status", "--timeout=90"), "`status` with an empty disk")
        check_rows(deployment.run_sum("bd"), [["14"]])


def empty_two_parties(federation: Federation) -> None:
    """A vote names d, which replaces c. The coordinators of a and b then stop, and lose their disks."""
    start_federation(federation, SCHEMA, format_owners("b"), "abcd", "")
    path = federation.directory / "federation.toml"
    path.write_text(STANDBY_KEYS + path.read_text())
    for name in "abcd":
        check_success(federation.run_command("policy", "accept", path, organization=name), "the vote")
    wait_for_event(federation, "d/coordinator", "standby_party_ready")
    federation.load_table("b", "t", "SELECT 7 AS amount")
    federation.control_nodes("kill", "c")
    wait_for_event(federation, "b/coordinator", "party_replaced")
    federation.approve_query(federation.write_file("sum.sql", SUM_SQL), ["b"])
    check_answer(federation, "sum.sql", "7", 90)
    federation.control_nodes("kill", "a/coordinator", "b/coordinator")
    for name in "ab":
        shutil.rmtree(get_state_directory(federation, f"{name}/coordinator"))


def case_two_empty_parties_after_voted_standby(federation: Federation) -> None:
    """Two empty parties learn of the replacement from the successor, which only a vote has named."""
    empty_two_parties(federation)
    federation.control_nodes("restart", "a/coordinator", "b/coordinator")
    check_answer(federation, "sum.sql", "7", 90)


def case_two_empty_parties_and_replaced_party(federation: Federation) -> None:
    """Two empty parties start no epoch on the replaced party's log, which lacks later entries."""
    empty_two_parties(federation)
    federation.control_nodes("kill", "d/coordinator")
    log_path = federation.state_directory / "a/coordinator.log"
    offset = len(log_path.read_text())
    federation.control_nodes("restart", "c", "b/coordinator", "a/coordinator")

    def read_new_lines() -> str:
        return log_path.read_text()[offset:]

    is_waiting = wait_until(lambda: 'waiting_for="the coordinator of d' in read_new_lines(), 60)
    check_condition(
        is_waiting and "event=log_epoch" not in read_new_lines(), "no epoch without d", read_new_lines()
    )
    federation.control_nodes("restart", "d/coordinator")
    check_answer(federation, "sum.sql", "7", 90)
