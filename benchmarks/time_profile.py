"""Run the nightly batch on one machine, and show where its time goes. A worker stands for a machine."""

import argparse
import json
import math
import os
import statistics
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import timeline
from nightly import NIGHTLY_DIRECTORY, add_workload_arguments
from recovery import Federation
from worker_activity import ProcessSample, Run, classify_activity, read_runs, sample_process

BATCH_ID = "profile"
SAMPLE_SECONDS = 0.25
FULL_LINK_FRACTION = 0.8
QUANTILES = [0.5, 0.9, 1.0]


@dataclass(frozen=True)
class Sample:
    time: float
    processes: dict[str, ProcessSample]  # by node
    link_bytes: Counter[timeline.Link]


def take_sample(federation: Federation) -> Sample:
    status = json.loads(federation.run_command("dev", "status", "--format=json"))
    return Sample(
        time.time(),
        {node["name"]: sample_process(node["process_id"]) for node in status["nodes"]},
        Counter({(link["from"], link["to"]): link["bytes"] for link in status["links"]}),
    )


def sample_batch(federation: Federation) -> tuple[dict[str, Any], list[Sample]]:
    """Return the batch's seconds and rounds, and its samples. Fails unless every answer is right."""
    samples = [take_sample(federation)]
    with ThreadPoolExecutor(1) as executor:
        seconds = executor.submit(federation.run_batch, BATCH_ID)
        while not seconds.done():
            time.sleep(SAMPLE_SECONDS)
            samples.append(take_sample(federation))
    status = json.loads(federation.run_command("status", BATCH_ID, "--format=json"))
    return {"seconds": seconds.result(), "rounds": status["rounds"]}, samples


def sum_cpu_seconds(first: Sample, last: Sample, nodes: list[str]) -> float:
    return sum(last.processes[node].cpu_seconds - first.processes[node].cpu_seconds for node in nodes)


def print_limit(batch: dict[str, Any], samples: list[Sample], network: timeline.Network) -> None:
    first, last = samples[0], samples[-1]
    bounds = timeline.compute_network_bounds(batch, last.link_bytes - first.link_bytes, network)
    cpu_seconds = sum_cpu_seconds(first, last, list(first.processes))
    core_count = len(os.sched_getaffinity(0))
    bounds["cores"] = (f"{cpu_seconds:.0f} CPU s on {core_count}", cpu_seconds / core_count)
    limit_seconds = max(seconds for _, seconds in bounds.values())
    print(f"batch {batch['seconds']:.1f} s, {batch['seconds'] / limit_seconds:.2f} times the limit")
    for name, (text, seconds) in bounds.items():
        print(f"  {name}: {text}, {seconds:.1f} s")


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def format_quantiles(times: list[float], start_time: float) -> str:
    return " / ".join(f"{get_quantile(times, fraction) - start_time:.1f}" for fraction in QUANTILES)


def sum_activity_seconds(
    samples: list[Sample], runs: dict[str, list[Run]], end_times: dict[str, float], bytes_per_second: float
) -> dict[str, float]:
    """Sum over the workers of `end_times`, each until its end time."""
    seconds: dict[str, float] = defaultdict(float)
    for previous, sample in pairwise(samples):
        interval_seconds = sample.time - previous.time
        full_link_senders = {
            sender
            for (sender, _), byte_count in (sample.link_bytes - previous.link_bytes).items()
            if byte_count >= FULL_LINK_FRACTION * bytes_per_second * interval_seconds
        }
        for worker, end_time in end_times.items():
            if previous.time < end_time:
                has_full_link = worker.partition("/")[0] in full_link_senders
                activity = classify_activity(
                    sample.time, sample.processes[worker], runs[worker], has_full_link
                )
                seconds[activity] += interval_seconds
    return seconds


def print_phase(
    kind: str, samples: list[Sample], runs: dict[str, list[Run]], bytes_per_second: float
) -> None:
    """Covers the workers of `runs` that ran a task of this `kind`."""
    start_time = samples[0].time
    phase_runs = {worker: [run for run in runs[worker] if run.kind == kind] for worker in runs}
    end_times = {worker: max(run.end_time for run in own) for worker, own in phase_runs.items() if own}
    task_end_times = [run.end_time for own in phase_runs.values() for run in own]
    print(f"{kind} phase, seconds until 50% / 90% / all had finished")
    print(f"  {len(end_times)} workers: {format_quantiles(list(end_times.values()), start_time)}")
    print(f"  {len(task_end_times)} tasks: {format_quantiles(task_end_times, start_time)}")

    tail_time = get_quantile(list(end_times.values()), 0.9)
    limited_times = {worker: min(end_time, tail_time) for worker, end_time in end_times.items()}
    seconds = sum_activity_seconds(samples, runs, limited_times, bytes_per_second)
    total_seconds = sum(seconds.values())
    fractions = (f"{name} {seconds[name] / total_seconds:.0%}" for name in sorted(seconds))
    print(f"  until 90%: {', '.join(fractions)}")

    def sum_run_seconds(worker: str) -> float:
        return sum(run.end_time - run.input_time for run in phase_runs[worker])

    for worker in sorted(end_times, key=end_times.__getitem__)[-2:]:
        last_run = max(phase_runs[worker], key=lambda run: run.end_time)
        print(
            f"  late: {worker}, {len(phase_runs[worker])} tasks of {sum_run_seconds(worker):.0f} s "
            f"(median worker {statistics.median(map(sum_run_seconds, end_times)):.0f} s); its last task "
            f"started at {last_run.start_time - start_time:.1f}, "
            f"had inputs at {last_run.input_time - start_time:.1f}"
        )


def print_profile(federation: Federation, arguments: argparse.Namespace) -> None:
    batch, samples = sample_batch(federation)
    logs = {
        f"{path.parent.name}/{path.stem}": path for path in federation.state_directory.glob("*/worker*.log")
    }
    runs = {worker: read_runs(path, BATCH_ID) for worker, path in logs.items()}
    parties = tomllib.loads((NIGHTLY_DIRECTORY / f"{arguments.policy}.toml").read_text())["computing_parties"]
    party_runs = {worker: runs[worker] for worker in runs if worker.partition("/")[0] in parties}
    bytes_per_second = arguments.bandwidth_mbit * timeline.BYTES_PER_MBIT
    print_phase("local", samples, runs, bytes_per_second)
    print_phase("secret", samples, party_runs, bytes_per_second)
    print(f"failed runs: {sum(path.read_text().count('event=run_failed') for path in logs.values())}")
    print_limit(batch, samples, timeline.Network(arguments.bandwidth_mbit, None, arguments.delay_ms))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_workload_arguments(parser)
    parser.set_defaults(rows=24_000_000, workers=4, delay_ms=30, bandwidth_mbit=1000)
    arguments = parser.parse_args()
    if arguments.bandwidth_mbit <= 0:
        parser.error(f"--bandwidth-mbit must be positive, not {arguments.bandwidth_mbit}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="tercet-profile-") as directory:
        federation = Federation(arguments, Path(directory))
        start_time = time.monotonic()
        federation.start_nodes()
        print(f"start, snapshots and approvals: {time.monotonic() - start_time:.1f} s", flush=True)
        try:
            print_profile(federation, arguments)
        finally:
            federation.run_command("dev", "down")


if __name__ == "__main__":
    main()
