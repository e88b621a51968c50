"""The policy's standing rule for an owner that is late or down."""

import json
import subprocess
from datetime import UTC, datetime, timedelta

import pytest

from bank_federation import BANKS, compute_total_csv, run_bank_federation
from harness import wait_until

# With this `outage_seconds`, probes that time out on a loaded machine only delay a run.
RULE = "[late_owners]\ndeadline_seconds = {}\nmin_owners = 2\noutage_seconds = 3600\n"
OUTAGE_RULE = "[late_owners]\ndeadline_seconds = 3600\nmin_owners = 2\noutage_seconds = 1\n"
CONSENTS = ["--allow-stale", "--allow-omission"]
DAY1, DAY2, DAY3 = "2020-03-01", "2020-03-02", "2020-03-03"
PUNCTUAL_OWNERS = ["office", "north", "south"]


@pytest.fixture
def banks(tercet):
    with run_bank_federation(tercet, RULE.format(3600)) as federation:
        federation.deliver_tables(DAY1)
        yield federation


def run_night(banks, business_date, batch_id, deadline="10m"):
    options = [f"--as-of={business_date}", f"--batch-id={batch_id}", f"--deadline={deadline}"]
    return banks.tercet.run("run", "total.sql", *options, "--format=csv")


def get_refusal(banks, business_date, *options, deadline="0"):
    arguments = ["run", "total.sql", f"--as-of={business_date}", f"--deadline={deadline}", *options]
    return banks.tercet.run(*arguments, expected_exit_code=1).stderr


def compute_expected_csv(business_date, **other_dates):
    """A bank whose date is None is omitted."""
    dates = dict.fromkeys(BANKS, business_date) | other_dates
    return compute_total_csv(business_date, {bank: date for bank, date in dates.items() if date})


def test_late_bank_is_read_stale_and_then_omitted(tercet, banks):
    banks.approve_query(*CONSENTS)
    assert run_night(banks, DAY1, "first").stdout == compute_expected_csv(DAY1)

    # The office's rates change, although the snapshot of west does not.
    banks.deliver_tables(DAY2, [*PUNCTUAL_OWNERS, "east"])
    result = run_night(banks, DAY2, "second")
    assert result.stdout == compute_expected_csv(DAY2, west=DAY1)
    assert f"stale inputs: loans of west (delivered for {DAY1})" in result.stderr
    assert banks.get_status("second")["queries"][0]["stale_owners"] == ["west"]
    banks.deliver_tables(DAY2, ["north", "south", "east"])
    (banks.directory / "rates.csv").write_text("rate\n77\n")
    tercet.run("snapshot", "add", "rates", "rates.csv", "--as=office", f"--as-of={DAY2}")
    assert "not approved by west for a second answer" in get_refusal(banks, DAY2, deadline="10m")

    banks.deliver_tables(DAY3, [*PUNCTUAL_OWNERS, "east"])
    assert "they omit west" in run_night(banks, DAY3, "third").stderr
    tercet.run("fetch", "third", "-o", "answers")
    answer_directory = banks.directory / "answers"
    assert (answer_directory / "total.partial.csv").read_text() == compute_expected_csv(DAY3, west=None)
    query = json.loads((answer_directory / "third.provenance.json").read_text())["queries"][0]
    assert (query["absent_owners"], query["stale_owners"]) == (["west"], [])
    assert "predate" not in run_night(banks, DAY3, "third").stderr

    banks.deliver_tables(DAY3, ["west"])
    repetition = run_night(banks, DAY3, "third")
    assert repetition.stdout == compute_expected_csv(DAY3, west=None) and "predate" in repetition.stderr
    assert run_night(banks, DAY3, "complete").stdout == compute_expected_csv(DAY3)


@pytest.mark.parametrize("target", ["west", "west/worker1"])
def test_unavailable_bank_is_omitted_beside_a_stale_one(tercet, target):
    with run_bank_federation(tercet, OUTAGE_RULE) as banks:
        banks.deliver_tables(DAY1)
        # Only a bank that allows its omission is probed, so no running bank can count as down.
        banks.approve_query("--allow-stale")
        run_night(banks, DAY1, "first")
        banks.approve_query(*CONSENTS, owners=["west"])
        banks.deliver_tables(DAY2, [*PUNCTUAL_OWNERS, "west"])
        tercet.run("dev", "kill", target)
        if target != "west":
            wait_until(
                lambda: "no heartbeats" in tercet.run("doctor", "--as=west", expected_exit_code=None).stdout
            )
        assert "west (its nodes are unavailable)" in get_refusal(banks, DAY2)  # for less than outage_seconds
        assert run_night(banks, DAY2, "second").stdout == compute_expected_csv(DAY2, east=DAY1, west=None)
        # The failed probes of one batch do not count for the next.
        assert "west (its nodes are unavailable)" in get_refusal(banks, DAY2)


