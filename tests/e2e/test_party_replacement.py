"""The replacement of a computing party, as docs/failover.md describes it."""

import json
import shutil

import pytest

from harness import TIMEOUT_SECONDS, run_dev_federation, wait_until

RETRIES = f"--timeout={TIMEOUT_SECONDS}"
STANDBY_KEYS = 'standby_party = "reserve"\nreplacement_timeout_seconds = 10\n'


@pytest.fixture
def standby_federation(tercet, federation):
    path = federation.federation_file
    # The queries need the office neither as an owner nor as an index builder.
    policy = path.read_text().replace('visible_to.customer = ["office"]\n', "")
    path.write_text(f"{STANDBY_KEYS}{policy}[organizations.reserve]\n")
    with run_dev_federation(tercet, federation):
        for owner in ("north", "south"):
            queries = [federation.totals_query, federation.customers_query]
            report = tercet.run("approve", f"--as={owner}", "--recipient=north", *queries).stdout
            assert "or reserve instead of one" in " ".join(report.split())
        yield federation


def submit_batch(tercet, batch_id, query):
    tercet.run("submit", "--as=north", "--recipient=north", f"--batch-id={batch_id}", RETRIES, query)


def fetch_answer(tercet, batch_id, query, organization="north"):
    arguments = [f"--as={organization}", batch_id, query.stem, "--wait", "--format=csv", RETRIES]
    return tercet.run("fetch", *arguments).stdout


def test_standby_finishes_accepted_batches_and_the_lost_party_returns(tercet, standby_federation):
    query = standby_federation.customers_query
    expected = standby_federation.compute_expected_csv(query)
    submit_batch(tercet, "released", query)
    assert fetch_answer(tercet, "released", query) == expected
    # A standby party without workers does not replace the office before the submissions.
    standby_workers = ["reserve/worker1", "reserve/worker2"]
    tercet.run("dev", "pause", *standby_workers, "office/worker1", "office/worker2")
    submit_batch(tercet, "accepted", query)
    tercet.run("submit", "--batch-id=for-office", query)

    tercet.run("dev", "kill", "office")
    tercet.run("dev", "resume", *standby_workers)
    assert fetch_answer(tercet, "accepted", query) == expected
    submit_batch(tercet, "later", query)
    assert fetch_answer(tercet, "later", query) == expected
    tercet.run("audit", "--as=reserve", RETRIES)
    # The earlier answer is opened again, with the shares that the successor has repaired.
    tercet.run("dev", "wipe", "north/coordinator")
    assert fetch_answer(tercet, "released", query) == expected

    tercet.run("dev", "restart", "office")
    assert fetch_answer(tercet, "for-office", query, "office") == expected
    egress = json.loads(tercet.run("audit", "--as=south", "--format=json", RETRIES).stdout)["egress"]
    assert {
        row["recipient"] for row in egress if row["batch_id"] == "later" and row["egress_class"] == "shares"
    } == {"north", "reserve"}


def test_replaced_party_can_leave_the_federation(tercet, standby_federation):
    query = standby_federation.totals_query
    expected = standby_federation.compute_expected_csv(query)
    submit_batch(tercet, "released", query)
    assert fetch_answer(tercet, "released", query) == expected
    path = standby_federation.federation_file
    policy = path.read_text().replace(STANDBY_KEYS, "")
    path.write_text(policy)
    assert "standby_party cannot change" in tercet.run("policy", "accept", path, expected_exit_code=1).stderr

    tercet.run("dev", "kill", "office")
    path.write_text(policy.replace("[organizations.office]\n", "").replace('"office"', '"reserve"'))
    for name in ("reserve", "north", "south"):
        tercet.run("policy", "accept", f"--as={name}", RETRIES, path)
    wait_until(lambda: tercet.run("doctor", "--as=north", expected_exit_code=None).returncode == 0, 0.5)
    for owner in ("north", "south"):
        tercet.run("approve", f"--as={owner}", "--recipient=north", RETRIES, query)
    submit_batch(tercet, "later", query)
    for batch_id in ("later", "released"):
        assert fetch_answer(tercet, batch_id, query) == expected


@pytest.mark.parametrize("lost_directories", [["outputs", "answers"], ["."]], ids=["shares", "disk"])
def test_answer_that_a_survivor_lacks_waits_for_the_replaced_party(
    tercet, standby_federation, lost_directories
):
    """The first case is a survivor that has copied the log, and has yet to repair its shares."""
    query = standby_federation.totals_query
    expected = standby_federation.compute_expected_csv(query)
    directory = tercet.directory / ".tercet"
    submit_batch(tercet, "released", query)
    assert fetch_answer(tercet, "released", query) == expected
    wait_until(lambda: "event=standby_party_ready" in (directory / "reserve/coordinator.log").read_text())

    tercet.run("dev", "kill", "office", "north/coordinator")
    for name in lost_directories:
        shutil.rmtree(directory / "north/state/coordinator" / name)
    for replica_directory in directory.glob("north/state/worker*/outputs"):
        shutil.rmtree(replica_directory)
    tercet.run("dev", "restart", "north/coordinator")
    submit_batch(tercet, "later", query)
    assert fetch_answer(tercet, "later", query) == expected
    status = tercet.run("status", "--as=north", "released", RETRIES, expected_exit_code=None).stdout
    assert "the output shares of the replaced party office" in " ".join(status.split())

    tercet.run("dev", "restart", "office")
    assert fetch_answer(tercet, "released", query) == expected
    # The three current parties now have their shares.
    tercet.run("dev", "kill", "office")
    tercet.run("dev", "wipe", "north/coordinator")
    assert fetch_answer(tercet, "released", query) == expected


def test_submission_waits_for_a_successor_with_an_empty_disk(tercet, standby_federation):
    query = standby_federation.totals_query
    tercet.run("dev", "kill", "office")
    submit_batch(tercet, "first", query)
    tercet.run("dev", "wipe", "reserve/coordinator")
    submit_batch(tercet, "second", query)
    for batch_id in ("first", "second"):
        assert fetch_answer(tercet, batch_id, query) == standby_federation.compute_expected_csv(query)
