"""A node that answers at a worker's address counts only if it is that worker."""

import tomllib

from operations import SCHEMA, format_owners
from support import Federation, check_condition, wait_until


def case_two_workers_with_one_address(federation: Federation) -> None:
    """If the advertised_address of worker2 reaches worker1, a delivery fails and `doctor` names that."""
    federation.start_nodes(SCHEMA, format_owners("b"), worker_count=2)
    federation.wait_until_healthy("b")
    config = tomllib.loads((federation.state_directory / "b/worker1.toml").read_text())
    port = config["listen_address"].rpartition(":")[2]
    path = federation.state_directory / "b/worker2.toml"
    original_text = path.read_text()
    path.write_text(f'advertised_address = "localhost:{port}"\n{original_text}')
    federation.control_nodes("restart", "b/worker2")
    cause = "of worker2 reaches worker1"
    is_reported = wait_until(lambda: cause in federation.run_command("doctor", organization="b").stdout, 60)
    check_condition(is_reported, "`doctor` to name the conflict", "a timeout")
    result = federation.add_snapshot("b", "t", federation.write_file("t.csv", "amount\n7\n"), "--timeout=10")
    check_condition(result.exit_code != 0, "no delivery with one replica", result)
    path.write_text(original_text)
    federation.control_nodes("restart", "b/worker2")
    federation.load_table("b", "t", "SELECT 7 AS amount")
    federation.wait_until_healthy("b")
