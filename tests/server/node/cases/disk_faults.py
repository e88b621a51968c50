"""Slow disks, I/O errors, descriptor limits and stalled proxies must cost only time."""

import contextlib
import itertools
import os
import re
import resource
import socket
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from support import (
    EXECUTABLE,
    EXIT_UNAVAILABLE,
    MIB,
    Federation,
    check_condition,
    check_rows,
    check_success,
    wait_until,
)

SCHEMA = "CREATE TABLE t (id BIGINT NOT NULL, amount INTEGER);"
ONE_OWNER = '[tables.t]\nowners = ["b"]\n'
TWO_OWNERS = '[tables.t]\nowners = ["b", "c"]\n'
TOTAL_SQL = "SELECT count(*), sum(amount) FROM t"
# Root ignores file permissions unless it drops these capabilities.
UNPRIVILEGED_PREFIX = (
    [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"]
)


def select_amounts(amount: int) -> str:
    return f"SELECT range AS id, {amount} AS amount FROM range(100)"


def get_node_directory(federation: Federation, node: str) -> Path:
    return federation.state_directory / node.replace("/", "/state/")


def get_process_id(federation: Federation, node: str) -> int:
    return int(federation.get_nodes()[node]["process_id"])


def list_segment_files(federation: Federation, worker: str) -> list[Path]:
    return sorted((get_node_directory(federation, worker) / "segments").glob("*.parquet"))


def start_with_answer(federation: Federation, command_prefix: list[str] | None = None) -> str:
    """Starts a federation whose owners are b and c, runs the batch `first`, and returns its query file."""
    federation.start_nodes(SCHEMA, TWO_OWNERS, command_prefix=command_prefix or [])
    for owner in ("b", "c"):
        federation.load_table(owner, "t", select_amounts(1))
    query_file = federation.write_query(TOTAL_SQL)
    federation.approve_query(query_file, ["b", "c"])
    check_rows(federation.run_query(query_file, "--batch-id", "first"), [["200", "200"]])
    return query_file


@contextlib.contextmanager
def trace_node(federation: Federation, node: str, *options: str | Path) -> Iterator[Path]:
    """Attaches `strace OPTIONS` to all threads of `node`, and yields the path of its output."""
    process_id = get_process_id(federation, node)
    trace_path = federation.directory / "trace"
    command = ["strace", "-f", "-y", "-o", trace_path, "-p", str(process_id), *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            first_line = process.stderr.readline() if process.stderr else ""
            check_condition("attached" in first_line, f"strace to attach to {node}", first_line)
            threading.Thread(target=lambda: process.stderr and process.stderr.read(), daemon=True).start()
            time.sleep(0.5)
            yield trace_path
        finally:
            process.terminate()


def case_slow_removal_deletes_new_snapshot(federation: Federation, delay_seconds: int = 25) -> None:
    """A confirmed snapshot keeps its segments while a slow disk removes a dropped one with equal rows."""
    federation.start_nodes(SCHEMA, ONE_OWNER)
    file_name = federation.write_parquet("rows.parquet", select_amounts(1))
    check_success(federation.add_snapshot("b", "t", file_name), "`snapshot add`")
    version = federation.get_latest_snapshot("b", "t")["version"]
    (segment_file,) = list_segment_files(federation, "b/worker1")
    delay = f"inject=unlink,unlinkat:delay_enter={delay_seconds}s:when=1"
    with trace_node(
        federation, "b/worker1", "-P", segment_file, "-e", "trace=unlink,unlinkat", "-e", delay
    ) as trace:
        check_success(
            federation.run_command("snapshot", "drop", version, organization="b"), "`snapshot drop`"
        )
        wait_until(lambda: "unlink" in trace.read_text(), 20)
        check_success(federation.add_snapshot("b", "t", file_name), "the second `snapshot add`")
        wait_until(lambda: "DELAYED" in trace.read_text(), delay_seconds + 5)
    check_rows(federation.run_approved_sql(TOTAL_SQL, ["b"]), [["100", "100"]])


class ConnectProxy:
    """An HTTP CONNECT proxy on a free port. A stalled tunnel stays open, and forwards no more bytes."""

    def __init__(self) -> None:
        self.tunnel_count = 0
        self._stalled_count = 0
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        threading.Thread(target=self._accept_clients, daemon=True).start()

    def stall_open_tunnels(self) -> None:
        self._stalled_count = self.tunnel_count

    def close(self) -> None:
        for open_socket in self._sockets:
            with contextlib.suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)
            open_socket.close()

    def _accept_clients(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self._sockets[0].accept()[0]
                self.tunnel_count += 1
                threading.Thread(
                    target=self._open_tunnel, args=(client, self.tunnel_count), daemon=True
                ).start()

    def _open_tunnel(self, client: socket.socket, number: int) -> None:
        try:
            host, port = client.recv(4096).split()[1].decode().split(":")
            server = socket.create_connection((host, int(port)))
            client.sendall(b"HTTP/1.1 200 Connected\r\n\r\n")
        except (OSError, IndexError):
            client.close()
            return
        self._sockets += [client, server]
        threading.Thread(target=self._relay_bytes, args=(server, client, number), daemon=True).start()
        self._relay_bytes(client, server, number)

    def _relay_bytes(self, source: socket.socket, target: socket.socket, number: int) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if number <= self._stalled_count:
                    return
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def check_stalled_tunnel(
    federation: Federation, node: str, organization: str, is_stalled: bool = True
) -> None:
    """Stalls the open tunnels from `node` to `organization`, and expects a batch to finish within 120 s."""
    query_file = start_with_answer(federation)
    with contextlib.closing(ConnectProxy()) as proxy:
        path = federation.state_directory / f"{node}.toml"
        path.write_text(
            re.sub(rf'(?m)^{organization} = ".*"$', f'{organization} = "{proxy.address}"', path.read_text())
        )
        federation.control_nodes("restart", node)
        check_rows(federation.run_query(query_file), [["200", "200"]])
        check_condition(proxy.tunnel_count, f"{node} to use the proxy", "no tunnel")
        if is_stalled:
            proxy.stall_open_tunnels()
        result = federation.run_command(
            "submit", query_file, "--batch-id", "second", "--timeout", 120, timeout_seconds=250
        )
        check_success(result, "`submit` within 120 s")
        has_ended = federation.wait_for_batch("second", timeout_seconds=120)
        waiting_for = federation.get_status("second")["waiting_for"]
        check_condition(has_ended, "an outcome within 120 s", f"a batch that waits for {waiting_for}")


def case_stalled_tunnel_of_coordinator(federation: Federation) -> None:
    """The sequencer replaces a proxy tunnel that forwards nothing, if new tunnels work."""
    check_stalled_tunnel(federation, "a/coordinator", "b")


def case_stalled_tunnel_of_worker(federation: Federation) -> None:
    """A worker replaces a proxy tunnel that forwards nothing, if new tunnels work."""
    check_stalled_tunnel(federation, "b/worker1", "c")


def case_purge_after_crash_during_write(federation: Federation, is_killed: bool = True) -> None:
    """`purge` leaves no copy of an answer, also if the coordinator was killed while it stored the answer."""
    query_file = start_with_answer(federation)
    answer_directory = get_node_directory(federation, "a/coordinator") / "answers"
    with trace_node(federation, "a/coordinator", "-e", "trace=rename", "-e", "inject=rename:delay_enter=2s"):
        check_success(federation.run_command("submit", query_file, "--batch-id", "second"), "`submit`")
        wait_until(lambda: list(answer_directory.glob("*.tmp")), 60)
        if is_killed:
            federation.control_nodes("kill", "a/coordinator")
    if is_killed:
        federation.control_nodes("restart", "a/coordinator")
    federation.wait_for_batch("second", timeout_seconds=60)
    check_success(federation.run_command("purge", "first", "second"), "`purge`")
    is_empty = wait_until(lambda: not os.listdir(answer_directory), 120)
    check_condition(is_empty, "no file in answers/", os.listdir(answer_directory))


def check_unreadable_value(federation: Federation, node: str, directory_name: str, mode: int = 0) -> None:
    """Makes the only file in `directory_name` of `node` unreadable, and restarts the node."""
    query_file = start_with_answer(federation, UNPRIVILEGED_PREFIX)
    (path,) = (get_node_directory(federation, node) / directory_name).iterdir()
    path.write_bytes(b"corrupt")
    path.chmod(mode)
    federation.control_nodes("restart", node)
    result = federation.run_command("snapshot", "list", "--timeout", 30, organization=node.split("/")[0])
    check_success(result, "`snapshot list`")
    check_rows(federation.run_query(query_file), [["200", "200"]])


def case_unreadable_answer(federation: Federation) -> None:
    """A recipient that cannot read the file of an old answer still serves commands and new answers."""
    check_unreadable_value(federation, "a/coordinator", "answers")


def case_unreadable_output_shares(federation: Federation) -> None:
    """A party that cannot read the shares of an old output still serves commands."""
    check_unreadable_value(federation, "b/coordinator", "outputs")


def case_read_error_during_delivery(federation: Federation) -> None:
    """An EIO on the worker's copy of a valid file is retried, or gives exit code 3."""
    federation.start_nodes(SCHEMA, ONE_OWNER)
    file_name = federation.write_parquet("rows.parquet", select_amounts(1))
    with trace_node(federation, "b/worker1", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO:when=1"):
        result = federation.add_snapshot("b", "t", file_name)
    check_condition(result.exit_code in (0, EXIT_UNAVAILABLE), "exit code 0 or 3", result)


def case_descriptor_limit_during_submission(federation: Federation, min_free_count: int = 1) -> None:
    """A coordinator that reaches its descriptor limit while it compiles a query does not abort."""
    start_with_answer(federation)
    process_id = get_process_id(federation, "a/coordinator")
    hard_limit = resource.prlimit(process_id, resource.RLIMIT_NOFILE)[1]
    for free_count in range(min_free_count, min_free_count + 5):
        query_file = federation.write_query(f"SELECT max(amount) + {free_count} FROM t")
        federation.approve_query(query_file, ["b", "c"])
        used_descriptors = set(map(int, os.listdir(f"/proc/{process_id}/fd")))
        free_descriptors = (number for number in itertools.count() if number not in used_descriptors)
        limit = next(itertools.islice(free_descriptors, free_count, None))
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (limit, hard_limit))
        federation.run_command("submit", query_file, "--batch-id", free_count, "--timeout", 2)
        check_condition(not federation.list_crashes(), "no node to crash", federation.list_crashes())
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def case_failed_directory_sync(federation: Federation) -> None:
    """A segment is not confirmed before a sync of its directory has succeeded."""
    federation.start_nodes(SCHEMA, ONE_OWNER)
    file_name = federation.write_parquet("rows.parquet", select_amounts(1))
    directory = get_node_directory(federation, "b/worker1") / "segments"
    with trace_node(
        federation, "b/worker1", "-P", directory, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"
    ) as trace:
        result = federation.add_snapshot("b", "t", file_name, "--timeout", 10)
    syncs = re.findall(r"fsync.* (= .*)", trace.read_text())
    check_condition(
        result.exit_code == EXIT_UNAVAILABLE, f"exit code 3 after the fsync results {syncs}", result
    )


def case_two_workers_in_one_state_directory(federation: Federation) -> None:
    """Two workers that are configured with one state directory do not count as two replicas."""
    federation.start_nodes(SCHEMA, ONE_OWNER, worker_count=2)
    federation.load_table("b", "t", select_amounts(1))
    path = federation.state_directory / "b/worker2.toml"
    path.write_text(path.read_text().replace('"state/worker2"', '"state/worker1"'))
    federation.permitted_crash_count = 1000  # the second worker may refuse to start
    federation.run_command("dev", "restart", "b/worker2")
    time.sleep(8)
    result = federation.run_command("doctor", organization="b")
    check_condition(
        result.exit_code != 0,
        "`doctor` to fail",
        f"exit code 0 with {re.findall('.*replica.*', result.output)}",
    )


def case_repair_avoids_full_worker(federation: Federation, file_size_limit: int = 0) -> None:
    """A segment whose worker is down is copied to one with free space, also if another's disk is full."""
    federation.start_nodes(SCHEMA, ONE_OWNER, worker_count=4)
    federation.load_table("b", "t", select_amounts(1))
    workers = [f"b/worker{number}" for number in range(1, 5)]
    holders = [worker for worker in workers if list_segment_files(federation, worker)]
    full_worker, free_worker = (worker for worker in workers if worker not in holders)
    limits = (file_size_limit, resource.RLIM_INFINITY)
    resource.prlimit(get_process_id(federation, full_worker), resource.RLIMIT_FSIZE, limits)
    federation.control_nodes("kill", holders[0])
    is_copied = wait_until(
        lambda: any(list_segment_files(federation, w) for w in (full_worker, free_worker)), 60
    )
    check_condition(is_copied, f"a replica on {free_worker} within 60 s", "none")


def case_upload_of_killed_client(federation: Federation) -> None:
    """A worker deletes the upload of a `snapshot add` that was killed, within 90 s."""
    federation.start_nodes(SCHEMA, ONE_OWNER)
    file_name = federation.write_file("rows.csv", "id,amount\n" + "1,1\n" * 5_000_000)
    upload_directory = get_node_directory(federation, "b/worker1") / "uploads"
    command = [EXECUTABLE, "snapshot", "add", "t", file_name, "--as", "b"]
    with subprocess.Popen(command, cwd=federation.directory, env=federation._environment) as process:
        wait_until(lambda: list(upload_directory.glob("*/*rows.csv")), 30)
        process.terminate()
    is_deleted = wait_until(lambda: not list(upload_directory.glob("*/*rows.csv")), 90)
    check_condition(is_deleted, "no upload after 90 s", [path.name for path in upload_directory.glob("*/*")])


def case_low_memory_during_start(
    federation: Federation, limits_mib: Sequence[int] = range(32, 400, 16)
) -> None:
    """A coordinator that starts under a memory limit exits, or serves commands once the limit is removed."""
    federation.start_nodes(SCHEMA, ONE_OWNER)
    federation.control_nodes("kill", "b/coordinator")
    node_command = [EXECUTABLE, "node", "--config", federation.state_directory / "b/coordinator.toml"]
    for limit_mib in limits_mib:
        command = ["prlimit", f"--data={limit_mib * MIB}:unlimited", f"--stack={8 * MIB}", *node_command]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                if wait_until(lambda: process.poll() is not None, 3):
                    continue
                resource.prlimit(process.pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
                result = federation.run_command("snapshot", "list", "--timeout", 30, organization="b")
                check_success(result, f"`snapshot list` after a start with {limit_mib} MiB")
                return
            finally:
                process.kill()
