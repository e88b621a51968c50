"""Organizations that `tercet init` creates, whose nodes are `tercet node` processes. It has no cases."""

import contextlib
import json
import random
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from support import Argument, CommandResult, Federation, check_condition, check_success, wait_until


class Deployment:
    """Each organization has a directory of its name, and all use one random loopback address."""

    def __init__(self, federation: Federation) -> None:
        self.federation = federation
        self.directory = federation.directory
        self.host = "127.93.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.worker_counts: dict[str, int] = {}
        self.standby_organizations: set[str] = set()
        self.worker_addresses: dict[str, str] = {}  # by node, instead of the default

    def get_address(self, organization: str, node_index: int) -> str:
        return f"{self.host}:{21000 + 20 * (ord(organization) - ord('a')) + node_index}"

    def run_init(self, organization: str, *options: Argument) -> CommandResult:
        worker_count = self.worker_counts.setdefault(organization, 1)
        workers = ",".join(
            self.worker_addresses.get(
                f"{organization}/worker{number}", self.get_address(organization, 1 + number)
            )
            for number in range(1, worker_count + 1)
        )
        arguments = [f"--organization={organization}", f"--coordinator={self.get_address(organization, 0)}"]
        arguments += [f"--worker={workers}", "--postgres-port=0", "--web-port=0", "--metrics-host=none"]
        if organization in self.standby_organizations:
            arguments.append(f"--standby={self.get_address(organization, 1)}")
        result = check_success(self.federation.run_command("init", *arguments, *options), "`init`")
        for path in (self.directory / organization).glob("worker*.toml"):
            if "memory_budget_mib = 512" not in (text := path.read_text()):
                lines = [line for line in text.splitlines(keepends=True) if not line.startswith("thread_")]
                path.write_text("thread_count = 1\nmemory_budget_mib = 512\n" + "".join(lines))
        return result

    def send_member_file(self, organization: str, receivers: str) -> None:
        name = f"members/{organization}.toml"
        for receiver in receivers.replace(organization, ""):
            shutil.copy(self.directory / organization / name, self.directory / receiver / name)

    def create_organizations(self, policy_file: str, organizations: str) -> None:
        for organization in organizations:
            self.run_init(organization, "--policy", policy_file)
        for organization in organizations:
            self.send_member_file(organization, organizations)

    def replace_authority(self, organization: str) -> None:
        """The first step of "Key rotation" in docs/log.md."""
        for pattern in ("*.crt", "*.key"):
            for path in (self.directory / organization).glob(pattern):
                path.unlink()
        self.run_init(organization)

    def list_nodes(self, organizations: str) -> list[str]:
        return [
            f"{organization}/{name}"
            for organization in organizations
            for name in ["coordinator", "standby"][: 1 + (organization in self.standby_organizations)]
            + [f"worker{index + 1}" for index in range(self.worker_counts[organization])]
        ]

    def start_nodes(self, *nodes: str) -> None:
        for node in nodes:
            with open(self.directory / f"{node}.log", "ab") as log_file:
                command = [self.federation.executable, "node", "--config", self.directory / f"{node}.toml"]
                self.processes[node] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def kill_nodes(self, *nodes: str) -> None:
        processes = [self.processes.pop(node) for node in nodes if node in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def restart_nodes(self, *nodes: str) -> None:
        self.kill_nodes(*nodes)
        self.start_nodes(*nodes)

    def get_state_directory(self, node: str) -> Path:
        return self.directory / node.replace("/", "/state/")

    def read_log(self, node: str) -> str:
        return (self.directory / f"{node}.log").read_text()

    def run_command(self, organization: str, *arguments: Argument) -> CommandResult:
        config = f"--config={organization}/user.toml"
        return self.federation.run_command(*arguments, config, timeout_seconds=200)

    def wait_until_healthy(self, organization: str, timeout_seconds: int = 60) -> None:
        outputs: list[str] = []

        def is_healthy() -> bool:
            result = self.run_command(organization, "doctor")
            outputs[:] = [line for line in result.output.splitlines() if not line.startswith("ok")]
            return result.exit_code == 0

        has_passed = wait_until(is_healthy, timeout_seconds)
        check_condition(has_passed, f"`doctor` to pass at {organization}", json.dumps(outputs)[:1500])


@contextlib.contextmanager
def open_deployment(federation: Federation) -> Iterator[Deployment]:
    deployment = Deployment(federation)
    try:
        yield deployment
    finally:
        deployment.kill_nodes(*deployment.processes)
