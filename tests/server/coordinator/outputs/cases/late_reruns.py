"""A rerun after an outage keeps its approvals where that is safe, and blocks no policy for good."""

import json

import recovery
from rerun_receipts import (
    FETCH_ARGUMENTS,
    ORGANIZATIONS,
    OWNERS,
    commit_without_recipient,
    submit_overflowing_batch,
)
from support import (
    ALLOW_ROWS,
    CommandResult,
    Federation,
    check_condition,
    check_rows,
    check_success,
    is_refusal,
    wait_until,
)


def read_policy(federation: Federation, organization: str) -> str:
    result = federation.run_command("policy", "show", organization=organization)
    return check_success(result, "`policy show`").stdout.splitlines()[0]


def wait_for_other_policy(federation: Federation, earlier_policy: str, *organizations: str) -> None:
    has_changed = wait_until(
        lambda: all(read_policy(federation, name) != earlier_policy for name in organizations), 300
    )
    check_condition(has_changed, "the new policy", earlier_policy)


def fetch_after_long_outage(federation: Federation, table_setting: str) -> CommandResult:
    """Adds `table_setting` to t while the recipient is down for longer than the policy waits."""
    submit_overflowing_batch(federation)
    earlier_policy = read_policy(federation, "a")
    text = (
        (federation.directory / "federation.toml")
        .read_text()
        .replace("[tables.u]", table_setting + "[tables.u]")
    )
    recovery.accept_policy(federation, federation.write_file("changed.toml", text), *ORGANIZATIONS)
    commit_without_recipient(federation)
    wait_for_other_policy(federation, earlier_policy, *recovery.ORGANIZATIONS)
    federation.control_nodes("restart", "e")
    return federation.run_command(*FETCH_ARGUMENTS, organization="e")


def case_rerun_after_row_level_release(federation: Federation) -> None:
    """`allow_row_level_release` ends the approval, but does not affect the accepted query."""
    check_rows(fetch_after_long_outage(federation, ALLOW_ROWS), [["40001"]])


def check_no_keys_were_sent(federation: Federation) -> None:
    for owner in OWNERS:
        result = federation.run_command("audit", "night", "--format=json", organization=owner)
        check_condition("computing party" in result.stdout, f"the shares of {owner}", result)
        check_condition("visible_to" not in result.stdout, f"no keys from {owner}", result)


def case_rerun_after_wider_visibility(federation: Federation) -> None:
    """The rerun has its answer, and does not reveal the keys that only the new policy permits."""
    check_rows(fetch_after_long_outage(federation, 'visible_to = { id = ["e"] }\n'), [["40001"]])
    check_no_keys_were_sent(federation)
    query_file = federation.write_query("SELECT count(DISTINCT id) FROM t")
    result = federation.run_command("submit", query_file, "--batch-id=next")
    check_condition(is_refusal(result, "not approved"), "the refusal of a new batch", result)


def fetch_after_replaced_files(federation: Federation, replacements: dict[str, str]) -> CommandResult:
    """Replaces texts in the federation file and the schema while the recipient is down."""
    submit_overflowing_batch(federation)
    commit_without_recipient(federation)
    return replace_files_and_fetch(federation, replacements)


def replace_files_and_fetch(federation: Federation, replacements: dict[str, str]) -> CommandResult:
    paths = [federation.state_directory / name for name in ("federation.toml", "schema.sql")]
    for old_text, new_text in replacements.items():
        texts = {path: path.read_text() for path in paths}
        check_condition(any(old_text in text for text in texts.values()), f"a file with {old_text}", texts)
        for path, text in texts.items():
            path.write_text(text.replace(old_text, new_text))
    federation.control_nodes("restart", *ORGANIZATIONS)
    return federation.run_command(*FETCH_ARGUMENTS, organization="e")


def case_rerun_after_replaced_files(federation: Federation) -> None:
    """An accepted query is answered, although files with wider visibility are installed before its rerun."""
    replacements = {"[tables.u]": 'visible_to = { id = ["e"] }\n[tables.u]'}
    check_rows(fetch_after_replaced_files(federation, replacements), [["40001"]])
    check_no_keys_were_sent(federation)


def count_sent_bytes(federation: Federation, egress_class: str) -> int:
    result = federation.run_command("audit", "--format=json", organization="b")
    entries = json.loads(check_success(result, "`audit`").stdout)["egress"]
    return sum(entry["byte_count"] for entry in entries if entry["egress_class"] == egress_class)


