"""The read of one stored answer hangs, as on a stalled disk."""

import contextlib
import os
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from disk_faults import get_node_directory, start_with_answer
from support import CommandResult, Federation, check_condition, check_rows, check_success, wait_until


@contextlib.contextmanager
def stall_fetch(federation: Federation, path: Path) -> Iterator[Future[CommandResult]]:
    """Starts a fetch of the batch `first`, whose read of `path` hangs until the context ends."""
    path.unlink()
    os.mkfifo(path)  # a read blocks until the last writer closes it
    descriptors: list[int] = []

    def open_writer() -> bool:
        try:
            descriptors.append(os.open(path, os.O_WRONLY | os.O_NONBLOCK))
        except OSError:
            return False  # there is no reader yet
        return True

    with ThreadPoolExecutor() as executor:
        fetch = executor.submit(federation.run_command, "fetch", "first", "--format=csv", "--timeout=120")
        check_condition(wait_until(open_writer, 60), f"a read of {path}", "a timeout")
        try:
            yield fetch
        finally:
            path.unlink()
            path.write_bytes(b"")  # counts as corrupt
            os.close(descriptors[0])


def case_other_answers_stay_available(federation: Federation) -> None:
    """Meanwhile other answers are stored and fetched, and the fetch succeeds once its read returns."""
    query_file = start_with_answer(federation)
    (path,) = (get_node_directory(federation, "a/coordinator") / "answers").iterdir()
    with stall_fetch(federation, path) as fetch:
        check_rows(federation.run_query(query_file, "--batch-id=second", "--timeout=40"), [["200", "200"]])
        check_condition(not fetch.done(), "a fetch that waits for its read", "a finished one")
    check_rows(fetch.result(), [["200", "200"]])


def case_other_purged_answers_are_deleted(federation: Federation) -> None:
    """A purge deletes the other files at once, and the stalled one after its read."""
    query_file = start_with_answer(federation)
    directory = get_node_directory(federation, "a/coordinator")
    (path,) = (directory / "answers").iterdir()
    check_rows(federation.run_query(query_file, "--batch-id=second"), [["200", "200"]])

    def check_remaining_files(expected_paths: list[Path]) -> None:
        def list_files() -> list[Path]:
            return [*directory.glob("answers/*"), *directory.glob("outputs/*")]

        is_deleted = wait_until(lambda: list_files() == expected_paths, 60)
        check_condition(is_deleted, f"only the files {expected_paths}", list_files())

    with stall_fetch(federation, path):
        check_success(federation.run_command("purge", "first", "second"), "`purge`")
        check_remaining_files([path])
    check_remaining_files([])
