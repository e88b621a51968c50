"""Benchmark a federation on the machines of a host list. docs/benchmarks.md has the steps.

Each subcommand acts on the machine that it runs on, so any launcher can distribute them.
"""

import argparse
import json
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import timeline
from answers import find_wrong_answers
from binding_resource import summarize_binding_resource
from deployment import (
    HOST_SYNTAX,
    BenchmarkError,
    Deployment,
    run_command,
    write_deployment,
    write_node_settings,
)
from nightly import DEFAULT_EXECUTABLE, clear_index_cache, print_figures

POLL_SECONDS = 0.5
SAMPLE_SECONDS = 1
# For nodes that start later than the command's own host.
COMMAND_TIMEOUT_SECONDS = 300


class User:
    """The owner of one organization."""

    def __init__(self, executable: Path, deployment: Deployment, organization: str) -> None:
        self.executable = executable
        config_path = deployment.get_config_path(organization, "user")
        self.options = [f"--config={config_path}", f"--timeout={COMMAND_TIMEOUT_SECONDS}"]

    def run_command(self, *arguments: object) -> str:
        return run_command(self.executable, *arguments, *self.options)

    def request_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--format=json"))

    def audit_batch(self, batch_id: str) -> Any:
        """Also returns a report with missing ledgers, for which `tercet audit` fails."""
        arguments = ["audit", batch_id, "--format=json", *self.options]
        return json.loads(run_command(self.executable, *arguments, needs_only_output=True))


def configure_hosts(arguments: argparse.Namespace) -> None:
    write_deployment(
        arguments.executable,
        arguments.deployment,
        host_list=arguments.host_list,
        federation_file=arguments.federation,
        data_directory=arguments.data_directory,
        state_directory=arguments.state_directory,
    )


def generate_shard(arguments: argparse.Namespace) -> None:
    deployment = Deployment(arguments.deployment)
    host = deployment.find_host(arguments.host)
    command = [sys.executable, *arguments.generator, f"--output-directory={deployment.data_directory}"]
    if host.coordinator_port and deployment.list_public_tables(host.organization):
        run_command(*command, "--organization=public")
    if deployment.list_private_tables(host.organization):
        shard_options = [
            f"--shard={deployment.get_shard_index(host)}",
            f"--shard-count={len(deployment.list_hosts(host.organization))}",
        ]
        run_command(*command, f"--organization={host.organization}", *shard_options)


def serve_nodes(arguments: argparse.Namespace) -> None:
    deployment = Deployment(arguments.deployment)
    host = deployment.find_host(arguments.host)
    nodes = deployment.list_nodes(host)
    write_node_settings(deployment, host, deployment.get_worker_name(host), arguments.computing_hosts)
    state_directories = [deployment.get_state_directory(host.organization, node) for node in nodes]
    import_directory = deployment.data_directory / host.organization
    for directory in [arguments.output_directory, import_directory, *state_directories]:
        directory.mkdir(parents=True, exist_ok=True)
    sampler = timeline.HostSampler(host.organization, state_directories, arguments.output_directory)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with ExitStack() as stack:
        processes = []
        for node in nodes:
            log = stack.enter_context(
                (arguments.output_directory / f"{host.organization}-{node}.log").open("a")
            )
            config_option = f"--config={deployment.get_config_path(host.organization, node)}"
            command = [arguments.executable, "node", config_option]
            processes.append(stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log)))
            stack.callback(processes[-1].terminate)
        if host.gateway_port:
            gateway_directory = deployment.directory / host.organization / "gateway"
            gateway = subprocess.Popen(["traefik", "--configFile=traefik.toml"], cwd=gateway_directory)
            processes.append(stack.enter_context(gateway))
            stack.callback(gateway.kill)
        while all(process.poll() is None for process in processes):
            sampler.append_sample(process.pid for process in processes)
            time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)
    raise BenchmarkError(f"a node of {arguments.host} exited; its log is in {arguments.output_directory}")


