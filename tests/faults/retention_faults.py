"""The faults of a retention schedule. None has a duration: each lasts until the load has made progress."""

import random
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

from cluster import RECOVERY_TIMEOUT_SECONDS, wait_until
from faults import Episode, Fault, FaultInjector
from retention_cluster import BANKS, RetentionCluster, Session
from workload import COMPUTING_PARTIES

COORDINATOR_NAMES = ["coordinator", "standby"]


def generate_retention_schedule(seed: int) -> list[Episode]:
    """The seed selects the order of the episodes, and their targets other than the recipient."""
    generator = random.Random(f"{seed} retention faults")
    faults = [
        Fault("old_active_disk", f"office,{generator.choice(BANKS)}", 0),
        Fault("old_passive_disk", f"office,{generator.choice(COMPUTING_PARTIES[1:])}", 0),
        Fault("superseded_session", "office", 0),
        Fault("corrupt_passive_disk", generator.choice(COMPUTING_PARTIES), 0),
        # The office has no snapshot here, so it can lose all replicas of its feedback shares.
        Fault("wipe", "office/worker1,office/worker2", 0),
    ]
    generator.shuffle(faults)
    return [[fault] for fault in faults]


class RetentionFaultInjector(FaultInjector):
    cluster: RetentionCluster

    def __init__(self, cluster: RetentionCluster, wait_for_progress: Callable[[], None]) -> None:
        super().__init__(cluster)
        self.wait_for_progress = wait_for_progress

    def run_schedule(self, schedule: list[Episode]) -> None:
        """Waits for `tercet doctor` after each episode, as an operator would before replacing a disk."""
        for episode in schedule:
            self.run_episode(episode)
            if not self.cluster.wait_until_healthy():
                raise RuntimeError(f"`tercet doctor` keeps failing after {episode}")

    def find_coordinator(self, organization: str, is_active: bool) -> str:
        """Waits until a takeover is possible."""
        nodes: list[str] = []

        def find_active_node() -> bool:
            nodes[:] = (self.cluster.get_active_coordinator(organization) or ("",))[:1]
            return bool(nodes[0])

        if not wait_until(find_active_node, time.monotonic() + RECOVERY_TIMEOUT_SECONDS):
            raise RuntimeError(f"the standby of {organization} cannot take over")
        candidates = [f"{organization}/{name}" for name in COORDINATOR_NAMES]
        return next(node for node in candidates if (node == nodes[0]) == is_active)

    @contextmanager
    def inject_old_active_disk(self, target: str) -> Iterator[None]:
        self.restore_old_disks(target.split(","), is_active=True)
        yield

    @contextmanager
    def inject_old_passive_disk(self, target: str) -> Iterator[None]:
        self.restore_old_disks(target.split(","), is_active=False)
        yield

    def restore_old_disks(self, organizations: list[str], is_active: bool) -> None:
        """All nodes stop together, and one coordinator returns with a disk that lacks releases and purges."""
        backup_directory = self.cluster.directory / "backup"
        passive_nodes = [self.find_coordinator(name, is_active=False) for name in organizations]
        # With `is_active`, the copied coordinators then take over.
        with self.run_commands(["kill", *passive_nodes], ["restart", *passive_nodes]):
            for node in passive_nodes:
                shutil.copytree(self.cluster.get_node_directory(node), backup_directory / node)
        with self.inject_kill_active(",".join(organizations)) if is_active else nullcontext():
            self.wait_for_progress()
        for name in organizations:
            self.find_coordinator(name, is_active=True)
        with self.run_commands(["kill", *organizations], ["restart", *organizations]):
            for node in passive_nodes:
                shutil.rmtree(self.cluster.get_node_directory(node))
                (backup_directory / node).rename(self.cluster.get_node_directory(node))

    @contextmanager
    def inject_superseded_session(self, target: str) -> Iterator[None]:
        """A paused coordinator resumes with a query that was sent after its successor's release and purge."""
        sessions: list[Session | None] = []

        def open_session() -> bool:
            sessions[:] = [self.cluster.open_session()]
            return sessions[0] is not None

        if not wait_until(open_session, time.monotonic() + RECOVERY_TIMEOUT_SECONDS):
            raise RuntimeError(f"{target} accepts no PostgreSQL session")
        with ThreadPoolExecutor(1) as executor, self.inject_pause_active(target):
            self.wait_for_progress()
            read = executor.submit(self.cluster.read_answer_table, sessions[0])
            yield
        read.result()

    @contextmanager
    def inject_corrupt_passive_disk(self, organization: str) -> Iterator[None]:
        """The passive coordinator takes over once it reports that it has repaired its encrypted files."""
        with (
            self.inject_corrupt(self.find_coordinator(organization, is_active=False)),
            self.inject_kill_active(organization),
        ):
            self.wait_for_progress()
            yield
