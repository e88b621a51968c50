"""Failures of the environment are not reported as bugs."""

import resource
import subprocess
from functools import partial

from harness import TIMEOUT_SECONDS, Tercet

MEMORY_LIMIT_BYTES = 256 << 20


def test_a_refused_allocation_gives_exit_code_3(tercet: Tercet) -> None:
    with (tercet.directory / "node.toml").open("wb") as file:
        file.truncate(2 * MEMORY_LIMIT_BYTES)
    limit_memory = partial(resource.setrlimit, resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))
    process = tercet.start("node", "--config=node.toml", preexec_fn=limit_memory, stderr=subprocess.PIPE)
    _, error = process.communicate(timeout=TIMEOUT_SECONDS)
    assert (process.returncode, error) == (3, "error: out of memory\n")
