"""`--as-of` still waits for a late owner after the process that lists a query's tables has failed once."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from disk_faults import get_process_id
from recovery import write_approved_query
from slow_compilation import pause_compiler
from support import Federation, check_condition, is_refusal


def check_late_owner(federation: Federation, pause_seconds: int, child_signal: int = signal.SIGCONT) -> None:
    """Pauses the recipient's coordinator and its child during the first run. c delivers only for 12-01."""
    federation.start_nodes("CREATE TABLE t (amount INTEGER);", '[tables.t]\nowners = ["b", "c"]\n')
    federation.load_table("c", "t", "SELECT 1 AS amount", "--as-of", "2026-12-01")
    federation.load_table("b", "t", "SELECT 100 AS amount", "--as-of", "2026-12-02")
    query_file = write_approved_query(federation, "SELECT sum(amount) FROM t", "b", "c")
    arguments = ["run", query_file, "--deadline", "0", "--timeout", "700", "--as-of"]
    coordinator_id = get_process_id(federation, "a/coordinator")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(federation.run_command, *arguments, "2026-12-02", timeout_seconds=900)
        while (child_id := pause_compiler(coordinator_id)) is None:
            check_condition(not future.done(), "a child process", future.done() and future.result())
        os.kill(coordinator_id, signal.SIGSTOP)
        time.sleep(pause_seconds)
        os.kill(child_id, child_signal)
        os.kill(child_id, signal.SIGCONT)
        os.kill(coordinator_id, signal.SIGCONT)
        first_result = future.result()
    federation.load_table("b", "t", "SELECT 1000 AS amount", "--as-of", "2026-12-03")
    result = federation.run_command(*arguments, "2026-12-03")
    check_condition(is_refusal(result, "missing: t of c"), "a missing delivery in the next night", result)
    check_condition(first_result.exit_code != 0, "no answer in the first night", first_result)


def case_aborted_child(federation: Federation) -> None:
    """The child aborts once."""
    check_late_owner(federation, 0, signal.SIGABRT)


def case_short_pause(federation: Federation) -> None:
    """The control."""
    check_late_owner(federation, 1)
