"""The read of one stored answer hangs, as on a stalled disk."""

import os
from concurrent.futures import ThreadPoolExecutor

from disk_faults import get_node_directory, start_with_answer
from support import Federation, check_condition, check_rows, wait_until


def case_other_answers_stay_available(federation: Federation) -> None:
    """Meanwhile other answers are stored and fetched, and the fetch succeeds once its read returns."""
    query_file = start_with_answer(federation)
    (path,) = (get_node_directory(federation, "a/coordinator") / "answers").iterdir()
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
            check_rows(
                federation.run_query(query_file, "--batch-id=second", "--timeout=40"), [["200", "200"]]
            )
            check_condition(not fetch.done(), "a fetch that waits for its read", "a finished one")
        finally:
            path.unlink()
            os.close(descriptors[0])
        check_rows(fetch.result(), [["200", "200"]])
