"""A recipient that has left follows the replacement of a computing party."""

import json
import re

from former_recipients import FETCH_ARGUMENTS, adopt_policy, run_batch_for_absent_recipient, wipe_coordinator
from operations import PARTIES, SCHEMA, Deployment, deploy, format_owners
from support import Federation, check_condition, check_rows, check_success, wait_until


def wait_for_log_event(deployment: Deployment, name: str, event: str) -> None:
    log_path = deployment.directory / name / "coordinator.log"
    has_event = wait_until(lambda: f"event={event}" in log_path.read_text(), 120)
    check_condition(has_event, f"{name} to log {event}", "a timeout")


def write_policy_with_member(deployment: Deployment, name: str, keys: str = "") -> str:
    """Returns the running policy with the further top-level `keys`, and with the organization `name`."""
    directory = f"with_{name}"
    check_success(deployment.run_command("b", "policy", "show", "-o", directory), "`policy show`")
    path = deployment.directory / directory / "federation.toml"
    member_text = (deployment.directory / name / f"members/{name}.toml").read_text()
    policy = re.sub(r"(?m)^recipients = .*", "recipients = ['b']", path.read_text())
    path.write_text(f"{keys}{policy}\n{member_text}")
    return str(path)


def replace_sequencer_with_joiner(deployment: Deployment) -> None:
    """e joins as the standby party, and replaces a."""
    deployment.run_init("e")
    policy_file = write_policy_with_member(
        deployment, "e", 'standby_party = "e"\nreplacement_timeout_seconds = 10\n'
    )
    deployment.run_init("e", "--policy", policy_file)
    deployment.start_nodes(*deployment.list_nodes("e"))
    adopt_policy(deployment, policy_file, *PARTIES)
    wait_for_log_event(deployment, "e", "standby_party_ready")
    deployment.check_health("e", 180)
    deployment.stop_nodes(*deployment.list_nodes("a"))
    for name in "bce":
        wait_for_log_event(deployment, name, "party_replaced")


def case_answer_after_joiner_replaced_sequencer(federation: Federation) -> None:
    """A former recipient gets its answer, although its last policy lacks the new sequencer. It can rejoin."""
    with deploy(federation, ["b", "d"]) as deployment:
        run_batch_for_absent_recipient(deployment)
        adopt_policy(deployment, federation.write_policy(SCHEMA, format_owners("b"), PARTIES), *PARTIES)
        replace_sequencer_with_joiner(deployment)
        deployment.load_amount("b", 10)

        def check_answer() -> None:
            check_rows(deployment.run_command("d", *FETCH_ARGUMENTS, "--timeout=90"), [["3"]])
            result = check_success(deployment.run_command("d", "status", "--format", "json"), "`status`")
            batch_ids = [batch["batch_id"] for batch in json.loads(result.stdout)]
            check_condition(batch_ids == ["last"], ["last"], batch_ids)

        deployment.start_nodes(*deployment.list_nodes("d"))
        check_answer()
        deployment.stop_nodes("d/coordinator")
        deployment.start_nodes("d/coordinator")
        check_answer()
        check_success(deployment.run_command("d", "audit"), "`audit`")
        wipe_coordinator(deployment, "d")
        check_answer()

        deployment.start_nodes(*deployment.list_nodes("a"))
        deployment.stop_nodes(*deployment.list_nodes("d"))
        policy_file = write_policy_with_member(deployment, "d")
        deployment.run_init("d", "--policy", policy_file)
        deployment.start_nodes(*deployment.list_nodes("d"))
        adopt_policy(deployment, policy_file, *"abce")
        deployment.check_health("d", 180)
        check_answer()
