"""The load of a retention schedule: nights with corrections, purges, and reads of what is kept or purged."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from functools import partial

from cluster import POLL_INTERVAL_SECONDS, RECOVERY_TIMEOUT_SECONDS, wait_until
from retention_cluster import (
    BANKS,
    FEEDBACK,
    REPORT,
    RetentionCluster,
    repeat_until_answered,
    repeat_until_confirmed,
)

FIRST_DATE = date(2020, 1, 1)
# One of this many batches is never purged, so that its answers meet all later faults.
KEPT_BATCH_INTERVAL = 4


class RetentionLoad:
    """Each step of `list_steps` is repeated by a thread of its own. The lists of IDs only grow."""

    def __init__(self, cluster: RetentionCluster) -> None:
        self.cluster = cluster
        self.accepted_ids: list[str] = []
        self.finished_ids: list[str] = []
        self.purged_ids: list[str] = []
        self._generations: dict[str, int] = {}

    def list_steps(self) -> list[Callable[[random.Random], None]]:
        return [self.run_night, self.purge_batch, self.fetch_output, self.read_table]

    def repeat_step(self, step: Callable[[random.Random], None], stop: threading.Event) -> None:
        generator = random.Random(f"{self.cluster.workload.seed} {step.__name__}")
        while not stop.wait(generator.uniform(0, POLL_INTERVAL_SECONDS)):
            step(generator)

    def run_night(self, generator: random.Random) -> None:
        """Every third batch repeats the previous business date, after one bank's correction."""
        index = len(self.finished_ids)
        batch_id, business_date = f"night-{index}", FIRST_DATE + timedelta(days=index * 2 // 3)
        banks = [generator.choice(BANKS)] if index % 3 == 1 else BANKS
        deliveries = [partial(self.cluster.deliver_sales, bank, business_date, index) for bank in banks]
        with ThreadPoolExecutor() as executor:
            list(executor.map(repeat_until_confirmed, deliveries))
        self._generations = self._generations | dict.fromkeys(banks, index)
        repeat_until_confirmed(
            partial(self.cluster.submit_reports, batch_id, business_date, self._generations)
        )
        self.accepted_ids.append(batch_id)

        def is_finished() -> bool:
            status = self.cluster.get_status("office", batch_id).parse_output()
            return status is not None and all(query["state"] != "running" for query in status["queries"])

        if not wait_until(is_finished, time.monotonic() + RECOVERY_TIMEOUT_SECONDS):
            raise RuntimeError(f"{batch_id} is unfinished after {RECOVERY_TIMEOUT_SECONDS} s")
        self.finished_ids.append(batch_id)

    def purge_batch(self, generator: random.Random) -> None:
        """Also tries the newest batch, finished or not, without --include-feedback."""
        candidates = [
            batch_id
            for index, batch_id in enumerate(self.finished_ids)
            if index % KEPT_BATCH_INTERVAL != 0 and batch_id not in self.purged_ids
        ]
        if len(candidates) >= 2:
            self.cluster.purge_batch(self.accepted_ids[-1], includes_feedback=False)
            batch_id = generator.choice(candidates)
            repeat_until_confirmed(partial(self.cluster.purge_batch, batch_id, includes_feedback=True))
            self.purged_ids.append(batch_id)

    def fetch_output(self, generator: random.Random) -> None:
        if self.finished_ids:
            batch_id = generator.choice([generator.choice(self.finished_ids), *self.purged_ids[-1:]])
            self.cluster.fetch_answer(*generator.choice(list_fetches(batch_id)))

    def read_table(self, _: random.Random) -> None:
        self.cluster.read_answer_table()

    def wait_for_progress(self, purge_count: int = 2) -> None:
        """Wait for two more releases and `purge_count` more purges. One of each may be in the log already."""
        finished_count, purged_count = len(self.finished_ids) + 2, len(self.purged_ids) + purge_count
        if not wait_until(
            lambda: len(self.finished_ids) >= finished_count and len(self.purged_ids) >= purged_count,
            time.monotonic() + 2 * RECOVERY_TIMEOUT_SECONDS,
        ):
            raise RuntimeError(
                f"no progress after {self.finished_ids[-1:]} and the purge of {self.purged_ids[-1:]}"
            )

    def read_all_outputs(self) -> None:
        calls = [
            partial(self.cluster.fetch_answer, *fetch)
            for batch_id in self.finished_ids
            for fetch in list_fetches(batch_id)
        ]
        with ThreadPoolExecutor(len(BANKS)) as executor:
            list(executor.map(repeat_until_answered, [*calls, partial(self.cluster.read_answer_table)]))


def list_fetches(batch_id: str) -> list[tuple[str, str, str]]:
    """The organization, batch and query of each output."""
    return [("office", batch_id, REPORT), *((bank, batch_id, FEEDBACK) for bank in BANKS)]
