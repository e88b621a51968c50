"""The replacement of a computing party, together with votes, lost disks, restarts and public tables."""

import re
import shutil
from collections.abc import Sequence

from feedback_support import wait_for_event
from operations import SCHEMA, SUM_SQL, deploy, format_owners, get_state_directory
from support import CommandResult, Federation, check_condition, check_rows, check_success, wait_until

STANDBY_KEYS = 'standby_party = "d"\nreplacement_timeout_seconds = 10\n'
RATES_SCHEMA = """CREATE TABLE t (id BIGINT NOT NULL, amount INTEGER);
                  CREATE TABLE rates (id BIGINT NOT NULL, rate BIGINT NOT NULL);"""
RATES_TABLES = """[tables.t]
owners = ["b", "c"]
keys = [["id"]]
[tables.rates]
public = true
publisher = "a"
unique = [["id"]]
"""
WEIGHTED_SQL = """SELECT sum(largest * rate)
                  FROM (SELECT id, max(amount) AS largest FROM t GROUP BY id) JOIN rates USING (id)"""


def start_federation(
    federation: Federation, schema: str, tables: str, organizations: Sequence[str], header: str
) -> None:
    """Starts the nodes with b as the recipient, which therefore outlasts the loss of a or c."""
    path = federation.directory / federation.write_policy(schema, tables, organizations)
    path.write_text(header + path.read_text().replace('recipients = ["a"]', 'recipients = ["b"]'))
    options = [f"--federation={path}", "--workers=1", "--threads=1", "--memory-mib=512"]
    check_success(federation.run_command("dev", "up", *options), "`dev up`")


def start_with_standby_party(federation: Federation, organizations: str = "abcd", owner: str = "b") -> None:
    start_federation(federation, SCHEMA, format_owners(owner), organizations, STANDBY_KEYS)
    federation.load_table(owner, "t", "SELECT 7 AS amount")
    federation.approve_query(federation.write_file("sum.sql", SUM_SQL), [owner])
    wait_for_event(federation, "d/coordinator", "standby_party_ready")


def check_answer(
    federation: Federation, query_file: str, expected: str, timeout_seconds: int, *options: str
) -> None:
    arguments = ["run", query_file, "--format=csv", f"--timeout={timeout_seconds}", *options]
    result = federation.run_command(*arguments, organization="b", timeout_seconds=timeout_seconds + 10)
    check_rows(result, [[expected]])


def install_successor_policy(federation: Federation) -> None:
    """Edits the nodes' federation file: it lists d instead of c, and has no standby_party."""
    path = federation.state_directory / "federation.toml"
    policy = re.sub(r"(?m)^(standby_party|replacement_timeout_seconds) = .*\n", "", path.read_text())
    policy = re.sub(r"(?m)^computing_parties = .*", 'computing_parties = ["a", "b", "d"]', policy)
    path.write_text(re.sub(r"(?s)\[organizations\.c\].*?(?=\[organizations\.d\])", "", policy))


def case_named_by_vote_and_one_lost_disk(federation: Federation) -> None:
    """A coordinator with an empty disk learns of the standby party from a follower of the lost sequencer."""
    start_federation(federation, SCHEMA, format_owners("b"), "abcd", "")
    federation.load_table("b", "t", "SELECT 7 AS amount")
    policy_file = federation.write_file(
        "federation.toml", STANDBY_KEYS + (federation.directory / "federation.toml").read_text()
    )
    for name in "abcd":
        check_success(federation.run_command("policy", "accept", policy_file, organization=name), "the vote")
    wait_for_event(federation, "d/coordinator", "standby_party_ready")
    federation.approve_query(federation.write_file("sum.sql", SUM_SQL), ["b"])
    for name in "abcd":
        federation.wait_until_healthy(name)
    federation.control_nodes("kill", "a", "c/coordinator")
    shutil.rmtree(get_state_directory(federation, "c/coordinator"))
    federation.control_nodes("restart", "c/coordinator")
    check_answer(federation, "sum.sql", "7", 120)


