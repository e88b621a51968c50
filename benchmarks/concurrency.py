"""Measure the latency of analysts' small queries beside nightly batches, and then a party's restart."""

import argparse
import itertools
import random
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from answers import find_wrong_answers
from nightly import add_workload_arguments, list_queries, print_figures
from recovery import RECIPIENT, Federation

# They only sum the owners' totals.
SMALL_QUERY_PREFIXES = ["q01", "q03", "q07"]


def run_analyst(federation: Federation, analyst: int, stop: threading.Event) -> list[float]:
    """Run small queries until `stop` is set, and return their latencies in seconds."""
    generator = random.Random(analyst)
    latencies: list[float] = []
    while not stop.wait(generator.uniform(0, 2 * federation.arguments.think_seconds)):
        queries = list_queries(generator.choice(SMALL_QUERY_PREFIXES))
        output_directory = federation.directory / f"analyst{analyst}-{len(latencies)}"
        start_time = time.monotonic()
        federation.run_command("run", f"--output-directory={output_directory}", *queries)
        latencies.append(time.monotonic() - start_time)
        if find_wrong_answers(queries, output_directory, federation.expected_directory):
            raise RuntimeError(f"wrong answer of {queries[0].stem}")
    return latencies


def measure_latencies(federation: Federation) -> dict[str, object]:
    arguments = federation.arguments
    stop = threading.Event()
    with ThreadPoolExecutor(arguments.analysts + arguments.nightly_batches) as executor:
        analysts = [
            executor.submit(run_analyst, federation, index, stop) for index in range(arguments.analysts)
        ]
        try:
            batch_ids = [f"night{index}" for index in range(arguments.nightly_batches)]
            pending_batches = executor.map(federation.run_batch, batch_ids)
            time.sleep(arguments.min_seconds)
            batch_seconds = list(pending_batches)
        finally:
            stop.set()
    latencies = sorted(itertools.chain.from_iterable(analyst.result() for analyst in analysts))
    return {
        "nightly batches, s": ", ".join(f"{seconds:.1f}" for seconds in batch_seconds),
        "small queries": len(latencies),
        "median": f"{statistics.median(latencies):.2f} s",
        "slowest 1%": f"{latencies[len(latencies) * 99 // 100]:.2f} s",
    }


def measure_restart(federation: Federation) -> float:
    """Return the seconds until the recipient, which is a computing party, serves its users again."""
    federation.run_command("dev", "kill", RECIPIENT)
    start_time = time.monotonic()
    federation.run_command("dev", "restart", RECIPIENT)
    federation.run_command("snapshot", "list")
    return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_workload_arguments(parser)
    parser.add_argument("--analysts", type=int, default=100, help="each runs one query at a time")
    parser.add_argument("--think-seconds", type=float, default=20, help="mean pause before each query")
    parser.add_argument("--nightly-batches", type=int, default=1, help="the analysts work until these end")
    parser.add_argument("--min-seconds", type=float, default=20, help="and at least this long")
    parser.set_defaults(delay_ms=30, bandwidth_mbit=1000)
    with tempfile.TemporaryDirectory(prefix="tercet-concurrency-") as directory:
        federation = Federation(parser.parse_args(), Path(directory))
        try:
            federation.start_nodes()
            print_figures(measure_latencies(federation))
            print_figures({"restart": f"{measure_restart(federation):.2f} s"})
        except RuntimeError as error:
            sys.exit(f"error: {error}")
        finally:
            federation.run_command("dev", "down")


if __name__ == "__main__":
    main()
