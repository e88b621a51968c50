"""Withdrawn keys after a takeover by a standby whose machine has earlier member files."""

import contextlib
import random
import re
import shutil
import socket
import time
from collections.abc import Iterator, Sequence

from operations import SCHEMA, Deployment, format_owners
from support import Federation, check_condition, check_rows, wait_until

STANDBY = "a_standby/standby"


class VoterDeployment(Deployment):
    """Uses ports below the ephemeral range, since each voter also binds its port + 4000."""

    def get_address(self, node: str) -> str:
        while node not in self._addresses:
            port = random.randrange(21000, 24000)
            with contextlib.suppress(OSError), socket.socket() as first, socket.socket() as second:
                first.bind(("127.0.0.1", port))
                second.bind(("127.0.0.1", port + 4000))
                self._addresses[node] = f"127.0.0.1:{port}"
        return self._addresses[node]


def run_init_with_standby(deployment: Deployment, *options: str) -> None:
    deployment.run_init("a", "--standby", deployment.get_address("a/standby"), *options)


@contextlib.contextmanager
def deploy_with_standby(federation: Federation, organizations: Sequence[str]) -> Iterator[Deployment]:
    """The standby of a has its own directory, a_standby, and is passive."""
    with contextlib.ExitStack() as stack:
        deployment = VoterDeployment(federation, stack)
        deployment.organizations = list(organizations)
        path = federation.directory / federation.write_policy(SCHEMA, format_owners("b"), organizations)
        path.write_text(path.read_text().replace('["a"]', f'["a", "{organizations[-1]}"]'))
        run_init_with_standby(deployment, "--policy", str(path))
        for name in organizations[1:]:
            deployment.run_init(name, "--policy", path)
        for name in organizations:
            deployment.distribute_member_file(name)
        shutil.copytree(federation.directory / "a", federation.directory / "a_standby")
        deployment.start_nodes(*deployment.list_nodes(), STANDBY)
        deployment.check_health("a")
        if "standby is active" in deployment.run_command("a", "doctor").output:
            deployment.stop_nodes(STANDBY)
            wait_for_event(deployment, "a/coordinator", "node_started")
            deployment.start_nodes(STANDBY)
            deployment.check_health("a")
        yield deployment


def read_log(deployment: Deployment, node: str) -> str:
    return (deployment.directory / f"{node}.log").read_text()


def wait_for_event(deployment: Deployment, node: str, event: str, offset: int = 0) -> None:
    has_event = wait_until(lambda: f"event={event}" in read_log(deployment, node)[offset:], 60)
    check_condition(has_event, f"{node} to log {event}", read_log(deployment, node)[-1500:])


def restart_coordinator_as_active(
    deployment: Deployment, nodes: Sequence[str] = ("a/coordinator", "a/worker1")
) -> None:
    """Restarts a's coordinator with its current files, and waits for a current mirror at the standby."""
    deployment.stop_nodes(STANDBY)
    time.sleep(11)  # the other voters exclude it
    offset = len(read_log(deployment, "a/coordinator"))
    deployment.stop_nodes(*nodes)
    deployment.start_nodes(*nodes)
    wait_for_event(deployment, "a/coordinator", "node_started", offset)
    deployment.start_nodes(STANDBY)
    wait_for_event(deployment, "a/coordinator", "mirror_current", offset)


def fail_over(deployment: Deployment) -> None:
    offset = len(read_log(deployment, STANDBY))
    deployment.stop_nodes("a/coordinator")
    wait_for_event(deployment, STANDBY, "node_started", offset)


def case_revoked_coordinator_after_takeover(federation: Federation) -> None:
    """A coordinator that is reinstalled with its revoked key gets no mirror."""
    with deploy_with_standby(federation, "abc") as deployment:
        directory = federation.directory
        deployment.load_amount("b", 3)
        check_rows(deployment.run_sum(["b"]), [["3"]])
        shutil.copytree(directory / "a", directory / "a_revoked", ignore=shutil.ignore_patterns("state"))
        run_init_with_standby(deployment, "--revoke", "coordinator")
        restart_coordinator_as_active(
            deployment, nodes=["a/coordinator"]
        )  # the witness keeps the earlier file
        fail_over(deployment)
        stored_paths = list(directory.glob("a_standby/state/standby/withdrawn_keys/*.value"))
        check_condition(stored_paths, "a mirrored revocation", stored_paths)
        deployment.start_nodes("a_revoked/coordinator")  # with an empty disk
        pattern = "a_revoked/state/coordinator/answers/*.value"
        has_answer = wait_until(lambda: list(directory.glob(pattern)), 90)
        diagnosis = re.findall(r"(?m)^standby.*", deployment.run_command("a", "doctor").output)
        check_condition(not has_answer, "no answer at the node with the revoked key", diagnosis)


def case_revocation_stored_by_active_standby(federation: Federation) -> None:
    """A standby that first reads the revocation at its takeover serves again while the other is down."""
    with deploy_with_standby(federation, "abc") as deployment:
        directory = federation.directory
        deployment.load_amount("b", 3)
        check_rows(deployment.run_sum(["b"]), [["3"]])
        shutil.copytree(directory / "a", directory / "a_revoked", ignore=shutil.ignore_patterns("state"))
        run_init_with_standby(deployment, "--revoke", "coordinator")
        shutil.copy(directory / "a/members/a.toml", directory / "a_standby/members/a.toml")
        fail_over(deployment)
        wait_for_event(deployment, STANDBY, "voter_restarting")
        wait_for_event(
            deployment, STANDBY, "node_started", read_log(deployment, STANDBY).index("event=voter_restarting")
        )
        check_rows(deployment.run_sum(["b"]), [["3"]])
        offset = len(read_log(deployment, STANDBY))
        deployment.start_nodes("a_revoked/coordinator")
        has_refused = wait_until(lambda: "has been revoked" in read_log(deployment, STANDBY)[offset:], 60)
        check_condition(has_refused, "a refused handshake", read_log(deployment, STANDBY)[offset:])
        answer_paths = list(directory.glob("a_revoked/state/coordinator/answers/*.value"))
        check_condition(not answer_paths, "no answer at the node with the revoked key", answer_paths)
