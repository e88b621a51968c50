"""A node that cannot create a thread at its start repeats the start, and never hangs."""

import secrets
import subprocess

from support import EXECUTABLE, Federation, check_condition, check_rows, check_success, wait_until

MAX_THREAD_COUNT = 64


def start_without_thread(federation: Federation, node: str, index: int) -> str:
    """Starts `node`, refuses its main thread's thread creation `index`, kills it, and returns its log."""
    log_path = federation.directory / "start.log"
    command = ["strace", "-D", "-o", "/dev/null", "-e", "trace=clone,clone3"]
    command += ["-e", f"inject=clone,clone3:error=EAGAIN:when={index}"]
    command += [str(EXECUTABLE), "node", "--config", str(federation.state_directory / f"{node}.toml")]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        has_ended = wait_until(
            lambda: process.poll() is not None or "node_started" in log_path.read_text(), 60
        )
        exit_code = process.poll()
        process.kill()
    check_condition(has_ended, f"a start after the refusal of thread {index}", "a node that hangs")
    log_text = log_path.read_text()
    check_condition(exit_code is None, f"no exit without thread {index}", f"{exit_code}: {log_text}")
    return log_text


def check_refused_threads(federation: Federation, node: str) -> None:
    """Starts `node` once for each of its main thread's threads, and refuses the creation of that one."""
    federation.start_nodes("CREATE TABLE t (n INTEGER);", '[tables.t]\nowners = ["b"]\n')
    federation.control_nodes("kill", node)
    for index in range(1, MAX_THREAD_COUNT):
        if "event=start_failed" not in start_without_thread(federation, node, index):
            check_condition(index > 3, "the first threads to be refused", index)
            return


def case_refused_thread_of_coordinator(federation: Federation) -> None:
    """A coordinator starts whichever of its first threads is refused once."""
    check_refused_threads(federation, "a/coordinator")


def case_refused_thread_of_worker(federation: Federation) -> None:
    """A worker starts whichever of its first threads is refused once."""
    check_refused_threads(federation, "b/worker1")


def case_refused_thread_during_encryption(federation: Federation) -> None:
    """The first start after `set-key` repeats the encryption of the stored files, and loses none."""
    federation.start_nodes("CREATE TABLE t (n INTEGER);", '[tables.t]\nowners = ["b"]\n')
    for value in range(4):
        federation.load_table("b", "t", f"SELECT {value} AS n")
    federation.control_nodes("kill", "b/worker1")
    key_file = federation.write_file("master.key", secrets.token_hex(32))
    check_success(federation.run_command("set-key", "state/b", "--key-file", key_file), "`set-key`")
    log_text = start_without_thread(federation, "b/worker1", 3)
    check_condition(log_text.count("event=encryption_enabled") == 2, "a repeated encryption", log_text)
    federation.control_nodes("restart", "b/worker1")
    query_file = federation.write_query("SELECT sum(n) FROM t")
    federation.approve_query(query_file, "b")
    check_rows(federation.run_query(query_file), [["3"]])
