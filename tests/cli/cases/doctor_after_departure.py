"""`doctor` at a successor that lacks an earlier version of the departed party's public table."""

from feedback_support import wait_for_event
from standby_party import (
    RATES_SCHEMA,
    RATES_TABLES,
    STANDBY_KEYS,
    WEIGHTED_SQL,
    check_answer,
    start_federation,
)
from support import Federation, check_success, wait_until

RATES_SQL = "SELECT range AS id, {} AS rate FROM range(5000)"


def case_missing_copies(federation: Federation) -> None:
    """A snapshot that no batch can read and nobody can drop does not fail `doctor`."""
    start_federation(federation, RATES_SCHEMA, RATES_TABLES, "abcd", STANDBY_KEYS)
    wait_for_event(federation, "d/coordinator", "standby_party_ready")
    for owner in "bc":
        federation.load_table(owner, "t", "SELECT 1 AS id, 7 AS amount")
    federation.control_nodes("kill", "d/worker1", "b/worker1", "c/worker1")
    for rate in (1, 2):
        federation.load_table("a", "rates", RATES_SQL.format(rate))
    federation.control_nodes("kill", "a/worker1")
    federation.control_nodes("restart", "d/worker1", "b/worker1", "c/worker1")
    federation.control_nodes("kill", "a")
    wait_for_event(federation, "d/coordinator", "party_replaced")

    # The party a leaves, and b publishes the table.
    path = federation.directory / "federation.toml"
    text = path.read_text().replace(STANDBY_KEYS, "").replace('["a", "b", "c"]', '["d", "b", "c"]')
    path.write_text(text.replace("[organizations.a]\n", "").replace('publisher = "a"', 'publisher = "b"'))
    for name in "bcd":
        check_success(federation.run_command("policy", "accept", path, organization=name), "`policy accept`")
    for name in "bc":
        federation.wait_until_healthy(name)
    federation.load_table("b", "rates", RATES_SQL.format(3))
    federation.approve_query(federation.write_file("weighted.sql", WEIGHTED_SQL), "bc")
    check_answer(federation, "weighted.sql", "21", 90)
    wait_until(lambda: not federation.run_command("doctor", organization="d").exit_code, 20)
    result = federation.run_command("doctor", organization="d")
    check_success(result, "`doctor`")
