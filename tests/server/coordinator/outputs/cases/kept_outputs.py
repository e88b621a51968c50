"""Only a user's explicit request deletes an answer, a feedback part or a snapshot."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

from feedback_support import (
    FEEDBACK_SQL,
    STANDBY_KEYS,
    TOTAL_ROWS,
    TOTAL_SQL,
    approve_report,
    check_part,
    load_loans,
    release_feedback,
    start_nodes,
    start_register,
    wait_for_event,
    write_policy,
)
from released_state import restore_state
from support import Federation, check_condition, check_rows, check_success, is_refusal, wait_until


def case_purge_during_partition(federation: Federation) -> None:
    """`purge ID` keeps the parts of a report that its recipient, which is cut off, still shows as running."""
    write_policy(federation, "abcde", recipient="e")
    start_nodes(federation)
    load_loans(federation)
    query_file = approve_report(federation, "feedback", FEEDBACK_SQL)
    federation.control_nodes("pause", "d/worker1")
    check_success(
        federation.run_command("submit", query_file, "--batch-id=night", organization="e"), "`submit`"
    )
    federation.control_nodes("partition", "e")
    federation.control_nodes("resume", "d/worker1")
    check_part(federation, "night")
    with ThreadPoolExecutor(1) as executor:
        purge = executor.submit(federation.run_command, "purge", "night", "--timeout=90", organization="e")
        wait_until(purge.done, 3)
        federation.control_nodes("heal")
    check_condition(is_refusal(purge.result(), "--include-feedback"), "a refusal", purge.result())
    check_part(federation, "night")


def case_keep_last_after_failures(federation: Federation) -> None:
    """`--keep-last` counts no batch without an answer, and keeps the last answer of a failing query."""
    write_policy(federation, "abc", owners="b")
    start_nodes(federation)
    load_loans(federation, "b")
    small = approve_report(federation, "small", "SELECT sum(amount)::SMALLINT FROM loans", "b")
    total = approve_report(federation, "total", TOTAL_SQL, "b")

    def check_purge(kept_count: int, expected_ids: list[str]) -> None:
        result = check_success(federation.run_command("purge", "--keep-last", kept_count), "`purge`")
        check_condition(result.stdout.split()[2::3] == expected_ids, f"the purge of {expected_ids}", result)

    for batch_id in ("first", "second"):
        check_success(federation.run_command("run", small, total, "--batch-id", batch_id), "`run`")
    select = "SELECT 'b' AS bank, range AS borrower, 10000 AS amount FROM range(20)"
    federation.load_table("b", "loans", select)
    for batch_id, query_files, expected_ids in (
        ("third", [small], ["first"]),
        ("fourth", [small, total], ["third"]),
    ):
        result = federation.run_command("run", *query_files, "--batch-id", batch_id)
        check_condition(is_refusal(result, "out of range"), "an overflow", result)
        check_purge(1, expected_ids)
    check_purge(1, [])
    check_rows(federation.run_command("fetch", "second", "small", "--format=csv"), [["210"]])
    check_purge(0, ["second", "fourth"])


def case_restored_files_without_key(federation: Federation) -> None:
    """A worker without the key exits if it finds encrypted files, also without their directory's marker."""
    start_register(federation, "--encrypt")
    release_feedback(federation, "night")
    federation.control_nodes("kill", "b/worker1")
    federation.control_nodes("wipe", "c/worker1")
    state_directory = federation.state_directory / "b/state/worker1"
    backup_directory = state_directory.rename(federation.directory / "backup")
    state_directory.mkdir(mode=0o700)
    shutil.copytree(backup_directory / "feedback", state_directory / "feedback")
    key_directory = federation.state_directory / "b/encryption"
    moved_directory = key_directory.rename(federation.directory / "encryption")
    config_path = federation.state_directory / "b/worker1.toml"
    result = federation.run_command("node", "--config", config_path, timeout_seconds=60)
    check_condition(is_refusal(result, "is encrypted with the data key"), "a refusal to start", result)
    moved_directory.rename(key_directory)
    federation.control_nodes("restart", "b/worker1")
    check_part(federation, "night")


def replace_party_with_only_copy(federation: Federation, pattern: str) -> str:
    """Replaces the party a, while b loses its files that match `pattern`. Returns the policy without a."""
    wait_for_event(federation, "e/coordinator", "standby_party_ready")
    federation.control_nodes("kill", "a", "b")
    for path in federation.state_directory.glob(f"b/state/{pattern}"):
        shutil.rmtree(path)
    federation.control_nodes("restart", "b/coordinator", "b/worker1")
    wait_for_event(federation, "e/coordinator", "party_replaced")
    return write_policy(federation, "bcdef", parties="ebc", recipient="f")


def start_with_standby_party(federation: Federation) -> None:
    write_policy(federation, "abcdef", STANDBY_KEYS, recipient="f")
    start_register(federation)


def check_vote_is_refused(federation: Federation, policy_file: str) -> None:
    def is_refused() -> bool:
        result = federation.run_command("policy", "accept", policy_file, "--timeout=5", organization="e")
        check_condition(result.exit_code, "no vote of the successor", result)
        return "may be lost if the replaced party a leaves" in result.stderr

    check_condition(wait_until(is_refused, 120), "a refusal that names the replaced party", "other errors")


