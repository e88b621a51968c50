"""The load during the faults: two analysts and the owners."""

import random
import threading
import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster
from history import Event
from workload import ORGANIZATIONS, QUERIES, RECIPIENTS, TABLE_BY_OWNER

LOST_MESSAGE_PROBABILITY = 0.2
MAX_OPEN_BATCH_COUNT = 2


class Client:
    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster = cluster
        self.generator = random.Random(f"{cluster.workload.seed} {name}")
        self._durations: dict[str, float] = {}

    def call_unreliably(self, operation: str, call: Callable[..., Event]) -> Event:
        """Sometimes kill the client part-way, which loses the request or the response."""
        if operation in self._durations and self.generator.random() < LOST_MESSAGE_PROBABILITY:
            return call(kill_after_seconds=self._durations[operation] * self.generator.uniform(0.5, 1))
        event = call()
        if event.exit_code == 0:
            self._durations[operation] = event.end_time - event.start_time
        return event


class Analyst(Client):
    def __init__(self, cluster: Cluster, organization: str) -> None:
        super().__init__(cluster, f"analyst {organization}")
        self.organization = organization
        self.queries_by_batch: dict[str, list[str]] = {}
        self.open_batches: list[str] = []
        self.accepted_batches: set[str] = set()

    def run_until(self, stop: threading.Event) -> None:
        actions = [
            self.poll_batch,
            self.repeat_submission,
            self.reuse_batch_id,
            self.cancel_query,
            self.fetch_answer,
        ]
        while not stop.wait(self.generator.uniform(0.05, 0.3)):
            if len(self.open_batches) < MAX_OPEN_BATCH_COUNT:
                self.submit_new_batch()
            else:
                self.generator.choices(actions, weights=[10, 2, 1, 1, 4])[0]()

    def submit_new_batch(self) -> None:
        batch_id = f"{self.organization}-{len(self.queries_by_batch)}"
        self.queries_by_batch[batch_id] = self.generator.sample(list(QUERIES), self.generator.randint(1, 3))
        self.open_batches.append(batch_id)
        self.submit_batch(batch_id)
        if self.generator.random() < 0.25:
            time.sleep(self.generator.uniform(0, 0.5))  # about when the answer is committed
            self.cancel_query(batch_id)

    def submit_batch(self, batch_id: str) -> None:
        call = partial(
            self.cluster.submit_batch, self.organization, batch_id, self.queries_by_batch[batch_id]
        )
        if self.call_unreliably("submit", call).parse_output():
            self.accepted_batches.add(batch_id)

    def repeat_submission(self) -> None:
        self.submit_batch(self.generator.choice(list(self.queries_by_batch)))

    def reuse_batch_id(self) -> None:
        if self.accepted_batches:
            batch_id = self.generator.choice(sorted(self.accepted_batches))
            other_queries = [name for name in QUERIES if name not in self.queries_by_batch[batch_id]]
            self.cluster.submit_batch(self.organization, batch_id, other_queries or ["regions"])

    def poll_batch(self) -> None:
        batch_id = self.generator.choice(self.open_batches)
        if batch_id not in self.accepted_batches:
            return self.submit_batch(batch_id)
        status = self.cluster.get_status(self.organization, batch_id).parse_output()
        if status and all(query["state"] != "running" for query in status["queries"]):
            self.open_batches.remove(batch_id)
            self.fetch_answer(batch_id)

    def cancel_query(self, batch_id: str | None = None) -> None:
        batch_id = batch_id or self.generator.choice(self.open_batches)
        query = self.generator.choice(self.queries_by_batch[batch_id])
        self.call_unreliably("cancel", partial(self.cluster.cancel_query, self.organization, batch_id, query))

    def fetch_answer(self, batch_id: str | None = None) -> None:
        """Of any query, finished or not, and sometimes as an organization that is not its recipient."""
        batch_id = batch_id or self.generator.choice(list(self.queries_by_batch))
        query = self.generator.choice(self.queries_by_batch[batch_id])
        organization = (
            self.organization if self.generator.random() < 0.9 else self.generator.choice(ORGANIZATIONS)
        )
        self.call_unreliably("fetch", partial(self.cluster.fetch_answer, organization, batch_id, query))


class Owners(Client):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster, "owners")

    def run_until(self, stop: threading.Event) -> None:
        generation = 0
        while not stop.wait(self.generator.uniform(0.5, 3)):
            generation += 1
            owner = self.generator.choice(list(TABLE_BY_OWNER))
            self.call_unreliably("snapshot add", partial(self.cluster.add_snapshot, owner, generation))


class Approvers(Client):
    """The owners consent to further answers, and sometimes withdraw an approval for a while."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster, "approvers")

    def run_until(self, stop: threading.Event) -> None:
        while not stop.wait(self.generator.uniform(0.1, 0.6)):
            owner, recipient = self.generator.choice(ORGANIZATIONS), self.generator.choice(RECIPIENTS)
            queries = self.generator.sample(list(QUERIES), self.generator.randint(1, 3))
            for operation in self.generator.choices([["approve"], ["approve", "revoke", "approve"]], [3, 1])[
                0
            ]:
                self.call_unreliably(
                    operation, partial(self.cluster.decide_on_queries, operation, owner, recipient, queries)
                )
                stop.wait(1 if operation == "revoke" else 0)
