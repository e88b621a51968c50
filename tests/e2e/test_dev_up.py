"""`tercet dev up`, with the analyst's commands and the commands that inject faults."""

import json
import os
import signal

import pytest

from harness import is_running, wait_until


def fetch_csv(tercet, batch_id):
    return tercet.run("fetch", batch_id, "--wait", "--format=csv").stdout


def test_submit_status_fetch_and_run(tercet, running_federation):
    totals, customers = running_federation.totals_query, running_federation.customers_query
    tercet.run("submit", "--batch-id=night", totals)
    status = json.loads(tercet.run("status", "night", "--wait", "--format=json").stdout)
    assert [query["state"] for query in status["queries"]] == ["released"]
    assert fetch_csv(tercet, "night") == running_federation.compute_expected_csv(totals)

    tercet.run("submit", "--batch-id=night", totals)
    tercet.run("submit", "--batch-id=night", customers, expected_exit_code=1)
    tercet.run("fetch", "night", "--as=north", expected_exit_code=1)
    assert tercet.run("run", customers, "--format=csv").stdout == running_federation.compute_expected_csv(
        customers
    )


def test_query_runs_only_after_every_owner_approves(tercet, running_federation):
    query = running_federation.write_query("largest", "SELECT max(amount) AS largest FROM sales")
    tercet.run("approve", "--as=north", query)
    assert "south" in tercet.run("run", query, expected_exit_code=1).stderr
    tercet.run("approve", "--as=south", query)
    assert tercet.run("run", query, "--format=csv").stdout == running_federation.compute_expected_csv(query)


@pytest.mark.parametrize(
    ("fault", "repair"),
    [
        ("kill south", "restart south"),
        ("pause north/worker1 north/worker2", "resume north"),
        ("partition south", "heal"),
        ("partition north office,south --one-way", "heal"),
        ("wipe north/worker1", "status"),
        ("wipe office/coordinator", "status"),
    ],
)
def test_batch_finishes_after_a_fault(tercet, running_federation, fault, repair):
    query = running_federation.customers_query
    tercet.run("submit", "--batch-id=night", query)
    tercet.run("dev", *fault.split())
    tercet.run("dev", *repair.split())
    assert fetch_csv(tercet, "night") == running_federation.compute_expected_csv(query)


def test_status_shows_faults(tercet, running_federation):
    tercet.run("dev", "kill", "north/worker2")
    tercet.run("dev", "pause", "south/coordinator")
    tercet.run("dev", "partition", "north", "office", "--one-way")
    os.kill(tercet.get_nodes()["office/worker1"]["process_id"], signal.SIGKILL)
    wait_until(lambda: tercet.get_nodes()["office/worker1"]["restarts"] == 1)

    states = {name: node["state"] for name, node in tercet.get_nodes().items() if node["state"] != "running"}
    assert states == {"north/worker2": "killed", "south/coordinator": "paused"}
    status_lines = tercet.run("dev", "status").stdout.splitlines()
    assert [line for line in status_lines if line.startswith("blocked")] == ["blocked: north -> office"]
    assert "'east'" in tercet.run("dev", "kill", "east", expected_exit_code=1).stderr
    assert "'east'" in tercet.run("dev", "partition", "east", expected_exit_code=1).stderr


def test_down_ends_all_nodes_and_up_resumes_their_state(tercet, running_federation):
    up_arguments = ["dev", "up", f"--federation={running_federation.federation_file}"]
    answer = tercet.run("run", "--batch-id=night", "--format=csv", running_federation.totals_query).stdout
    assert "already running" in tercet.run(*up_arguments, expected_exit_code=1).stderr
    process_ids = [node["process_id"] for node in tercet.get_nodes().values()]

    tercet.run("dev", "down")
    assert not any(map(is_running, process_ids))
    assert "no federation is running" in tercet.run("dev", "status", expected_exit_code=1).stderr

    tercet.run(*up_arguments)
    assert fetch_csv(tercet, "night") == answer
    assert tercet.run("run", "--format=csv", running_federation.totals_query).stdout == answer
