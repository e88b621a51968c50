"""What users and monitoring see of an output that is purged, stalled, or not for their organization."""

import shutil
import tomllib
import urllib.request

from feedback_support import (
    FEEDBACK_SQL,
    TOTAL_SQL,
    approve_report,
    load_loans,
    start_nodes,
    write_policy,
)
from support import (
    EXIT_UNAVAILABLE,
    Federation,
    check_condition,
    check_rows,
    check_success,
    is_refusal,
    wait_until,
)


def start_with_total(federation: Federation, recipient: str) -> str:
    """Returns the file of a query whose answer is 210."""
    write_policy(federation, "abcd", owners="b", recipient=recipient)
    start_nodes(federation)
    load_loans(federation, "b")
    return approve_report(federation, "total", TOTAL_SQL, "b")


def case_disk_from_before_purge(federation: Federation) -> None:
    """While a party is down, a restored coordinator serves its stored answers, but none that was purged."""
    query_file = start_with_total(federation, "a")
    for batch_id in ("purged", "kept"):
        check_rows(federation.run_query(query_file, "--batch-id", batch_id), [["210"]])
    state_directory = federation.state_directory / "a/state/coordinator"
    federation.control_nodes("kill", "a/coordinator")
    backup_directory = shutil.copytree(state_directory, federation.directory / "backup")
    federation.control_nodes("restart", "a/coordinator")
    check_success(federation.run_command("purge", "purged", "--timeout=90"), "`purge`")

    def is_purged_at_b() -> bool:
        return "were purged" in federation.run_command("status", "purged", organization="b").output

    check_condition(wait_until(is_purged_at_b, 90), "b to apply the purge", "a timeout")
    federation.control_nodes("kill", "a/coordinator", "c/coordinator")
    shutil.rmtree(state_directory)
    backup_directory.rename(state_directory)
    federation.control_nodes("restart", "a/coordinator")
    check_rows(federation.run_command("fetch", "kept", "--format=csv", "--timeout=90"), [["210"]])
    result = federation.run_command("fetch", "purged", "--format=csv", "--timeout=3")
    check_condition(result.exit_code == EXIT_UNAVAILABLE and not result.stdout, "no answer", result)


def case_stall_metric_during_release(federation: Federation) -> None:
    """`tercet_stall_seconds` names the party from which the recipient cannot get a committed output."""
    query_file = start_with_total(federation, "d")
    config = tomllib.loads((federation.state_directory / "d/coordinator.toml").read_text())
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def list_stalls() -> list[str]:
        with opener.open(f"http://{config['metrics_listen_address']}/metrics", timeout=30) as response:
            lines = response.read().decode().splitlines()
        return [line for line in lines if line.startswith("tercet_stall_seconds{")]

    federation.control_nodes("kill", "b/worker1")
    check_success(
        federation.run_command("submit", query_file, "--batch-id=night", organization="d"), "`submit`"
    )
    federation.control_nodes("partition", "d", "c")
    federation.control_nodes("restart", "b/worker1")
    check_condition(federation.wait_for_batch("night", 120), "the commit of the output", "a timeout")

    def is_stall_reported() -> bool:
        return any('"c/coordinator"' in line and float(line.split()[-1]) > 5 for line in list_stalls())

    check_condition(wait_until(is_stall_reported, 120), "a stall that names c", list_stalls())
    federation.control_nodes("heal")
    check_condition(wait_until(lambda: not list_stalls(), 120), "the end of the stall", list_stalls())


def case_part_of_absent_owner(federation: Federation) -> None:
    """An absent owner's `fetch` names the cause, and moves the file of the previous night away."""
    write_policy(federation, "abcde", owners="bcde")
    start_nodes(federation)
    load_loans(federation, "bcde")
    query_file = federation.write_file("feedback.sql", FEEDBACK_SQL)
    for owner in "bcde":
        terms = [] if owner == "e" else ["--allow-absent=e"]
        check_success(federation.run_command("approve", query_file, *terms, organization=owner), "`approve`")
    check_success(federation.run_command("run", query_file, "--batch-id=first"), "`run`")
    check_success(
        federation.run_command("fetch", "first", "--wait", "-o", "parts", organization="e"), "`fetch`"
    )
    load_loans(federation, "bcd")  # the same rows, so e must consent to a run without it
    check_success(federation.run_command("approve", query_file, organization="e"), "`approve`")
    check_success(federation.run_command("run", query_file, "--batch-id=second", "--without=e"), "`run`")
    result = federation.run_command("fetch", "second", "--wait", "-o", "parts", organization="e")
    check_condition(is_refusal(result, "no part for e, which was omitted"), "the cause", result)
    paths = [
        str(path.relative_to(federation.directory)) for path in federation.directory.glob("parts/**/*.csv")
    ]
    check_condition(len(paths) == 1 and "/earlier/" in paths[0], "the file in earlier/", paths)
