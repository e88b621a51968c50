"""What each worker of a one-machine federation did during a batch, from its debug log and from /proc."""

import os
import re
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path


@dataclass(frozen=True)
class Run:
    """One finished attempt of a task. The times are Unix times."""

    kind: str  # local or secret
    start_time: float
    input_time: float  # when it had all inputs
    end_time: float


@dataclass(frozen=True)
class ProcessSample:
    thread_states: frozenset[str]  # as in proc_pid_stat(5)
    cpu_seconds: float


def read_runs(log_path: Path, batch_id: str) -> list[Run]:
    pattern = re.compile(
        rf'^time=(\S+) .* event=run_(started|has_inputs|done) job="batch {re.escape(batch_id)}" '
        r"kind=(local|secret) run=(\w+)",
        re.MULTILINE,
    )
    times: dict[tuple[str, str], dict[str, float]] = defaultdict(dict)
    for time, event, kind, run_id in pattern.findall(log_path.read_text()):
        times[kind, run_id][event] = datetime.fromisoformat(time).timestamp()
    return [
        Run(kind, events["started"], events.get("has_inputs", events["done"]), events["done"])
        for (kind, _), events in times.items()
        if "done" in events
    ]


def read_stat_fields(directory: Path) -> list[str]:
    """Return the fields from the state on."""
    return (directory / "stat").read_text().rpartition(")")[2].split()


def sample_process(process_id: int) -> ProcessSample:
    directory = Path(f"/proc/{process_id}")
    thread_states = set()
    for thread_directory in (directory / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # the thread has ended
            thread_states.add(read_stat_fields(thread_directory)[0])
    ticks = sum(map(int, read_stat_fields(directory)[11:15]))
    return ProcessSample(frozenset(thread_states), ticks / os.sysconf("SC_CLK_TCK"))


def classify_activity(time: float, process: ProcessSample, runs: list[Run], has_full_link: bool) -> str:
    """`has_full_link` says whether a link from the worker's organization is at its bandwidth."""
    if "R" in process.thread_states:
        return "computing"
    if "D" in process.thread_states:
        return "disk"
    active_runs = [run for run in runs if run.start_time <= time < run.end_time]
    if not active_runs:
        return "no task"
    if all(time < run.input_time for run in active_runs):
        return "waiting for inputs"
    return "sending" if has_full_link else "waiting for a round"