def case_rerun_after_replaced_viewer(federation: Federation) -> None:
    """A rerun under the earlier policy sends no keys to a viewer that the running policy lacks."""
    sql = "SELECT (SELECT count(DISTINCT id) FROM t), (SELECT count(DISTINCT amount) FROM t)"
    submit_overflowing_batch(federation, 'visible_to = { amount = ["a"] }\n', sql)
    commit_without_recipient(federation)
    key_bytes = count_sent_bytes(federation, "annotated_column")
    share_bytes = count_sent_bytes(federation, "shares")
    check_condition(key_bytes > 0, "keys in the first run", key_bytes)
    result = replace_files_and_fetch(federation, {"amount = [ 'a' ]": "amount = [ 'e' ]"})
    check_rows(result, [["40001", "1"]])
    check_condition(count_sent_bytes(federation, "shares") > share_bytes, "a rerun", share_bytes)
    total_bytes = count_sent_bytes(federation, "annotated_column")
    check_condition(total_bytes == key_bytes, f"only the first run's {key_bytes} bytes of keys", total_bytes)


def case_rerun_after_removed_inputs(federation: Federation) -> None:
    """So is one whose table has lost an owner, and whose snapshots the new schema does not admit."""
    replacements = {
        "owners = [ 'b', 'c', 'd' ]": "owners = [ 'b', 'c' ]",
        "id BIGINT NOT NULL, amount INTEGER": "id VARCHAR NOT NULL, amount INTEGER, note VARCHAR",
    }
    check_rows(fetch_after_replaced_files(federation, replacements), [["40001"]])


def case_rerun_after_removed_table(federation: Federation) -> None:
    """And one whose table the new policy lacks."""
    replacements = {"[tables.t]": "[tables.v]", "TABLE t ": "TABLE v "}
    check_rows(fetch_after_replaced_files(federation, replacements), [["40001"]])


def case_rerun_without_departed_owner(federation: Federation) -> None:
    """A rerun fails, and the new policy runs, if an owner that leaves has stopped after the batch."""
    submit_overflowing_batch(federation)
    earlier_policy = read_policy(federation, "a")
    text = (federation.directory / "federation.toml").read_text()
    text = text.replace("[organizations.d]\n", "").replace(', "d"]', "]")
    recovery.accept_policy(federation, federation.write_file("changed.toml", text), *"abce")
    commit_without_recipient(federation)
    federation.control_nodes("kill", "d")
    federation.control_nodes("restart", "e")
    result = federation.run_command(*FETCH_ARGUMENTS, organization="e", timeout_seconds=300)
    check_condition(is_refusal(result, "cannot run again"), "a failure with its cause", result)
    wait_for_other_policy(federation, earlier_policy, "a")


def case_receipt_after_readmission(federation: Federation) -> None:
    """A recipient that stored its answer as a former member pins no input once it is readmitted."""
    query_file = submit_overflowing_batch(federation)
    check_success(federation.run_command("cancel", "night"), "`cancel`")
    federation.load_table("b", "t", "SELECT range AS id, 1 AS amount FROM range(40000)")
    check_success(federation.run_command("policy", "show", "-o", "first"), "`policy show`")
    first_policy = read_policy(federation, "a")
    federation.control_nodes("kill", "e")
    federation.control_nodes("restart", "d/worker1")
    check_success(federation.run_command("submit", query_file, "--batch-id", "last"), "`submit`")
    check_success(federation.run_command("status", "last", "--wait"), "`status --wait`")
    text = (federation.directory / "federation.toml").read_text()
    text = text.replace("[organizations.e]\n", "").replace('["e"]', '["a"]')
    recovery.accept_policy(federation, federation.write_file("changed.toml", text), *recovery.ORGANIZATIONS)
    wait_for_other_policy(federation, first_policy, *recovery.ORGANIZATIONS)
    second_policy = read_policy(federation, "a")
    federation.control_nodes("restart", "e")
    check_rows(
        federation.run_command("fetch", "last", "--wait", "--format", "csv", organization="e"), [["40001"]]
    )
    recovery.accept_policy(federation, "first/federation.toml", *recovery.ORGANIZATIONS)
    wait_for_other_policy(federation, second_policy, *recovery.ORGANIZATIONS)
    federation.load_table("c", "t", "SELECT -2 AS id, 1 AS amount")

    def has_pruned() -> bool:
        return (
            "dropped snapshot"
            in federation.run_command("snapshot", "prune", "--keep-last", 1, organization="c").stdout
        )

    check_condition(wait_until(has_pruned, 60), "a dropped snapshot", "a pinned one")