def check_empty_disks_follow_joined_successor(federation: Federation, lost_party: str) -> None:
    """The nodes of b keep a federation file without d, which joins by a vote and replaces `lost_party`."""
    with deploy(federation, ["b"]) as deployment:
        deployment.load_amount("b", 7)
        deployment.run_init("d")
        check_success(deployment.run_command("a", "policy", "show", "-o", "new"), "`policy show`")
        path = federation.directory / "new/federation.toml"
        policy = re.sub(r"(?m)^recipients = .*", "recipients = ['b']", path.read_text())
        path.write_text(
            STANDBY_KEYS + policy + "\n" + (federation.directory / "d/members/d.toml").read_text()
        )
        deployment.run_init("d", "--policy", path)
        deployment.start_nodes(*deployment.list_nodes("d"))
        for name in "abc":
            check_success(deployment.run_command(name, "policy", "accept", path), "the vote")

        def wait_for_log_event(name: str, event: str) -> None:
            log_path = federation.directory / name / "coordinator.log"
            has_event = wait_until(lambda: f"event={event}" in log_path.read_text(), 90)
            check_condition(has_event, f"{name} to log {event} within 90 s", "a timeout")

        wait_for_log_event("d", "standby_party_ready")
        for name in "abcd":
            deployment.check_health(name, 90)
        deployment.stop_nodes(*deployment.list_nodes(lost_party))
        wait_for_log_event("b", "party_replaced")
        query_file = federation.write_file("sum.sql", SUM_SQL)
        check_success(deployment.run_command("b", "approve", query_file, "--timeout=90"), "`approve`")

        deployment.stop_nodes(*deployment.list_nodes("b"))
        shutil.rmtree(federation.directory / "b/state")
        deployment.start_nodes(*deployment.list_nodes("b"))
        check_success(deployment.run_command("b", "status", "--timeout=90"), "`status` with empty disks")
        deployment.load_amount("b", 8)
        check_rows(deployment.run_command("b", "run", query_file, "--format=csv", "--timeout=90"), [["8"]])


def case_empty_disks_after_joiner_replaced_sequencer(federation: Federation) -> None:
    """Nodes with empty disks catch up, although their federation file lacks the new sequencer."""
    check_empty_disks_follow_joined_successor(federation, "a")


def case_empty_disks_after_joiner_replaced_third_party(federation: Federation) -> None:
    """Nodes with empty disks catch up, although their federation file lacks a signer of the certificates."""
    check_empty_disks_follow_joined_successor(federation, "c")


def case_old_disk_with_file_of_successor(federation: Federation) -> None:
    """An owner that missed a replacement starts with the federation file that lists the successor."""
    start_with_standby_party(federation, "abcde", owner="e")
    federation.control_nodes("kill", "e", "c")
    for name in "abd":
        wait_for_event(federation, f"{name}/coordinator", "party_replaced")
    install_successor_policy(federation)
    federation.control_nodes("restart", "a", "b", "d", "e")
    check_success(federation.run_command("status", "--timeout=90", organization="e"), "`status` at e")
    federation.approve_query("sum.sql", ["e"])
    check_answer(federation, "sum.sql", "7", 90)


def case_edited_files_replace_no_party(federation: Federation) -> None:
    """Without a logged replacement, parties whose files list a successor form no quorum, and say why."""
    start_with_standby_party(federation)
    for name in "abd":
        federation.wait_until_healthy(name)
    federation.control_nodes("kill", "a", "b", "c", "d")
    install_successor_policy(federation)
    federation.control_nodes("restart", "a", "b", "d")
    outputs: list[str] = []

    def names_cause() -> bool:
        result = federation.run_command("approve", "sum.sql", "--timeout=10", organization="b")
        check_condition(result.exit_code != 0, "no commit", result)
        outputs[:] = [result.output]
        return "computing_parties cannot change" in result.output

    check_condition(wait_until(names_cause, 60), "an error that names computing_parties", outputs)


def case_two_restarts_before_replacement(federation: Federation) -> None:
    """A lost party is replaced, also if the two other parties' coordinators restart with their disks."""
    start_with_standby_party(federation)
    federation.control_nodes("pause", "d/coordinator")  # so that both restarts precede the replacement
    federation.control_nodes("kill", "c")
    for name in "ab":
        federation.control_nodes("restart", f"{name}/coordinator")
    federation.control_nodes("resume", "d/coordinator")
    check_answer(federation, "sum.sql", "7", 30)


def case_successive_restarts_before_replacement(federation: Federation) -> None:
    """A lost party is replaced, also if the three remaining coordinators restart one after the other."""
    start_federation(federation, SCHEMA, format_owners("b"), "abcd", STANDBY_KEYS.replace("10", "20"))
    federation.load_table("b", "t", "SELECT 7 AS amount")
    federation.approve_query(federation.write_file("sum.sql", SUM_SQL), ["b"])
    wait_for_event(federation, "d/coordinator", "standby_party_ready")

    def count_reconciliations() -> int:
        return (federation.state_directory / "d/coordinator.log").read_text().count("replicas_reconciled")

    first_count = count_reconciliations()
    federation.control_nodes("kill", "c")
    for count, name in enumerate("adb"):
        federation.control_nodes("restart", f"{name}/coordinator")
        has_event = wait_until(lambda count=count: count_reconciliations() > first_count + count, 60)
        check_condition(has_event, f"the reconciliation of {name}", "a timeout")
    check_answer(federation, "sum.sql", "7", 90)


