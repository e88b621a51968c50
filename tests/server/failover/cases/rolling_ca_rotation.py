"""A CA rotation whose files are in place at all voters before the first of them restarts."""

import re
import time

from deployment_support import open_deployment
from support import Federation, check_success

POLICY = """schema = "schema.sql"
computing_parties = ["a", "b", "c"]
recipients = ["a"]
[organizations.a]
[organizations.b]
[organizations.c]
[tables.t]
owners = ["b"]
"""


def case_takeover_during_ca_rotation(federation: Federation) -> None:
    """The passive coordinator takes over when the active one restarts with the new CA."""
    with open_deployment(federation) as deployment:
        deployment.standby_organizations.add("a")
        federation.write_file("policy/schema.sql", "CREATE TABLE t (x BIGINT NOT NULL);")
        deployment.create_organizations(federation.write_file("policy/federation.toml", POLICY), "abc")
        deployment.start_nodes(*deployment.list_nodes("abc"))
        deployment.wait_until_healthy("a")
        active_name = re.findall(r"(\w+) is active", deployment.run_command("a", "doctor").output)[0]
        deployment.replace_authority("a")
        deployment.send_member_file("a", "bc")
        deployment.restart_nodes(*deployment.list_nodes("bc"), f"a/{active_name}")
        time.sleep(10)  # the takeover, and the voter's next check of the withdrawn keys
        check_success(deployment.run_command("a", "snapshot", "list", "--timeout=15"), "`snapshot list`")