def test_omitted_bank_is_no_index_builder(tercet):
    with run_bank_federation(tercet, 'tables.loans.visible_to.amount = ["west"]\n' + OUTAGE_RULE) as banks:
        (banks.directory / "total.sql").write_text(
            "SELECT max(row_count) AS total FROM (SELECT count(*) AS row_count FROM loans GROUP BY amount)"
        )
        banks.deliver_tables(DAY1)
        banks.approve_query()
        run_night(banks, DAY1, "first")
        banks.approve_query("--allow-omission", owners=["west"])
        tercet.run("dev", "kill", "west")
        assert run_night(banks, DAY1, "second").stdout == "total\n1\n"
        egress = json.loads(tercet.run("audit", "--as=east", "--format=json").stdout)["egress"]
        assert {
            (row["batch_id"], row["recipient"]) for row in egress if row["egress_class"] == "annotated_column"
        } == {("first", "west")}


def test_rule_needs_the_late_banks_own_consent_and_enough_owners(tercet, banks):
    banks.approve_query(*CONSENTS, "--allow-absent=west", owners=["east", "north", "south"])
    banks.approve_query(owners=["west"])
    banks.deliver_tables(DAY2, [*PUNCTUAL_OWNERS, "east"])
    assert "are missing: loans of west" in get_refusal(banks, DAY2)

    report = tercet.run("approve", "total.sql", "--as=west", "--allow-omission").stdout
    assert "Their difference is the contribution of west" in report
    tercet.run("revoke", "total.sql", "--as=west")
    assert "are missing: loans of west" in get_refusal(banks, DAY2)
    banks.approve_query("--allow-omission", owners=["west"])
    assert run_night(banks, DAY2, "second").stdout == compute_expected_csv(DAY2, west=None)

    # The choice of an earlier snapshot does not make its owner late.
    snapshots = json.loads(tercet.run("snapshot", "list", "--format=json").stdout)
    version = min(entry["version"] for entry in snapshots if entry["owner"] == "east")
    assert "are missing: loans of east" in get_refusal(banks, DAY2, f"--snapshot={version}")

    banks.deliver_tables(DAY3, ["office", "north"])
    assert "needs 2 owners of loans on time, not 1" in get_refusal(banks, DAY3)


def test_late_recipient_is_not_omitted(banks):
    banks.approve_query("--allow-omission", "--recipient=north")
    banks.deliver_tables(DAY2, ["office", "east", "south", "west"])
    assert "does not omit the recipient north" in get_refusal(banks, DAY2, "--as=north", "--recipient=north")


def test_run_waits_for_the_deadline(tercet):
    deadline = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=20)
    day_end = deadline.replace(hour=0, minute=0, second=0) - timedelta(days=1)
    business_date, later_date = (str((day_end + timedelta(days=days)).date()) for days in (-1, 1))
    with run_bank_federation(tercet, RULE.format(int((deadline - day_end).total_seconds()))) as banks:
        banks.deliver_tables(business_date, [*PUNCTUAL_OWNERS, "east"])
        banks.approve_query(*CONSENTS)
        assert run_night(banks, business_date, "first").stdout == compute_expected_csv(
            business_date, west=None
        )
        assert banks.get_status("first")["unix_time"] >= deadline.timestamp()

        # A delivery before the deadline gives the complete answer.
        banks.deliver_tables(later_date, [*PUNCTUAL_OWNERS, "east"])
        arguments = ["run", "total.sql", f"--as-of={later_date}", "--deadline=10m", "--format=csv"]
        with tercet.start(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            notice = next(line for line in process.stderr if "waiting for loans of west" in line)
            banks.deliver_tables(later_date, ["west"])
            assert process.communicate()[0] == compute_expected_csv(later_date)
        assert f"applies from {deadline + timedelta(days=2):%Y-%m-%d %H:%M:%S} UTC" in notice


def test_policy_vote_adds_the_rule(tercet):
    with run_bank_federation(tercet) as banks:
        banks.deliver_tables(DAY1, [*PUNCTUAL_OWNERS, "east"])
        banks.approve_query()
        refusal = tercet.run("approve", "total.sql", "--as=west", *CONSENTS, expected_exit_code=1).stderr
        assert "need a [late_owners] section" in refusal
        tercet.run("policy", "show", "-o", "new")
        path = banks.directory / "new" / "federation.toml"
        policy = path.read_text() + "\n"
        for rule, message in [
            (RULE.format(0), "late_owners.deadline_seconds"),
            (RULE.format(10**18), "expected at most"),
            (RULE.format(1).replace("min_owners = 2", "min_owners = 4"), "would never apply"),
            (RULE.format(1).replace("min_owners = 2", ""), "min_owners"),
        ]:
            path.write_text(policy + rule)
            assert message in tercet.run("policy", "accept", path, expected_exit_code=1).stderr
        path.write_text(policy + RULE.format(3600))
        for organization in ["office", *BANKS]:
            tercet.run("policy", "accept", path, f"--as={organization}")
        banks.approve_query(*CONSENTS, owners=["west"])
        assert run_night(banks, DAY1, "first").stdout == compute_expected_csv(DAY1, west=None)
