"""A federation file that `tercet policy show` wrote overrides no later vote or member file."""

import re

from operations import SCHEMA, SUM_SQL, deploy, format_owners
from support import Federation, check_rows, check_success


def case_member_file_removes_copied_gateway(federation: Federation) -> None:
    """A member file's gateway_address takes precedence over the copy in the federation file."""
    with deploy(federation, ["b"]) as deployment:
        deployment.stop_nodes(*deployment.list_nodes())
        path = federation.directory / "b/federation.toml"
        section = f"""[organizations.a]
            address = "{deployment.get_address("a/coordinator")}"
            gateway_address = "{deployment.get_address("a/stopped_gateway")}"
        """
        path.write_text(path.read_text().replace("[organizations.a]", section))
        deployment.run_init("a", "--gateway=none")
        deployment.distribute_member_file("a")
        deployment.start_nodes(*deployment.list_nodes())
        deployment.check_health("b", 60)
        deployment.load_amount("b", 7)
        check_rows(deployment.run_sum(["b"]), [["7"]])


def find_active_coordinator(federation: Federation) -> str:
    federation.wait_until_healthy("b")
    output = federation.run_command("doctor", organization="b").stdout
    return "b/" + re.findall(r"(\w+) is active in term", output)[0]


def case_takeovers_with_original_and_adopted_file(federation: Federation) -> None:
    """Batches run after each takeover, although only one coordinator has the file of the adopted policy."""
    policy_file = federation.write_policy(SCHEMA, format_owners("b"), "abc")
    options = [f"--federation={policy_file}", "--standbys", "--workers=1", "--threads=1", "--memory-mib=512"]
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    federation.load_table("b", "t", "SELECT 7 AS amount")
    federation.write_policy(SCHEMA, format_owners("b") + "max_age_days = 3\n", "abc")
    for name in "abc":
        check_success(federation.run_command("policy", "accept", policy_file, organization=name), "the vote")
    query_file = federation.write_query(SUM_SQL)
    federation.approve_query(query_file, ["b"])
    check_success(federation.run_command("policy", "show", "-o", "new", organization="b"), "`policy show`")
    passive_node = "b/standby" if find_active_coordinator(federation) == "b/coordinator" else "b/coordinator"
    path = federation.state_directory / f"{passive_node}.toml"
    path.write_text(
        path.read_text().replace("../federation.toml", f"{federation.directory}/new/federation.toml")
    )
    federation.control_nodes("restart", passive_node)
    for _ in range(2):
        active_node = find_active_coordinator(federation)
        federation.control_nodes("kill", active_node)
        check_success(federation.run_command("status", "--timeout=90", organization="b"), "`status` at b")
        check_rows(federation.run_query(query_file, "--timeout=90"), [["7"]])
        federation.control_nodes("restart", active_node)
