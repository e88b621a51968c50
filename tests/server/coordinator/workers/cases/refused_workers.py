"""A coordinator gives no work to a worker of another build, or to one that would store it in plaintext."""

import re
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

from feedback_support import (
    FEEDBACK_SQL,
    STANDBY_KEYS,
    TOTAL_ROWS,
    TOTAL_SQL,
    approve_report,
    load_loans,
    release_feedback,
    start_nodes,
    start_register,
    wait_for_event,
    write_policy,
)
from preloaded_library import compile_preload_prefix
from support import EXECUTABLE, Federation, check_condition, check_rows, check_success, wait_until

# The encryption of a stored file lasts while the file PAUSE_PATH exists.
SLOW_ENCRYPTION_SOURCE = r"""
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
int renameat(int, const char*, int, const char*);
int rename(const char* source, const char* target) {
  while (strstr(source, ".encrypting.tmp") && access("PAUSE_PATH", F_OK) == 0) usleep(50000);
  return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
"""


@contextmanager
def run_worker(executable, config_directory):
    command = [executable, "node", "--config", config_directory / "worker2.toml"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
        try:
            yield
        finally:
            node.kill()


def wait_for_diagnosis(federation: Federation, pattern: str) -> None:
    def has_diagnosis() -> bool:
        return re.search(pattern, federation.run_command("doctor", organization="b").output) is not None

    check_condition(wait_until(has_diagnosis, 60), f"a diagnosis that matches {pattern}", "none")


def set_key(federation: Federation, directory: Path) -> None:
    key_path = federation.directory / federation.write_file("master.key", "ab" * 32)
    key_path.chmod(0o600)
    check_success(federation.run_command("set-key", directory, "--key-file", key_path), "`set-key`")


def case_retired_worker_returns_without_key(federation: Federation) -> None:
    """It stores no rows or shares, `doctor` names the cause, and it joins once it has the key."""
    write_policy(federation)
    start_nodes(federation, worker_count=2)
    directory, machine_directory = federation.state_directory / "b", federation.state_directory / "b_retired"
    federation.control_nodes("kill", "b/worker2")
    check_success(federation.run_command("retire-worker", "worker2", organization="b"), "`retire-worker`")
    shutil.copytree(directory, machine_directory, ignore=shutil.ignore_patterns("state"))
    set_key(federation, directory)
    federation.control_nodes("restart", "b/coordinator", "b/worker1")
    federation.wait_until_healthy("b")

    with run_worker(EXECUTABLE, machine_directory):
        wait_for_diagnosis(federation, "copy encryption/data_key.toml")
        load_loans(federation)
        approve_report(federation, "feedback", FEEDBACK_SQL)
        release_feedback(federation, "night")
    paths = [
        path
        for name in ("segments", "feedback", "outputs")
        for path in federation.state_directory.glob(f"b*/state/worker2/**/{name}/*")
    ]
    check_condition(not paths, "no rows or shares at worker2", paths)
    federation.control_nodes("restart", "b/worker2")
    wait_for_diagnosis(federation, "enabled on coordinator, worker1, worker2")


def case_worker_of_another_build(federation: Federation) -> None:
    """A worker whose executable has another build ID is not live, and `doctor` names both versions."""
    write_policy(federation)
    start_nodes(federation, worker_count=2)
    report = check_success(federation.run_command("doctor", organization="b"), "`doctor`").output
    # The compiler may store the bytes after the first 16 separately.
    prefix = re.findall(r"version (\S+\+[0-9a-f]+)", report)[0][:16].encode()
    executable = federation.directory / "tercet"
    executable.write_bytes(Path(EXECUTABLE).read_bytes().replace(prefix, b"9" + prefix[1:]))
    executable.chmod(0o700)
    federation.control_nodes("kill", "b/worker2")
    with run_worker(executable, federation.state_directory / "b"):
        wait_for_diagnosis(federation, r"runs version 9\S+, not \S+, so it gets no work")
    federation.control_nodes("restart", "b/worker2")
    federation.wait_until_healthy("b")


def case_party_with_only_refused_workers(federation: Federation) -> None:
    """The party is not replaced while its only worker is refused for longer than the replacement timeout."""
    write_policy(federation, "abcde", STANDBY_KEYS)
    start_register(federation)
    approve_report(federation, "total", TOTAL_SQL)
    wait_for_event(federation, "e/coordinator", "standby_party_ready")
    set_key(federation, federation.state_directory / "b")
    federation.control_nodes("restart", "b/coordinator")
    wait_for_event(federation, "b/coordinator", "worker_refused")
    report = federation.run_command("doctor", organization="b").output
    check_condition(re.search(r"encryption +FAILED +disabled on worker1", report), "a failed check", report)
    check_condition(
        "no work goes to worker1" in report and "0 of 1" not in report, "no report of lost replicas", report
    )
    log_path = federation.state_directory / "a/coordinator.log"
    is_replaced = wait_until(lambda: "event=party_replaced" in log_path.read_text(), 18)
    check_condition(not is_replaced, "no replacement", log_path.read_text())
    federation.control_nodes("restart", "b/worker1")
    check_rows(federation.run_query("total.sql"), TOTAL_ROWS)


def case_party_with_encrypting_workers(federation: Federation) -> None:
    """The party is not replaced while its only worker encrypts its files for longer than the timeout."""
    pause_path = federation.directory / federation.write_file("pause", "")
    source = SLOW_ENCRYPTION_SOURCE.replace("PAUSE_PATH", str(pause_path))
    prefix = compile_preload_prefix(federation.directory, source)
    options = [
        f"--federation={write_policy(federation, 'abcde', STANDBY_KEYS)}",
        "--workers=1",
        "--threads=1",
    ]
    result = federation.run_command("dev", "up", *options, "--memory-mib=512", command_prefix=prefix)
    check_success(result, "`dev up`")
    load_loans(federation)
    approve_report(federation, "total", TOTAL_SQL)
    wait_for_event(federation, "e/coordinator", "standby_party_ready")
    set_key(federation, federation.state_directory / "b")
    federation.control_nodes("restart", "b/worker1")
    log_path = federation.state_directory / "a/coordinator.log"
    is_replaced = wait_until(lambda: "event=party_replaced" in log_path.read_text(), 22)
    check_condition(not is_replaced, "no replacement", "the event party_replaced")
    wait_for_diagnosis(federation, "worker worker1 +FAILED +it is encrypting")
    pause_path.unlink()
    check_rows(federation.run_query("total.sql"), TOTAL_ROWS)


def case_standby_with_only_refused_workers(federation: Federation) -> None:
    """A standby party that has no usable worker does not replace a party whose coordinator is reachable."""
    write_policy(federation, "abcde", STANDBY_KEYS)
    start_register(federation)
    approve_report(federation, "total", TOTAL_SQL)
    wait_for_event(federation, "e/coordinator", "standby_party_ready")
    set_key(federation, federation.state_directory / "e")
    federation.control_nodes("restart", "e/coordinator")
    wait_for_event(federation, "e/coordinator", "worker_refused")
    federation.control_nodes("kill", "b/worker1")
    log_path = federation.state_directory / "a/coordinator.log"
    is_replaced = wait_until(lambda: "event=party_replaced" in log_path.read_text(), 25)
    check_condition(not is_replaced, "no replacement", "the event party_replaced")
    federation.control_nodes("restart", "b/worker1")
    check_rows(federation.run_query("total.sql"), TOTAL_ROWS)
