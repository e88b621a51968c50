"""A rerun has the policy and the inputs of its original, since both wait for the recipient's receipt."""

import recovery
from support import Federation, check_condition, check_rows, check_success, is_refusal, wait_until

FETCH_ARGUMENTS = ("fetch", "night", "--wait", "--format", "csv")
ORGANIZATIONS = (*recovery.ORGANIZATIONS, "e")
OWNERS = ("b", "c", "d")


def submit_overflowing_batch(
    federation: Federation, table_setting: str = "", sql: str = "SELECT count(DISTINCT id) FROM t"
) -> str:
    """Submits `sql` for e, which waits for d/worker1. t has `table_setting`. Returns the query's file."""
    tables = recovery.format_tables(*OWNERS).replace("[tables.u]", table_setting + "[tables.u]")
    policy_file = federation.write_policy(recovery.SCHEMA, tables, ORGANIZATIONS)
    text = (federation.directory / policy_file).read_text()
    federation.write_file(policy_file, text.replace('recipients = ["a"]', 'recipients = ["e"]'))
    options = f"--federation {policy_file} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    federation.load_table("b", "t", recovery.COLLIDING_KEYS_SQL)
    for owner in ("c", "d"):
        federation.load_table(owner, "t", "SELECT -1 AS id, 1 AS amount")
    query_file = recovery.write_approved_query(federation, sql, *OWNERS)
    federation.control_nodes("kill", "d/worker1")
    check_success(federation.run_command("submit", query_file, "--batch-id", "night"), "`submit`")
    return query_file


def commit_without_recipient(federation: Federation) -> None:
    federation.control_nodes("kill", "e")
    federation.control_nodes("restart", "d/worker1")
    check_success(federation.run_command("status", "night", "--wait"), "`status --wait`")


def case_rerun_after_new_owner_with_absent_recipient(federation: Federation) -> None:
    """An overflowed query is answered, although its table gets a new owner while its recipient is down."""
    query_file = submit_overflowing_batch(federation)
    text = (federation.directory / "federation.toml").read_text().replace("owners = [", "owners = ['a', ")
    recovery.accept_policy(federation, federation.write_file("changed.toml", text), *ORGANIZATIONS)
    commit_without_recipient(federation)
    federation.control_nodes("restart", "e")
    check_rows(federation.run_command(*FETCH_ARGUMENTS, organization="e"), [["40001"]])
    result = federation.run_command("submit", query_file, "--batch-id", "next")
    check_condition(is_refusal(result, "no snapshot"), "a refusal under the new policy", result)


def case_rerun_after_prune_with_absent_recipient(federation: Federation) -> None:
    """Pruning keeps the input of a partitioned batch until its recipient has the answers."""
    submit_overflowing_batch(federation)
    commit_without_recipient(federation)
    federation.load_table("c", "t", "SELECT -2 AS id, 1 AS amount", "--keep-last", 1)
    federation.control_nodes("restart", "e")
    check_rows(federation.run_command(*FETCH_ARGUMENTS, organization="e"), [["40001"]])
    result = federation.run_command("snapshot", "prune", "--keep-last", 1, organization="c")
    check_condition("dropped snapshot" in result.stdout, "a dropped snapshot", result)


def case_receipt_ends_pin_and_policy_wait(federation: Federation) -> None:
    """Once a partitioned batch is answered without a rerun, neither pruning nor a new policy waits for it."""
    query_file = recovery.start_with_overflowing_query(federation)
    federation.load_table("b", "t", "SELECT range AS id, 1 AS amount FROM range(40000)")
    check_rows(federation.run_query(query_file), [["40001"]])
    federation.load_table("c", "t", "SELECT -2 AS id, 1 AS amount")
    result = federation.run_command("snapshot", "prune", "--keep-last", 1, organization="c")
    check_condition("dropped snapshot" in result.stdout, "a dropped snapshot", result)
    policy_file = recovery.write_changed_policy(federation, 10001)
    recovery.accept_policy(federation, policy_file, *recovery.ORGANIZATIONS)
    result = federation.run_command("policy", "show")
    check_condition("to store the answers" not in result.output, "no wait for the recipient", result)
    check_rows(federation.run_query(query_file), [["40002"]])


def case_rerun_after_ended_approval_and_long_outage(federation: Federation) -> None:
    """An overflowed query is answered, although its recipient is down until a policy ends its approval."""
    submit_overflowing_batch(federation)
    text = 'size_disclosure = "approved_queries"\n' + (federation.directory / "federation.toml").read_text()
    recovery.accept_policy(federation, federation.write_file("changed.toml", text), *ORGANIZATIONS)
    commit_without_recipient(federation)

    def runs_new_policy(organization: str) -> bool:
        result = federation.run_command("policy", "show", "--format", "json", organization=organization)
        return "approved_queries" in result.stdout

    has_changed = wait_until(lambda: all(map(runs_new_policy, recovery.ORGANIZATIONS)), 300)
    check_condition(has_changed, "the new policy", "a wait for the recipient")
    federation.control_nodes("restart", "e")
    check_rows(federation.run_command(*FETCH_ARGUMENTS, organization="e"), [["40001"]])
