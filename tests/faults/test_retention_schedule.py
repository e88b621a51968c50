"""Feedback, purges, answer tables and encryption, while standby coordinators take over with old disks."""

import json
from dataclasses import replace

import pytest

from history import EXIT_REFUSED, EXIT_UNAVAILABLE, read_history
from retention_checker import RetentionChecker
from retention_faults import generate_retention_schedule
from retention_schedule import run_retention_schedule


@pytest.fixture(scope="module")
def events(executable, tmp_path_factory):
    return read_history(run_retention_schedule(executable, tmp_path_factory.mktemp("retention") / "run", 1))


def find_kinds(events, original, **changes):
    """The kinds of violation after `changes` to the event `original`."""
    changed_events = [replace(event, **changes) if event is original else event for event in events]
    return {violation.kind for violation in RetentionChecker(changed_events).find_violations()}


def find_last(events, operation, organization="office", exit_code=0):
    key = (operation, organization, exit_code)
    return [event for event in events if (event.operation, event.organization, event.exit_code) == key][-1]


def test_history_keeps_the_promises(events):
    checker = RetentionChecker(events)
    assert checker.find_violations() == []
    assert len(checker.select_events("repair")) == len(generate_retention_schedule(1))


def test_checker_finds_wrong_and_lost_outputs(events):
    answer, part = find_last(events, "fetch"), find_last(events, "fetch", "west")
    assert "wrong_answer" in find_kinds(events, answer, output=answer.output + "0")
    assert find_kinds(events, part, output=part.output + "0") == {"wrong_answer"}
    assert "wrong_answer" in find_kinds(events, part, organization="north")
    for event in (answer, part):
        assert find_kinds(events, event, exit_code=EXIT_REFUSED) == {"lost_answer"}
        assert find_kinds(events, event, exit_code=EXIT_UNAVAILABLE) == {"stall"}


def test_checker_finds_wrong_purges(events):
    for organization in ("office", "west"):
        refusal = find_last(events, "fetch", organization, EXIT_REFUSED)
        assert "purged_answer" in find_kinds(events, refusal, exit_code=0)
    purge = find_last(events, "purge")
    request = {"batch_id": "night-0", "includes_feedback": False}
    assert "was purged without --include-feedback" in str(
        RetentionChecker([*events, replace(purge, request=request)]).find_violations()
    )


def test_checker_finds_wrong_answer_tables(events):
    read = find_last(events, "read table")
    rows = read.parse_output()
    checker = RetentionChecker(events)
    purged_id = find_last(events, "purge").request["batch_id"]
    purged_row = [checker.submissions[purged_id].request["business_date"], purged_id, "EU", "1"]
    # night-1 repeats the date of night-0, which is never purged.
    replaced_row = [checker.submissions["night-0"].request["business_date"], "night-0", "EU", "1"]
    for wrong_rows in (
        [],
        [*rows, purged_row],
        [row for row in rows if row[0] != replaced_row[0]] + [replaced_row],
    ):
        assert find_kinds(events, read, output=json.dumps(wrong_rows)) == {"wrong_table"}
    for wrong_rows in (rows[1:], [*rows, rows[-1]], [[*rows[0][:3], "0"], *rows[1:]]):
        assert find_kinds(events, read, output=json.dumps(wrong_rows)) == {"wrong_answer"}
    assert "failed_query" in find_kinds(events, read, exit_code=EXIT_REFUSED, output="")


def test_checker_finds_lost_ledgers_and_plaintext(events):
    audit = [event for event in events if (event.operation, event.organization) == ("audit", "north")][-1]
    rows = [row for row in audit.parse_output()["egress"] if row["batch_id"] != "night-0"]
    assert find_kinds(events, audit, output=json.dumps({"egress": rows})) == {"lost_ledger"}
    scan = find_last(events, "scan")
    assert find_kinds(events, scan, request=scan.request | {"plaintext_paths": ["file"]}) == {"plaintext"}


def test_seed_determines_the_schedule():
    assert generate_retention_schedule(7) == generate_retention_schedule(7) != generate_retention_schedule(8)
