"""A host list, and the configuration of the federation that runs on its hosts."""

import json
import re
import shutil
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HOST_PATTERN = re.compile(
    r"(?P<name>\S+):(?P<port>\d+)\s+(?P<organization>\S+)\s+(?P<cores>[1-9]\d*)"
    r"(?:\s+coordinator=(?P<coordinator_port>\d+)|\s+gateway=(?P<gateway_port>\d+)"
    r"|\s+(?P<avoids>avoids_secret_tasks))*"
)
HOST_SYNTAX = "HOST:PORT ORGANIZATION CORES [coordinator=PORT] [gateway=PORT] [avoids_secret_tasks]"


class BenchmarkError(Exception):
    """An invalid input or a failed command; the message is for the user."""


@dataclass(frozen=True)
class Host:
    name: str
    worker_port: int
    organization: str
    core_count: int
    coordinator_port: int | None
    gateway_port: int | None
    avoids_secret_tasks: bool

    def get_address(self) -> str:
        return f"{self.name}:{self.worker_port}"


def read_hosts(path: Path) -> list[Host]:
    hosts = []
    for line_number, line in enumerate(path.read_text().splitlines(), start=1):
        if not (text := line.partition("#")[0].strip()):
            continue
        if not (match := HOST_PATTERN.fullmatch(text)):
            raise BenchmarkError(f"{path}:{line_number}: expected {HOST_SYNTAX}, got {text!r}")
        hosts.append(
            Host(
                name=match["name"],
                worker_port=int(match["port"]),
                organization=match["organization"],
                core_count=int(match["cores"]),
                coordinator_port=int(match["coordinator_port"]) if match["coordinator_port"] else None,
                gateway_port=int(match["gateway_port"]) if match["gateway_port"] else None,
                avoids_secret_tasks=bool(match["avoids"]),
            )
        )
    return hosts


def run_command(*arguments: object, needs_only_output: bool = False) -> str:
    """Return the command's standard output."""
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if result.returncode != 0 and not (needs_only_output and result.stdout):
        raise BenchmarkError(f"`{' '.join(map(str, arguments[:5]))} ...` failed: {result.stderr[-2000:]}")
    return result.stdout


class Deployment:
    """The directory that `write_deployment` fills, and of which every host has a copy."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.hosts = read_hosts(directory / "hosts.txt")
        paths = json.loads((directory / "paths.json").read_text())
        self.data_directory = Path(paths["data_directory"])
        self.state_root = Path(paths["state_directory"])
        self.federation: dict[str, Any] = tomllib.loads((directory / "federation.toml").read_text())

    def find_host(self, name: str) -> Host:
        """`name` is HOST:PORT, or HOST if it has only one line."""
        matches = [host for host in self.hosts if name in (host.name, host.get_address())]
        if len(matches) != 1:
            raise BenchmarkError(f"{name} matches {len(matches)} lines of the host list, expected 1")
        return matches[0]

    def list_hosts(self, organization: str) -> list[Host]:
        return [host for host in self.hosts if host.organization == organization]

    def get_shard_index(self, host: Host) -> int:
        return self.list_hosts(host.organization).index(host)

    def get_worker_name(self, host: Host) -> str:
        return f"worker{self.get_shard_index(host) + 1}"

    def list_nodes(self, host: Host) -> list[str]:
        return [self.get_worker_name(host)] + (["coordinator"] if host.coordinator_port else [])

    def get_config_path(self, organization: str, name: str) -> Path:
        return self.directory / organization / f"{name}.toml"

    def get_state_directory(self, organization: str, node: str) -> Path:
        return self.state_root / organization / node

    def list_public_tables(self, publisher: str | None = None) -> list[str]:
        default_publisher = self.federation["computing_parties"][0]
        return [
            name
            for name, table in self.federation["tables"].items()
            if table.get("public") and publisher in (None, table.get("publisher", default_publisher))
        ]

    def list_private_tables(self, owner: str) -> list[str]:
        return [name for name, table in self.federation["tables"].items() if owner in table.get("owners", [])]


def initialize_organization(executable: Path, deployment: Deployment, organization: str) -> str:
    """Return the organization's lines of the federation file."""
    hosts = deployment.list_hosts(organization)
    coordinators = [f"{host.name}:{host.coordinator_port}" for host in hosts if host.coordinator_port]
    if len(coordinators) != 1:
        raise BenchmarkError(
            f"{organization} has {len(coordinators)} hosts with coordinator=PORT, expected 1"
        )
    options = [
        f"--organization={organization}",
        f"--directory={deployment.directory / organization}",
        f"--coordinator={coordinators[0]}",
        f"--worker={','.join(host.get_address() for host in hosts)}",
        *(f"--gateway={host.name}:{host.gateway_port}" for host in hosts if host.gateway_port),
        # Nothing uses these listeners, whose derived ports may be those of another node on the host.
        "--postgres-port=0",
        "--web-port=0",
        "--metrics-host=none",
    ]
    federation_lines = run_command(executable, "init", *options)
    (deployment.directory / organization / "ca.key").unlink()
    for host in hosts:
        for node in deployment.list_nodes(host):
            write_node_settings(deployment, host, node)
    return federation_lines


def write_node_settings(
    deployment: Deployment, host: Host, node: str, computing_host_count: int | None = None
) -> None:
    path = deployment.get_config_path(host.organization, node)
    settings = tomllib.loads(path.read_text())
    settings["state_directory"] = str(deployment.get_state_directory(host.organization, node))
    if node != "coordinator":
        settings["import_directory"] = str(deployment.data_directory / host.organization)
        settings["thread_count"] = host.core_count
        settings["avoids_secret_tasks"] = host.avoids_secret_tasks or (
            computing_host_count is not None and deployment.get_shard_index(host) >= computing_host_count
        )
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))


def write_deployment(
    executable: Path,
    directory: Path,
    *,
    host_list: Path,
    federation_file: Path,
    data_directory: Path,
    state_directory: Path,
) -> None:
    """Create `directory`. It holds every organization's private keys, so it is only fit for benchmarks."""
    organizations = tomllib.loads(federation_file.read_text())["organizations"]
    if unknown_names := {host.organization for host in read_hosts(host_list)} - set(organizations):
        raise BenchmarkError(f"{federation_file} has no organization {', '.join(sorted(unknown_names))}")
    directory.mkdir(parents=True)
    shutil.copy(host_list, directory / "hosts.txt")
    shutil.copy(federation_file, directory / "federation.toml")
    paths = {"data_directory": data_directory.absolute(), "state_directory": state_directory.absolute()}
    (directory / "paths.json").write_text(json.dumps(paths, default=str))

    deployment = Deployment(directory)
    text = re.sub(r"^\[organizations\.[\w-]+\]\n", "", federation_file.read_text(), flags=re.MULTILINE) + "\n"
    text += "".join(initialize_organization(executable, deployment, name) for name in organizations)
    for organization in organizations:
        (directory / organization / "federation.toml").write_text(text)
        shutil.copy(federation_file.parent / deployment.federation["schema"], directory / organization)
