"""A federation whose banks b, c and d get a feedback report. It has no cases."""

import json
from collections.abc import Sequence
from pathlib import Path

from support import CommandResult, Federation, check_condition, check_success, wait_until

SCHEMA = "CREATE TABLE loans (bank VARCHAR NOT NULL, borrower BIGINT NOT NULL, amount BIGINT NOT NULL);"
FEEDBACK_SQL = """
SELECT bank AS feedback_recipient, borrower, total
FROM (SELECT DISTINCT bank, borrower FROM loans)
JOIN (SELECT borrower, sum(debt) AS total
      FROM (SELECT bank, borrower, sum(amount) AS debt FROM loans GROUP BY ALL)
      GROUP BY borrower HAVING count(*) FILTER (debt <> 0) >= 3) USING (borrower)
"""
TOTAL_SQL = "SELECT sum(amount) AS total FROM loans"
BORROWER_COUNT = 20
TOTAL_ROWS = [["630"]]
PARTIES = "abc"
BANKS = "bcd"
STANDBY_KEYS = 'standby_party = "e"\nreplacement_timeout_seconds = 10\n'


def write_policy(
    federation: Federation,
    organizations: str = "abcd",
    keys: str = "",
    parties: str = PARTIES,
    owners: str = BANKS,
    recipient: str = "a",
) -> str:
    """`keys` are further top-level keys of the federation file."""
    values = ", ".join(f'{owner} = "{owner}"' for owner in owners)
    federation.write_file("schema.sql", SCHEMA)
    return federation.write_file(
        "federation.toml",
        f'schema = "schema.sql"\ncomputing_parties = {json.dumps(list(parties))}\n'
        f"recipients = {json.dumps([recipient, *owners])}\n{keys}\n"
        + "".join(f"[organizations.{name}]\n" for name in organizations)
        + f"[tables.loans]\nowners = {json.dumps(list(owners))}\nkeys = [['borrower']]\n"
        + f'owner_column = {{ name = "bank", values = {{ {values} }} }}\n',
    )


def start_nodes(federation: Federation, *options: str, worker_count: int = 1) -> None:
    arguments = ["--federation=federation.toml", "--threads=1", "--memory-mib=512", *options]
    check_success(federation.run_command("dev", "up", f"--workers={worker_count}", *arguments), "`dev up`")


def load_loans(federation: Federation, owners: str = BANKS, *options: str) -> None:
    for owner in owners:
        select = (
            f"SELECT '{owner}' AS bank, range AS borrower, range + 1 AS amount FROM range({BORROWER_COUNT})"
        )
        federation.load_table(owner, "loans", select, *options)


def approve_report(federation: Federation, name: str, sql: str, owners: str = BANKS) -> str:
    query_file = federation.write_file(f"{name}.sql", sql)
    federation.approve_query(query_file, owners)
    return query_file


def start_register(federation: Federation, *options: str, worker_count: int = 1) -> None:
    """Starts the nodes of federation.toml, or of the default policy. The banks approve feedback.sql."""
    if not (federation.directory / "federation.toml").exists():
        write_policy(federation)
    start_nodes(federation, *options, worker_count=worker_count)
    load_loans(federation)
    approve_report(federation, "feedback", FEEDBACK_SQL)


def release_feedback(federation: Federation, *batch_ids: str) -> None:
    for batch_id in batch_ids:
        check_success(federation.run_command("run", "feedback.sql", f"--batch-id={batch_id}"), "`run`")


def fetch_part(federation: Federation, batch_id: str, owner: str, timeout_seconds: int = 90) -> CommandResult:
    options = ["--wait", "--format=csv", f"--timeout={timeout_seconds}"]
    return federation.run_command("fetch", batch_id, "feedback", *options, organization=owner)


def check_part(federation: Federation, batch_id: str, owner: str = "d") -> None:
    rows = check_success(fetch_part(federation, batch_id, owner), f"`fetch` at {owner}").parse_rows()
    expected_rows = [[owner, str(borrower), str(3 * (borrower + 1))] for borrower in range(BORROWER_COUNT)]
    check_condition(sorted(rows) == sorted(expected_rows), expected_rows, rows)


def list_share_files(federation: Federation, party: str, owner: str = "*") -> list[Path]:
    return sorted(federation.state_directory.glob(f"{party}/state/worker*/feedback/*/{owner}.value"))


def flip_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def wait_for_doctor(federation: Federation, organizations: Sequence[str] = PARTIES) -> None:
    for organization in organizations:
        federation.wait_until_healthy(organization)


def wait_for_event(federation: Federation, node: str, event: str) -> None:
    log_path = federation.state_directory / f"{node}.log"
    has_event = wait_until(lambda: f"event={event}" in log_path.read_text(), 120)
    check_condition(has_event, f"{node} to log {event}", "a timeout")
