"""The feedback shares at a computing party that the standby party has replaced."""

import shutil

import pytest

import test_feedback
from harness import wait_until


@pytest.fixture
def register(tercet, monkeypatch):
    standby_keys = 'standby_party = "east"\nreplacement_timeout_seconds = 10\n'
    monkeypatch.setattr(test_feedback, "POLICY", standby_keys + test_feedback.POLICY)
    yield from test_feedback.start_register(tercet, test_feedback.BANKS)


def test_replaced_party_repairs_a_survivor_and_follows_a_purge(tercet, register):
    standby_log = tercet.directory / ".tercet/east/coordinator.log"
    register.write_report()
    register.approve_report()
    register.run_report("night")
    wait_until(lambda: "event=standby_party_ready" in standby_log.read_text())
    tercet.run("dev", "kill", "south")
    for path in register.list_share_files("north"):
        path.unlink()
    wait_until(lambda: "event=party_replaced" in standby_log.read_text())

    tercet.run("dev", "restart", "south")
    register.check_part("night", "west")
    assert register.list_share_files("south")
    tercet.run("purge", "night", "--include-feedback", "--timeout=600")
    wait_until(lambda: not any(tercet.directory.glob(".tercet/south/state/worker*/feedback/*")))


def test_parts_survive_the_loss_of_the_replaced_partys_disks(tercet, register):
    standby_log = tercet.directory / ".tercet/east/coordinator.log"
    register.write_report()
    register.approve_report()
    register.run_report("night")
    wait_until(lambda: "event=standby_party_ready" in standby_log.read_text())
    tercet.run("dev", "kill", "south")
    shutil.rmtree(tercet.directory / ".tercet/south/state")
    wait_until(lambda: "event=party_replaced" in standby_log.read_text())
    register.check_part("night", "west")

    # The successor's repaired shares now stand in for those of the replaced party.
    wait_until(lambda: len(register.list_share_files("east")) >= len(register.list_share_files("office")))
    for path in register.list_share_files("north"):
        path.unlink()
    register.check_part("night", "east")
