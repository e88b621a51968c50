"""The standby party joins the federation by the vote that names it."""

import shutil

from deployment_support import Deployment, open_deployment
from support import ALLOW_ROWS, Federation, check_condition, check_rows, check_success, wait_until

STANDBY_KEYS = 'standby_party = "d"\nreplacement_timeout_seconds = 10\n'


def start_and_prepare_vote(deployment: Deployment, members: str) -> None:
    """Starts `members`, and writes new/federation.toml, in which d joins as the standby party."""
    federation = deployment.federation
    federation.write_file("schema.sql", "CREATE TABLE t (amount INTEGER);")
    federation.write_file("total.sql", "SELECT sum(amount) FROM t")
    federation.write_parquet("t.parquet", "SELECT 7 AS amount FROM range(10)")
    policy = (
        'schema = "schema.sql"\ncomputing_parties = ["a", "b", "c"]\nrecipients = ["b"]\n'
        + "".join(f"[organizations.{name}]\n" for name in members)
        + f'[tables.t]\nowners = ["b"]\n{ALLOW_ROWS}'
    )
    deployment.create_organizations(federation.write_file("federation.toml", policy), members)
    deployment.start_nodes(*deployment.list_nodes(members))
    check_success(deployment.run_command("b", "snapshot", "add", "t", "t.parquet"), "`snapshot add`")
    check_success(deployment.run_command("b", "policy", "show", "-o", "new"), "`policy show`")
    path = federation.directory / "new/federation.toml"
    path.write_text(STANDBY_KEYS + path.read_text() + "\n[organizations.d]\n")
    deployment.run_init("d")
    (path.parent / "members").mkdir(exist_ok=True)
    shutil.copy(federation.directory / "d/members/d.toml", path.parent / "members")


def check_two_empty_parties(
    federation: Federation,
    members: str,
    has_new_authority: bool = False,
    starts_empty_third_party: bool = False,
) -> None:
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
        deployment.kill_nodes(*deployment.list_nodes("c"))
        is_replaced = wait_until(lambda: "party_replaced" in deployment.read_log("b/coordinator"), 90)
        check_condition(is_replaced, "the replacement of c", "a timeout")
        check_success(deployment.run_command("b", "approve", "total.sql"), "`approve`")
        options = ["--format=csv", "--timeout=40"]
        check_rows(deployment.run_command("b", "run", "total.sql", "--batch-id=first", *options), [["70"]])
        remaining_members = members.replace("c", "") + "d"
        deployment.kill_nodes(*deployment.list_nodes(remaining_members))
        for name in "ab":
            shutil.rmtree(deployment.get_state_directory(f"{name}/coordinator"))
        if has_new_authority:
            deployment.replace_authority("a")
            deployment.send_member_file("a", remaining_members)
        deployment.start_nodes(*deployment.list_nodes(remaining_members))
        if starts_empty_third_party:
            shutil.rmtree(deployment.get_state_directory("c/coordinator"))
            deployment.start_nodes(*deployment.list_nodes("c"))
            check_success(deployment.run_command("b", "approve", "total.sql", "--timeout=40"), "`approve`")
            result = deployment.run_command("b", "status", "first")
            successor_result = deployment.run_command("d", "status", "first", "--timeout=3")
            check_condition(
                result.exit_code == 0, "the batch after a commit", f"{result}; d: {successor_result}"
            )
        check_rows(deployment.run_command("b", "fetch", "first", *options), [["70"]])


def case_two_empty_parties_with_new_authority(federation: Federation) -> None:
    """They catch up from another member, although its certificate predates a party's new CA."""
    check_two_empty_parties(federation, "abce", has_new_authority=True)


def case_empty_replaced_party(federation: Federation) -> None:
    """The replaced party's empty coordinator starts no second log with two empty parties."""
    check_two_empty_parties(federation, "abce", starts_empty_third_party=True)


def case_empty_replaced_party_without_other_member(federation: Federation) -> None:
    """Likewise if only the successor, which their files do not list, has the log."""
    check_two_empty_parties(federation, "abc", starts_empty_third_party=True)
