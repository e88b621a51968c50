"""An organization's replica count, and the placement of replicas across its failure domains."""

from collections import defaultdict

import pytest

from bank_federation import BANKS, compute_total_csv, run_bank_federation
from harness import wait_until

DATE = "2020-03-01"
DOMAINS = {"worker1": "rack1", "worker2": "rack2", "worker3": "rack1", "worker4": "rack3", "worker5": "rack2"}


@pytest.fixture
def banks(tercet):
    with run_bank_federation(tercet, worker_count=len(DOMAINS)) as federation:
        yield federation


def run_doctor(banks):
    return banks.tercet.run("doctor", "--as=west", expected_exit_code=None)


def assign_domains(banks):
    for worker, domain in DOMAINS.items():
        banks.configure_node(f"west/{worker}", failure_domain=domain)
    wait_until(lambda: run_doctor(banks).returncode == 0)


def list_holders(banks):
    """The workers that have the only segment of west."""
    holders = defaultdict(list)
    for path in sorted(banks.directory.glob(".tercet/west/state/worker*/segments/*")):
        holders[path.name].append(path.parts[-3])
    return max(holders.values(), key=len)


def destroy_workers(banks, workers):
    nodes = [f"west/{worker}" for worker in workers]
    banks.tercet.run("dev", "kill", *nodes)
    banks.tercet.run("dev", "wipe", *nodes)


def check_answer(banks):
    banks.approve_query()
    answer = banks.tercet.run("run", "total.sql", "--format=csv").stdout
    assert answer == compute_total_csv(DATE, dict.fromkeys(BANKS, DATE))


def test_three_replicas_survive_the_loss_of_two_machines_twice(tercet, banks):
    banks.configure_node("west/coordinator", replica_count=3)
    assign_domains(banks)
    banks.deliver_tables(DATE)
    holders = list_holders(banks)
    assert sorted(DOMAINS[worker] for worker in holders) == ["rack1", "rack2", "rack3"]
    assert "3 of 3 verified replicas, in at least 3 of the failure domains" in run_doctor(banks).stdout

    destroy_workers(banks, holders[:2])
    check_answer(banks)
    survivors = sorted(set(DOMAINS) - set(holders[:2]))
    wait_until(lambda: list_holders(banks) == survivors)

    # Only a repaired replica remains.
    survivors.remove(holders[2])
    destroy_workers(banks, [holders[2], survivors[0]])
    check_answer(banks)
    wait_until(lambda: run_doctor(banks).stdout.count("no heartbeats") == 4)
    assert "a segment with 1 of 3 replicas" in run_doctor(banks).stdout
    delivery = ["snapshot", "add", "loans", "west.csv", "--timeout=3"]
    tercet.wait_for_outage_error("waiting for 3 running workers", *delivery, organization="west")


def test_repair_spreads_existing_replicas_so_that_they_survive_a_domain(banks):
    wait_until(lambda: run_doctor(banks).stdout.count("worker worker") == len(DOMAINS))
    banks.deliver_tables(DATE)
    holders = list_holders(banks)
    for worker in DOMAINS:
        banks.configure_node(f"west/{worker}", failure_domain="rack1" if worker in holders else "rack2")
    wait_until(lambda: 'in at least 2 of the failure domains {"rack1", "rack2"}' in run_doctor(banks).stdout)
    destroy_workers(banks, holders)
    check_answer(banks)