def load_snapshots(arguments: argparse.Namespace) -> None:
    deployment = Deployment(arguments.deployment)
    host = deployment.find_host(arguments.host)
    if not host.coordinator_port:
        return
    user = User(arguments.executable, deployment, host.organization)
    for table in deployment.list_public_tables(host.organization):
        user.run_command("snapshot", "add", table, deployment.data_directory / "public" / table)
    # A private table's domains may refer to public tables.
    public_tables = set(deployment.list_public_tables())
    while not public_tables <= {snapshot["table"] for snapshot in user.request_json("snapshot", "list")}:
        time.sleep(POLL_SECONDS)

    command = ["snapshot", "add", f"--on-workers={len(deployment.list_hosts(host.organization))}"]
    start_time = time.monotonic()
    if deployment.list_public_tables(host.organization):
        for table in deployment.list_private_tables(host.organization):
            user.run_command(*command, table, table)
    elif deployment.list_private_tables(host.organization):
        user.run_command(*command, "--all", ".")
    print(f"{host.organization}: snapshots added in {time.monotonic() - start_time:.1f} s")


def approve_queries(arguments: argparse.Namespace) -> None:
    deployment = Deployment(arguments.deployment)
    host = deployment.find_host(arguments.host)
    if host.coordinator_port:
        User(arguments.executable, deployment, host.organization).run_command(
            "approve", "--allow-detail", *arguments.queries
        )


def clear_host_cache(arguments: argparse.Namespace) -> None:
    deployment = Deployment(arguments.deployment)
    host = deployment.find_host(arguments.host)
    clear_index_cache(deployment.get_state_directory(host.organization, deployment.get_worker_name(host)))


def measure_batch(user: User, batch_id: str, queries: list[Path]) -> dict[str, Any]:
    """Return the batch's times from the start of its submission, which are late by up to one poll."""
    start_time = time.time()
    status = user.request_json("submit", f"--batch-id={batch_id}", *queries)
    query_seconds: dict[str, float] = {}
    while len(query_seconds) < len(queries):
        time.sleep(POLL_SECONDS)
        status = user.request_json("status", batch_id)
        for query in status["queries"]:
            if query["state"] != "running":
                query_seconds.setdefault(query["name"], round(time.time() - start_time, 1))
    seconds = max(query_seconds.values())
    return {
        "start_time": start_time,
        "seconds": seconds,
        "rounds": status["rounds"],
        "query_seconds": query_seconds,
    }


def read_link_bytes(executable: Path, deployment: Deployment, batch_id: str) -> Counter[timeline.Link]:
    link_bytes: Counter[timeline.Link] = Counter()
    for sender in deployment.federation["organizations"]:
        report = User(executable, deployment, sender).audit_batch(batch_id)
        for ledger in report["missing_ledgers"]:
            print(f"warning: the roofline lacks the bytes of a lost ledger of {sender}/{ledger['node']}")
        for row in report["egress"]:
            link_bytes[sender, row["recipient"]] += row["byte_count"]
    return link_bytes


def get_network(arguments: argparse.Namespace) -> timeline.Network:
    return timeline.Network(arguments.bandwidth_mbit, arguments.organization_mbit, arguments.delay_ms)


def run_batch(arguments: argparse.Namespace) -> None:
    deployment = Deployment(arguments.deployment)
    user = User(arguments.executable, deployment, deployment.federation["recipients"][0])
    if arguments.batch_id in (status["batch_id"] for status in user.request_json("status")):
        raise BenchmarkError(f"the batch {arguments.batch_id} exists; pass another --batch-id")
    batch = measure_batch(user, arguments.batch_id, arguments.queries)
    batch["computing_parties"] = deployment.federation["computing_parties"]
    answer_directory = arguments.output_directory / arguments.batch_id
    answer_directory.mkdir(parents=True)
    (arguments.output_directory / f"{arguments.batch_id}.json").write_text(json.dumps(batch, indent=1))
    user.run_command("fetch", arguments.batch_id, f"--output-directory={answer_directory}")
    wrong_names = find_wrong_answers(arguments.queries, answer_directory, arguments.expected_directory)
    query_count = len(arguments.queries)
    print_figures(
        {
            "answers equal to DuckDB's": f"{query_count - len(wrong_names)} of {query_count}",
            "answers after, s": " ".join(
                f"{seconds:g}" for seconds in sorted(batch["query_seconds"].values())
            ),
        }
    )
    if wrong_names:
        raise BenchmarkError(f"wrong answers: {', '.join(wrong_names)}")
    link_bytes = read_link_bytes(arguments.executable, deployment, arguments.batch_id)
    print_figures(timeline.summarize_roofline(batch, link_bytes, get_network(arguments)))


