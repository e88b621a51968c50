"""benchmarks/worker_activity.py, on a log and samples with known contents."""

import os

import pytest

from worker_activity import ProcessSample, Run, classify_activity, read_runs, sample_process


def test_reads_only_the_finished_runs_of_the_batch(tmp_path):
    events = [
        (1, "run_started", "night", "a"),
        (2, "run_started", "night", "b"),
        (3, "run_has_inputs", "night", "a"),
        (4, "run_started", "other", "c"),
        (5, "run_done", "night", "a"),
        (6, "run_done", "other", "c"),
    ]
    log_path = tmp_path / "worker1.log"
    log_path.write_text(
        "".join(
            f'time=1970-01-01T00:00:0{second}.000Z level=debug event={event} job="batch {batch_id}" '
            f'kind=secret run={run_id} task="stage 0, partition 0"\n'
            for second, event, batch_id, run_id in events
        )
    )
    assert read_runs(log_path, "night") == [Run("secret", 1, 3, 5)]


@pytest.mark.parametrize(
    ("time", "thread_states", "has_full_link", "expected"),
    [
        (4, "RDS", True, "computing"),
        (4, "DS", True, "disk"),
        (4, "S", True, "sending"),
        (4, "S", False, "waiting for a round"),
        (2, "S", True, "waiting for inputs"),
        (5, "S", True, "no task"),
    ],
)
def test_classifies_a_sample(time, thread_states, has_full_link, expected):
    process = ProcessSample(frozenset(thread_states), 0)
    assert classify_activity(time, process, [Run("secret", 1, 3, 5)], has_full_link) == expected


def test_a_process_that_samples_itself_is_running():
    assert "R" in sample_process(os.getpid()).thread_states
