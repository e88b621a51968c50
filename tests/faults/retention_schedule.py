"""Run seeded faults of standby coordinators and disks against feedback, purges, answer tables and encryption.

Needs psycopg. A seed fixes the data and the faults, but not the timing.
"""

import argparse
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from history import Event, read_history
from retention_checker import RetentionChecker
from retention_clients import RetentionLoad
from retention_cluster import BANKS, RetentionCluster, repeat_until_answered, repeat_until_confirmed
from retention_faults import RetentionFaultInjector, generate_retention_schedule
from workload import ORGANIZATIONS, Workload

ENCRYPTED_FILE_HEADER = b"TERCETE1"
ENCRYPTED_FILE_PATTERNS = ["answers/*.value", "outputs/*.value", "feedback/*/*.value", "segments/*.parquet"]


def run_retention_schedule(executable: Path, directory: Path, seed: int) -> Path:
    """Return the history file. The nodes' state and logs stay in `directory`, which must be new."""
    workload = Workload(seed, 100, is_hybrid=random.Random(f"{seed} setting").random() < 0.5)
    directory.mkdir(parents=True)
    cluster = RetentionCluster(executable, directory, workload)
    cluster.history.append_event(Event("start", request=asdict(workload)))
    load = RetentionLoad(cluster)
    try:
        cluster.start_nodes()
        for bank in BANKS:
            repeat_until_confirmed(partial(cluster.approve_reports, bank))
        run_faults(cluster, load)
        cluster.history.append_event(Event("healed"))
        load.read_all_outputs()
        for organization in ORGANIZATIONS:
            repeat_until_answered(partial(cluster.list_batches, organization))
            repeat_until_answered(partial(cluster.run_client, "audit", organization, ["--format=json"]))
    finally:
        cluster.run_dev("down", check=False)
    scan_headers(cluster)
    cluster.history.append_event(Event("end", output=(cluster.state_directory / "dev.log").read_text()))
    return directory / "history.jsonl"


def run_faults(cluster: RetentionCluster, load: RetentionLoad) -> None:
    stop = threading.Event()
    with ThreadPoolExecutor(len(load.list_steps())) as executor:
        futures = [executor.submit(load.repeat_step, step, stop) for step in load.list_steps()]
        try:
            # The first old disk has an answer that is kept, and one that is purged later.
            load.wait_for_progress(purge_count=0)
            injector = RetentionFaultInjector(cluster, load.wait_for_progress)
            injector.run_schedule(generate_retention_schedule(cluster.workload.seed))
        finally:
            stop.set()
            for future in futures:
                future.result()


def scan_headers(cluster: RetentionCluster) -> None:
    """Record each organization's stored answers, shares and segments that are not encrypted."""
    for organization in ORGANIZATIONS:
        state_directory = cluster.state_directory / organization / "state"
        paths = [path for pattern in ENCRYPTED_FILE_PATTERNS for path in state_directory.rglob(pattern)]
        plaintext_paths = [
            str(path) for path in paths if not path.read_bytes().startswith(ENCRYPTED_FILE_HEADER)
        ]
        request = {"encrypted_count": len(paths) - len(plaintext_paths), "plaintext_paths": plaintext_paths}
        cluster.history.append_event(Event("scan", organization, request))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--executable", type=Path, required=True)
    parser.add_argument(
        "--output-directory", type=Path, required=True, help="new; gets the history and the logs"
    )
    arguments = parser.parse_args()
    if arguments.output_directory.exists():
        parser.error(f"--output-directory {arguments.output_directory} exists")
    history = run_retention_schedule(
        arguments.executable.resolve(), arguments.output_directory.resolve(), arguments.seed
    )
    violations = RetentionChecker(read_history(history)).find_violations()
    for violation in violations:
        print(f"{violation.kind}: {violation.detail}")
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
