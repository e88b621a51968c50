"""`doctor` passes only if a takeover keeps the withdrawn keys and the addresses."""

import re
import shutil
import tomllib

from deployment_support import Deployment, open_deployment
from support import ALLOW_ROWS, Federation, check_condition, check_success, wait_until


def format_policy(members: str, max_rounds: int = 20000) -> str:
    recipients = ", ".join(f'"{name}"' for name in members)
    return (
        f'schema = "schema.sql"\ncomputing_parties = ["a", "b", "c"]\nrecipients = [{recipients}]\n'
        + "".join(f"[organizations.{name}]\n" for name in members)
        + f'[tables.t]\nowners = ["b"]\n{ALLOW_ROWS}\n[limits]\nmax_rounds = {max_rounds}\n'
    )


def start_with_standby_machine(deployment: Deployment, members: str) -> None:
    """The standby of a reads its own copies of the files, in a/standby_machine."""
    federation = deployment.federation
    federation.write_file("schema.sql", "CREATE TABLE t (amount INTEGER);")
    deployment.standby_organizations.add("a")
    deployment.create_organizations(federation.write_file("federation.toml", format_policy(members)), members)
    directory = federation.directory / "a"
    shutil.copytree(directory / "members", directory / "standby_machine/members")
    for name in ("federation.toml", "schema.sql"):
        shutil.copy(directory / name, directory / "standby_machine")
    path = directory / "standby.toml"
    setting = 'federation_file = "standby_machine/federation.toml"'
    path.write_text(re.sub(r"(?m)^federation_file.*$", setting, path.read_text()))
    deployment.start_nodes(*deployment.list_nodes(members))
    deployment.wait_until_healthy("a")


def accept_policy(deployment: Deployment, members: str, policy: str) -> None:
    path = deployment.federation.write_file("next.toml", policy)
    for name in members:
        check_success(deployment.run_command(name, "policy", "accept", path), "the vote")


def restart_and_activate_coordinator(deployment: Deployment) -> bool:
    """Returns whether `doctor` then passes."""

    def is_mirror_current() -> bool:
        output = deployment.run_command("a", "doctor").output
        return re.search(r"(?m)^standby +(ok|FAILED .*differs from)", output) is not None

    deployment.restart_nodes(*deployment.list_nodes("a"))
    check_condition(wait_until(is_mirror_current, 60), "a current mirror", "a timeout")
    if re.search(r"standby is active|FAILED +coordinator:", deployment.run_command("a", "doctor").output):
        deployment.kill_nodes("a/standby")
        check_success(deployment.run_command("a", "snapshot", "list"), "a takeover")
        deployment.start_nodes("a/standby")
        check_condition(wait_until(is_mirror_current, 60), "a current mirror", "a timeout")
    return wait_until(lambda: deployment.run_command("a", "doctor").exit_code == 0, 5)


def take_over(deployment: Deployment) -> None:
    deployment.kill_nodes("a/coordinator")
    check_success(deployment.run_command("a", "snapshot", "list", "--timeout=60"), "a takeover")


def case_former_recipient_with_outdated_standby(federation: Federation) -> None:
    """A former recipient's CA stays retired after a takeover by a standby that lacks the retirement."""
    with open_deployment(federation) as deployment:
        start_with_standby_machine(deployment, "abce")
        federation.write_file("total.sql", "SELECT sum(amount) FROM t")
        federation.write_parquet("t.parquet", "SELECT 7 AS amount FROM range(10)")
        check_success(deployment.run_command("b", "snapshot", "add", "t", "t.parquet"), "`snapshot add`")
        check_success(deployment.run_command("b", "approve", "total.sql", "--recipient=e"), "`approve`")
        check_success(deployment.run_command("e", "run", "total.sql", "--recipient=e"), "`run`")
        accept_policy(deployment, "abc", format_policy("abc"))
        deployment.wait_until_healthy("a")
        text = (federation.directory / "e/members/e.toml").read_text()
        certificate = tomllib.loads(text)["organizations"]["e"]["ca_certificate"]
        for directory in "abc":
            retirement = f'\nretired_ca_certificates = ["""{certificate}"""]\n'
            federation.write_file(f"{directory}/members/e.toml", text + retirement)
        deployment.restart_nodes("b/coordinator", "c/coordinator")
        check_condition(restart_and_activate_coordinator(deployment), "`doctor` to pass", "a failure")
        deployment.restart_nodes("e/coordinator")
        result = deployment.run_command("e", "status", "--timeout=8")
        check_condition(result.exit_code != 0, "the coordinator to refuse the retired CA", result)
        take_over(deployment)
        deployment.restart_nodes("e/coordinator")
        result = deployment.run_command("e", "status", "--timeout=8")
        check_condition(result.exit_code != 0, "the standby to refuse the retired CA", result)


def check_other_standby(federation: Federation, updates_standby: bool = False) -> None:
    with open_deployment(federation) as deployment:
        start_with_standby_machine(deployment, "abc")
        deployment.standby_organizations.add("c")
        deployment.run_init("c")
        deployment.send_member_file("c", "abc")
        if updates_standby:
            shutil.copy(
                federation.directory / "c/members/c.toml", federation.directory / "a/standby_machine/members"
            )
        deployment.restart_nodes(*deployment.list_nodes("bc"))
        restart_and_activate_coordinator(deployment)
        accept_policy(deployment, "abc", format_policy("abc", 20001))
        for directory in ("a", "a/standby_machine"):
            shutil.copy(
                federation.directory / "next.toml", federation.directory / directory / "federation.toml"
            )
        deployment.wait_until_healthy("c")
        if "coordinator is active" in deployment.run_command("c", "doctor").output:
            deployment.kill_nodes("c/coordinator")
            check_success(deployment.run_command("c", "snapshot", "list"), "a takeover")
            deployment.start_nodes("c/coordinator")
        if not restart_and_activate_coordinator(deployment):
            check_condition(not updates_standby, "`doctor` to pass", "a failure")
            return
        deployment.kill_nodes("a/coordinator")
        check_success(deployment.run_command("a", "snapshot", "list", "--timeout=30"), "a takeover")


def case_standby_address_with_voted_file(federation: Federation) -> None:
    """`doctor` fails, or a takeover works, if the passive machine lacks another party's standby_address."""
    check_other_standby(federation)


def case_standby_address_in_member_file(federation: Federation) -> None:
    """Control: the passive machine has the current member file."""
    check_other_standby(federation, updates_standby=True)