def case_party_without_workers(federation: Federation) -> None:
    """The standby party replaces a party whose workers are all lost, although its coordinator runs."""
    start_with_standby_party(federation)
    federation.control_nodes("kill", "c/worker1")
    check_answer(federation, "sum.sql", "7", 90)


def case_sequencer_without_workers(federation: Federation) -> None:
    """Likewise for the first party, but not while the standby party has no worker either."""
    start_with_standby_party(federation)
    federation.control_nodes("kill", "a/worker1", "d/worker1")
    for name in "bc":
        wait_for_event(federation, f"{name}/coordinator", "party_lost")
    log_path = federation.state_directory / "d/coordinator.log"
    is_lost = wait_until(lambda: "event=party_lost" in log_path.read_text(), 3)
    check_condition(not is_lost, "no replacement by a party without workers", log_path.read_text())
    federation.control_nodes("restart", "d/worker1")
    check_answer(federation, "sum.sql", "7", 90)
    wait_for_event(federation, "a/coordinator", "party_replaced")


def list_segments(federation: Federation, name: str) -> set[str]:
    return {
        path.name for path in get_state_directory(federation, f"{name}/worker1").glob("segments/*.parquet")
    }


def case_large_public_table_of_replaced_publisher(federation: Federation) -> None:
    """After its publisher's replacement, a query runs on the copies of a large public table."""
    start_federation(federation, RATES_SCHEMA, RATES_TABLES, "abcd", STANDBY_KEYS)
    federation.load_table("a", "rates", "SELECT range AS id, 2 AS rate FROM range(5000)")
    for owner in "bc":
        federation.load_table(owner, "t", "SELECT range AS id, 1 AS amount FROM range(300)")
    federation.approve_query(federation.write_file("weighted.sql", WEIGHTED_SQL), ["b", "c"])
    has_copies = wait_until(
        lambda: all(list_segments(federation, "a") <= list_segments(federation, name) for name in "bcd"), 90
    )
    check_condition(has_copies, "copies of rates at the owners and the standby party", "a timeout")
    wait_for_event(federation, "d/coordinator", "standby_party_ready")
    federation.control_nodes("kill", "a")
    wait_for_event(federation, "b/coordinator", "party_replaced")
    check_answer(federation, "weighted.sql", "600", 90)


def case_dated_public_table_of_replaced_publisher(federation: Federation) -> None:
    """The successor supplies an earlier date of a large public table, also after the loss of its own copy."""
    start_federation(federation, RATES_SCHEMA, RATES_TABLES, "abcd", STANDBY_KEYS)
    federation.load_table(
        "a", "rates", "SELECT range AS id, 1 AS rate FROM range(5000)", "--as-of=2026-01-01"
    )
    for owner in "bc":
        select = "SELECT range AS id, 1 AS amount FROM range(300)"
        federation.load_table(owner, "t", select, "--as-of=2026-01-01")
    federation.approve_query(federation.write_file("weighted.sql", WEIGHTED_SQL), ["b", "c"])
    first_segments = list_segments(federation, "a")
    federation.load_table(
        "a", "rates", "SELECT range AS id, 2 AS rate FROM range(5000)", "--as-of=2026-01-02"
    )
    later_segments = list_segments(federation, "a") - first_segments
    has_copies = wait_until(
        lambda: (
            list_segments(federation, "a") <= list_segments(federation, "d")
            and all(later_segments <= list_segments(federation, name) for name in "bc")
        ),
        60,
    )
    check_condition(has_copies, "copies of both dates at the standby party", "a timeout")
    wait_for_event(federation, "d/coordinator", "standby_party_ready")
    federation.control_nodes("kill", "a")
    wait_for_event(federation, "b/coordinator", "party_replaced")
    check_answer(federation, "weighted.sql", "300", 90, "--as-of=2026-01-01")
    for owner in "bc":
        federation.load_table(owner, "t", select, "--as-of=2026-01-02")
    federation.approve_query("weighted.sql", ["b", "c"])
    federation.control_nodes("wipe", "d/worker1")
    check_answer(federation, "weighted.sql", "600", 90, "--as-of=2026-01-02")
    check_answer(federation, "weighted.sql", "600", 90)