def accept_policy(federation: Federation, policy_file: str) -> None:
    for name in "ebcdf":
        result = federation.run_command("policy", "accept", policy_file, "--timeout=90", organization=name)
        check_success(result, f"`policy accept` at {name}")


def start_with_waiting_answer(federation: Federation) -> str:
    """The answer of the batch `night` waits for the replaced party. Returns the policy without that party."""
    start_with_standby_party(federation)
    query_file = approve_report(federation, "total", TOTAL_SQL)
    check_rows(federation.run_query(query_file, "--batch-id=night", "--as=f"), TOTAL_ROWS)
    federation.control_nodes("kill", "f/coordinator")
    shutil.rmtree(federation.state_directory / "f/state/coordinator/answers")
    policy_file = replace_party_with_only_copy(federation, "*/outputs")
    federation.control_nodes("restart", "f/coordinator")
    check_vote_is_refused(federation, policy_file)
    return policy_file


def case_departure_with_waiting_answer(federation: Federation) -> None:
    """The replaced party can leave only once the answers that wait for it are repaired."""
    policy_file = start_with_waiting_answer(federation)
    federation.control_nodes("restart", "a")
    wait_for_event(federation, "e/coordinator", "output_repaired")
    accept_policy(federation, policy_file)
    result = federation.run_command(
        "fetch", "night", "--wait", "--format=csv", "--timeout=90", organization="f"
    )
    check_rows(result, TOTAL_ROWS)


def case_departure_after_purge(federation: Federation) -> None:
    """If the replaced party never returns, it can leave once the recipient has purged the waiting answer."""
    policy_file = start_with_waiting_answer(federation)
    check_success(federation.run_command("purge", "night", "--timeout=90", organization="f"), "`purge`")
    accept_policy(federation, policy_file)


def case_departure_with_waiting_part(federation: Federation) -> None:
    """The same holds for a feedback part."""
    start_with_standby_party(federation)
    check_success(
        federation.run_command("run", "feedback.sql", "--batch-id=night", organization="f"), "`run`"
    )
    policy_file = replace_party_with_only_copy(federation, "worker1/feedback")
    check_vote_is_refused(federation, policy_file)
    federation.control_nodes("restart", "a")
    accept_policy(federation, policy_file)
    check_part(federation, "night")


def wait_for_departure(federation: Federation, members: str) -> None:
    # A node warns of its unused proxy for d when it restarts its services under the policy without d.
    log_paths = [federation.state_directory / f"{name}/worker1.log" for name in members]
    has_left = wait_until(lambda: all("proxies.d: " in path.read_text() for path in log_paths), 120)
    check_condition(has_left, "all workers to run the new policy", "a timeout")


def case_part_of_departed_owner(federation: Federation) -> None:
    """An owner that has left fetches its part, also after a restart."""
    start_register(federation)
    release_feedback(federation, "night")
    policy_file = write_policy(federation, "abc", owners="bc")
    for name in "abc":
        result = federation.run_command("policy", "accept", policy_file, "--timeout=90", organization=name)
        check_success(result, f"`policy accept` at {name}")
    wait_for_departure(federation, "abc")
    check_part(federation, "night")
    federation.control_nodes("restart", "d/coordinator")
    check_part(federation, "night")
    result = federation.run_command(
        "fetch", "night", "feedback", "--format=csv", "--timeout=90", organization="b"
    )
    check_condition({row[0] for row in result.parse_rows()} == {"b"}, "only the rows of b", result)


def case_part_of_departed_owner_after_replacement(federation: Federation) -> None:
    """An owner that has left fetches its part after the standby party has replaced a party."""
    write_policy(federation, "abcde", STANDBY_KEYS)
    start_register(federation)
    release_feedback(federation, "night")
    policy_file = write_policy(federation, "abce", STANDBY_KEYS, owners="bc")
    for name in "abce":
        result = federation.run_command("policy", "accept", policy_file, "--timeout=90", organization=name)
        check_success(result, f"`policy accept` at {name}")
    wait_for_departure(federation, "abce")
    wait_for_event(federation, "e/coordinator", "standby_party_ready")
    federation.control_nodes("kill", "c")
    wait_for_event(federation, "e/coordinator", "party_replaced")
    check_part(federation, "night", "b")
    check_part(federation, "night")
    federation.control_nodes("wipe", "d/coordinator")
    check_part(federation, "night")


def list_segment_names(federation: Federation) -> list[str]:
    return [path.name for path in federation.state_directory.glob("b/state/worker1/segments/*")]


def record_419cb138_encrypted_segments(federation: Federation) -> None:
    write_policy(federation, "abc", owners="b")
    start_nodes(federation, "--encrypt")
    load_loans(federation, "b")


def case_names_of_encrypted_segments(federation: Federation) -> None:
    """No encrypted segment has the name ID.parquet, under which release 0.2.0 would delete it as corrupt."""
    restore_state(federation, "419cb138_encrypted_segments")
    write_policy(federation, "abc", owners="b")
    start_nodes(federation, "--encrypt")
    check_rows(federation.run_approved_sql(TOTAL_SQL, "b"), [["210"]])
    federation.load_table("b", "loans", "SELECT 'b' AS bank, 1 AS borrower, 5 AS amount")
    names = list_segment_names(federation)
    has_earlier_name = any(re.fullmatch(r"[0-9a-f]{64}\.parquet", name) for name in names)
    check_condition(len(names) >= 2 and not has_earlier_name, "segments with other names", names)