def print_report(arguments: argparse.Namespace) -> None:
    batch_paths = list(arguments.directory.rglob(f"{arguments.batch_id}.json"))
    if len(batch_paths) != 1:
        raise BenchmarkError(f"found {len(batch_paths)} files named {arguments.batch_id}.json, expected 1")
    batch = json.loads(batch_paths[0].read_text())
    start_time = batch["start_time"]
    samples = timeline.read_samples(arguments.directory, start_time, start_time + batch["seconds"])
    if not any(sample.sent_bytes for sample in samples):
        raise BenchmarkError(f"{arguments.directory} has no samples from the time of the batch")
    bytes_per_second = arguments.bandwidth_mbit * timeline.BYTES_PER_MBIT
    roofline = timeline.summarize_roofline(batch, timeline.sum_link_bytes(samples), get_network(arguments))
    binding_resource = summarize_binding_resource(batch, samples, get_network(arguments))
    print_figures(roofline | binding_resource | timeline.summarize_peaks(samples))
    print("\n" + timeline.format_link_table(samples) + "\n")
    print(timeline.format_timeline(batch, samples, bytes_per_second, arguments.interval_seconds))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE, help="the build to measure")
    subparsers = parser.add_subparsers(required=True)

    def add_command(name: str, function: object, summary: str, *operands: str) -> argparse.ArgumentParser:
        command = subparsers.add_parser(name, help=summary, description=summary)
        command.set_defaults(function=function)
        if "deployment" in operands:
            command.add_argument("deployment", type=Path, help="the directory that `configure` creates")
        if "host" in operands:
            command.add_argument("host", help="this machine in the host list: HOST or HOST:PORT")
        if "queries" in operands:
            command.add_argument("queries", type=Path, nargs="+", help="SQL files")
        if "network" in operands:
            command.add_argument("--bandwidth-mbit", type=float, default=1000, help="per directed link")
            command.add_argument("--organization-mbit", type=float, help="of all links of an organization")
            command.add_argument("--delay-ms", type=float, default=30, help="each way")
        return command

    command = add_command("configure", configure_hosts, "anywhere: write all configurations", "deployment")
    command.add_argument("--host-list", type=Path, required=True, help=f"lines of {HOST_SYNTAX}")
    command.add_argument("--federation", type=Path, required=True, help="the policy, without addresses")
    command.add_argument("--data-directory", type=Path, required=True, help="for each host's generated files")
    command.add_argument("--state-directory", type=Path, required=True, help="for each host's nodes")

    command = add_command(
        "generate", generate_shard, "on each host: generate its shard", "deployment", "host"
    )
    command.add_argument("generator", nargs=argparse.REMAINDER, help="a Python script and its options")

    command = add_command(
        "serve", serve_nodes, "on each host: run its nodes until SIGTERM", "deployment", "host"
    )
    command.add_argument("--output-directory", type=Path, required=True, help="for logs and samples")
    command.add_argument(
        "--computing-hosts", type=int, help="only so many first hosts of each party take secret tasks"
    )

    add_command("load", load_snapshots, "on each coordinator: add the snapshots", "deployment", "host")
    add_command("approve", approve_queries, "on each coordinator: approve", "deployment", "host", "queries")
    add_command(
        "clear-cache", clear_host_cache, "on each host: make the next batch cold", "deployment", "host"
    )

    command = add_command(
        "run", run_batch, "at the recipient: time and check a batch", "deployment", "queries", "network"
    )
    command.add_argument("--batch-id", required=True)
    command.add_argument("--expected-directory", type=Path, required=True, help="DuckDB's answers")
    command.add_argument("--output-directory", type=Path, required=True, help="for the answers and times")

    command = add_command(
        "report", print_report, "anywhere: print a batch's roofline and timeline", "network"
    )
    command.add_argument("directory", type=Path, help="holds copies of all hosts' output directories")
    command.add_argument("--batch-id", required=True)
    command.add_argument("--interval-seconds", type=int, default=10, help="per line of the timeline")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        arguments.function(arguments)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