def check_purge_after_replacement(federation: Federation, replaced_party: str) -> None:
    """The recipient e returns from a backup that precedes both, and at first reaches only that party."""
    path = federation.directory / federation.write_policy(SCHEMA, format_owners("b"), "abcde")
    path.write_text(STANDBY_KEYS + path.read_text().replace('recipients = ["a"]', 'recipients = ["e"]'))
    options = [f"--federation={path}", "--workers=1", "--threads=1", "--memory-mib=512"]
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    federation.load_table("b", "t", "SELECT 7 AS amount")
    federation.approve_query(federation.write_file("sum.sql", SUM_SQL), ["b"])
    check_rows(federation.run_query("sum.sql", "--batch-id=night", "--as=e"), [["7"]])
    wait_for_event(federation, "d/coordinator", "standby_party_ready")
    directory, backup = get_state_directory(federation, "e/coordinator"), federation.directory / "backup"
    federation.control_nodes("kill", "e/coordinator")
    shutil.copytree(directory, backup)
    others = ",".join(sorted(set("abcd") - {replaced_party}))
    federation.control_nodes("partition", replaced_party, others)

    def fetch_answer(timeout_seconds: int) -> CommandResult:
        options = ["--format=csv", f"--timeout={timeout_seconds}"]
        return federation.run_command("fetch", "night", *options, organization="e")

    federation.control_nodes("restart", "e/coordinator")
    check_rows(fetch_answer(90), [["7"]])
    wait_for_event(federation, "e/coordinator", "party_replaced")
    check_success(federation.run_command("purge", "night", "--timeout=90", organization="e"), "`purge`")
    federation.control_nodes("kill", "e/coordinator")
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)
    federation.control_nodes("partition", "e", others)
    federation.control_nodes("restart", "e/coordinator")
    result = fetch_answer(12)
    check_condition(result.exit_code, "no purged answer", result)
    federation.control_nodes("heal")
    result = fetch_answer(90)
    check_condition("purged" in result.output, "a purged batch", result)


def case_purged_answer_beside_replaced_party(federation: Federation) -> None:
    """A replaced party alone cannot confirm that an answer is not purged."""
    check_purge_after_replacement(federation, "c")


def case_purged_answer_beside_replaced_sequencer(federation: Federation) -> None:
    """Nor does a coordinator count as caught up by the log of a replaced sequencer."""
    check_purge_after_replacement(federation, "a")


def case_replaced_party_is_last_index_builder(federation: Federation) -> None:
    """Another organization that may see the keys builds the index that the replaced party has built."""
    tables = '[tables.t]\nowners = ["b", "e"]\nkeys = [["id"]]\nvisible_to.id = ["c", "e"]\n'
    start_federation(federation, RATES_SCHEMA.split(";")[0], tables, "abcde", STANDBY_KEYS)
    for owner in "be":
        federation.load_table(owner, "t", "SELECT range AS id, 1 AS amount FROM range(300)")
    sql = "SELECT sum(largest) FROM (SELECT id, max(amount) AS largest FROM t GROUP BY id)"
    federation.approve_query(federation.write_file("largest.sql", sql), ["b", "e"])
    wait_for_event(federation, "d/coordinator", "standby_party_ready")
    federation.control_nodes("kill", "c")
    wait_for_event(federation, "b/coordinator", "party_replaced")
    check_answer(federation, "largest.sql", "300", 90)


def case_restored_parties_with_file_of_successor(federation: Federation) -> None:
    """A party or the successor whose disk precedes the replacement rejoins under the successor's file."""
    start_with_standby_party(federation)
    nodes = ["a/coordinator", "d/coordinator"]
    for name in "ad":
        federation.wait_until_healthy(name)
    federation.control_nodes("pause", *nodes)
    for node in nodes:
        shutil.copytree(get_state_directory(federation, node), federation.directory / "backup" / node)
    federation.control_nodes("resume", *nodes)
    for name in "abcd":
        federation.wait_until_healthy(name)
    federation.control_nodes("kill", "c")
    for name in "abd":
        wait_for_event(federation, f"{name}/coordinator", "party_replaced")
    install_successor_policy(federation)
    federation.control_nodes("restart", "a", "b", "d")
    for node in nodes:
        for name in "abd":
            federation.wait_until_healthy(name)
        federation.control_nodes("kill", node)
        shutil.rmtree(get_state_directory(federation, node))
        shutil.copytree(federation.directory / "backup" / node, get_state_directory(federation, node))
        federation.control_nodes("restart", node)
        federation.approve_query("sum.sql", ["b"])
        check_answer(federation, "sum.sql", "7", 90)
