"""Three empty parties start with their original files, while the other members run with the whole log."""

import shutil

from deployment_support import open_deployment
from joined_successor import STANDBY_KEYS, start_and_prepare_vote
from support import Federation, check_condition, check_rows, check_success, wait_until


def check_empty_parties(
    federation: Federation, is_replaced: bool, has_departed: bool, other_members: str = "e"
) -> None:
    """A vote names d. If `is_replaced`, d replaces a. If `has_departed`, a later vote removes a.

    Of `other_members`, only the last one runs when the empty parties start.
    """
    members = "abc" + other_members
    with open_deployment(federation) as deployment:
        start_and_prepare_vote(deployment, members)
        deployment.run_init("d", "--policy", "new/federation.toml")
        for name in members:
            deployment.send_member_file(name, "d")
        deployment.start_nodes(*deployment.list_nodes("d"))
        for name in members:
            check_success(deployment.run_command(name, "policy", "accept", "new/federation.toml"), "the vote")
        is_ready = wait_until(lambda: "standby_party_ready" in deployment.read_log("d/coordinator"), 60)
        check_condition(is_ready, "a ready standby party", "a timeout")
        if is_replaced:
            deployment.kill_nodes(*deployment.list_nodes("a"))
            has_event = wait_until(lambda: "party_replaced" in deployment.read_log("b/coordinator"), 90)
            check_condition(has_event, "the replacement of a", "a timeout")
        if has_departed:
            federation.write_file(
                "last.toml",
                (federation.directory / "federation.toml")
                .read_text()
                .replace(STANDBY_KEYS, "")
                .replace('["a", "b", "c"]', '["d", "b", "c"]')
                .replace("[organizations.a]", "[organizations.d]"),
            )
            for name in members.replace("a", "d"):
                check_success(deployment.run_command(name, "policy", "accept", "last.toml"), "the departure")
            deployment.wait_until_healthy("b")
        check_success(deployment.run_command("b", "approve", "total.sql"), "`approve`")
        options = ["--format=csv", "--timeout=40"]
        check_rows(deployment.run_command("b", "run", "total.sql", "--batch-id=first", *options), [["70"]])
        check_success(deployment.run_command(members[-1], "snapshot", "list"), "a current log")
        deployment.kill_nodes(*deployment.list_nodes(members[:-1]))
        for name in "abc":
            shutil.rmtree(deployment.get_state_directory(f"{name}/coordinator"))
        deployment.start_nodes(*deployment.list_nodes("a"))
        deployment.start_nodes(*deployment.list_nodes("bc"))
        approval = deployment.run_command("b", "approve", "total.sql", "--timeout=40")
        result = deployment.run_command("b", "status", "first", "--timeout=10")
        check_success(approval, "`approve`")
        check_condition(result.exit_code == 0, "the batch after a commit", result)


def case_departed_sequencer_with_stopped_members(federation: Federation) -> None:
    """The replaced sequencer has left, and starts no second log if only one of many other members runs."""
    check_empty_parties(federation, is_replaced=True, has_departed=True, other_members="efghijkl")


def case_replaced_sequencer(federation: Federation) -> None:
    """The replaced sequencer is still a member, and starts no second log."""
    check_empty_parties(federation, is_replaced=True, has_departed=False)
