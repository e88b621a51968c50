"""The checker must be able to fail: each test plants one violation in the history of a real, correct run."""

import json
from copy import deepcopy
from dataclasses import replace

import pytest

from checker import Checker
from faults import Fault
from history import Event, read_history
from schedule import run_schedule
from workload import ORGANIZATIONS, get_marker

SEED = 1


@pytest.fixture(scope="module")
def correct_events(executable, tmp_path_factory):
    directory = tmp_path_factory.mktemp("checker") / "run"
    events = read_history(run_schedule(executable, directory, SEED, [[Fault("restart", "north/worker1", 1)]]))
    assert Checker(events).find_violations() == []
    return events


@pytest.fixture
def events(correct_events):
    return deepcopy(correct_events)


def find_violation_kinds(events):
    return {violation.kind for violation in Checker(events).find_violations()}


def find_last_event(events, operation, organization="office", **request):
    return next(
        event
        for event in reversed(events)
        if (event.operation, event.organization) == (operation, organization)
        and request.items() <= event.request.items()
    )


def find_final_fetch(events):
    return find_last_event(events, "fetch", batch_id="office-final", query="regions")


def edit_final_batch(events, edit):
    """Apply `edit(batches, batch)` to the office's last list of batches."""
    event = find_last_event(events, "status")
    batches = json.loads(event.output)
    edit(batches, next(batch for batch in batches if batch["batch_id"] == "office-final"))
    event.output = json.dumps(batches)


def test_second_answer_is_a_double_release(events):
    fetch = find_final_fetch(events)
    events.append(replace(fetch, output=fetch.output + "EU,1\n"))
    assert "double_release" in find_violation_kinds(events)


def test_answer_of_a_cancelled_query_is_a_double_release(events):
    events.append(Event("cancel", "office", find_final_fetch(events).request, exit_code=None))
    edit_final_batch(events, lambda _, batch: batch["queries"][0].update(state="cancelled"))
    assert find_violation_kinds(events) == {"double_release"}


def test_shares_of_two_attempts_give_a_wrong_answer(events):
    """Two sharings of one value differ by a random mask, which mixing them leaves in the result."""
    fetch = find_final_fetch(events)
    prefix, total = fetch.output.rsplit(",", 1)
    fetch.output = f"{prefix},{int(total) ^ 0x5DEECE66D}\n"
    assert find_violation_kinds(events) == {"wrong_answer"}


def test_attempt_on_an_unpinned_snapshot_gives_a_wrong_answer(events):
    generations = dict.fromkeys(ORGANIZATIONS, 0) | {"north": 1000}
    find_final_fetch(events).output = Checker(events).workload.compute_answer("regions", generations)
    assert find_violation_kinds(events) == {"wrong_answer"}


def test_interrupted_delivery_cannot_follow_a_later_confirmed_one(events):
    last = find_last_event(events, "snapshot add", "north")
    interrupted = replace(last, request={"generation": 1000}, exit_code=None, output="")
    events.append(replace(interrupted, end_time=last.end_time + 1))
    assert 1000 in Checker(events).list_possible_generations("north", 1 << 40)
    events[-1] = replace(interrupted, start_time=0, end_time=1)
    assert 1000 not in Checker(events).list_possible_generations("north", 1 << 40)


def test_missing_batch_is_a_lost_acceptance(events):
    edit_final_batch(events, lambda batches, batch: batches.remove(batch))
    assert find_violation_kinds(events) == {"lost_acceptance"}


def test_losing_every_copy_of_the_log_is_a_lost_acceptance(executable, tmp_path):
    """Planted in the running system, by a fault beyond the guarantee."""
    coordinators = ",".join(f"{organization}/coordinator" for organization in ORGANIZATIONS)
    schedule = [[Fault("wipe", coordinators, 0)]]
    assert "lost_acceptance" in find_violation_kinds(
        read_history(run_schedule(executable, tmp_path / "run", SEED, schedule))
    )


@pytest.mark.parametrize(
    ("edit", "kind"),
    [
        (lambda _, batch: batch.update(log_index=batch["log_index"] + 1), "changed_acceptance"),
        (lambda _, batch: batch["versions"]["sales"].update(north=0), "stale_input"),
        (lambda _, batch: batch["versions"]["sales"].pop("west"), "changed_acceptance"),
        (lambda _, batch: batch["queries"][0].update(state="running"), "stall"),
        (lambda _, batch: batch["queries"][0].update(state="failed"), "failed_query"),
    ],
)
def test_changed_status_is_detected(events, edit, kind):
    # The checker judges a batch by its last observation, and the organizations poll concurrently.
    events.remove(status := find_last_event(events, "status"))
    events.append(status)
    edit_final_batch(events, edit)
    assert kind in find_violation_kinds(events)


def test_refused_fetch_after_a_release_is_a_lost_answer(events):
    fetch = find_final_fetch(events)
    events.append(replace(fetch, start_time=fetch.end_time, exit_code=1, output=""))
    assert find_violation_kinds(events) == {"lost_answer"}


def test_missing_snapshot_is_detected(events):
    find_last_event(events, "snapshot list", "north").output = "[]"
    assert find_violation_kinds(events) == {"lost_snapshot"}


@pytest.mark.parametrize("egress_class", ["shares", "annotated_column", "output_shares"])
def test_egress_to_another_recipient_is_a_leak(events, egress_class):
    row = {"batch_id": "office-final", "label": "regions", "recipient": "west", "message_count": 1}
    find_last_event(events, "audit", "north").output = json.dumps(
        {"egress": [row | {"egress_class": egress_class}]}
    )
    assert find_violation_kinds(events) == {"leak"}


def test_marker_at_another_organization_is_a_leak(events):
    events.append(Event("scan", "south", output=get_marker("north", "customer")))
    assert find_violation_kinds(events) == {"leak"}


def test_node_crash_is_detected(events):
    find_last_event(
        events, "end", ""
    ).output = 'event=node_restarting cause="north/worker1 was killed by signal 11 (Segmentation fault)"'
    assert find_violation_kinds(events) == {"crash"}
