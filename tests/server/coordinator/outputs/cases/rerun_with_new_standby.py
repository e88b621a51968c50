"""A late rerun that every owner has approved under the running policy survives a replacement."""

from rerun_receipts import FETCH_ARGUMENTS, OWNERS, commit_without_recipient, submit_overflowing_batch
from support import Federation, check_condition, check_rows, check_success, wait_until

STANDBY_KEYS = 'standby_party = "d"\nreplacement_timeout_seconds = 10\n'


def fetch_late_rerun(federation: Federation, *, loses_party: bool) -> None:
    query_file = submit_overflowing_batch(federation)
    commit_without_recipient(federation)
    path = federation.state_directory / "federation.toml"
    path.write_text(STANDBY_KEYS + path.read_text())
    federation.control_nodes("restart", *"abcd")
    federation.approve_query(query_file, OWNERS)
    # While the standby party has no worker either, it does not replace c.
    federation.control_nodes("pause", "d/worker1", "c/worker1")
    federation.control_nodes("restart", "e")
    log_path = federation.state_directory / "a/coordinator.log"
    has_started = wait_until(lambda: "batch_started batch=rerun-of" in log_path.read_text(), 60)
    check_condition(has_started, "the start of the rerun", "a timeout")
    if loses_party:
        federation.control_nodes("kill", "c")
        federation.control_nodes("resume", "d/worker1")
        is_replaced = wait_until(lambda: "event=party_replaced" in log_path.read_text(), 120)
        check_condition(is_replaced, "the replacement of c", "a timeout")
        federation.control_nodes("restart", "c")
    else:
        federation.control_nodes("resume", "c/worker1", "d/worker1")
    check_rows(federation.run_command(*FETCH_ARGUMENTS, organization="e"), [["40001"]])
    check_success(federation.run_command("status", "night"), "`status`")


def case_rerun_without_replacement(federation: Federation) -> None:
    """No party is lost."""
    fetch_late_rerun(federation, loses_party=False)


def case_rerun_during_replacement(federation: Federation) -> None:
    """The standby party, which only the new policy names, replaces c during the rerun."""
    fetch_late_rerun(federation, loses_party=True)
