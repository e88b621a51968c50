"""Limits on a command's work that depend neither on the machine's speed nor on its load.

A budget is CPU time in reference seconds, in which the machine runs a fixed computation a fixed number of
times. A slower or busier core needs more CPU time for that computation, and gets a larger budget.
"""

import contextlib
import random
import time

import psutil

from support import Argument, CommandResult, Federation, check_condition

# The CPU time of `measure_slowdown` on an idle core of an AMD EPYC server.
REFERENCE_SECONDS = 0.12


def measure_slowdown() -> float:
    """The CPU seconds per reference second. Like the compiler, this allocates, hashes and sorts."""
    start_seconds = time.thread_time()
    generator = random.Random(0)
    sorted({str(generator.random()): None for _ in range(100_000)})
    return (time.thread_time() - start_seconds) / REFERENCE_SECONDS


def read_cpu_seconds(federation: Federation) -> float:
    """The CPU time of all nodes, and of their running and ended child processes."""
    seconds = 0.0
    for node in federation.get_nodes().values():
        process = psutil.Process(node["process_id"])
        for member in [process, *process.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                times = member.cpu_times()
                seconds += times.user + times.system + times.children_user + times.children_system
    return seconds


def run_within_budget(
    federation: Federation, budget_seconds: float, *arguments: Argument, organization: str | None = None
) -> CommandResult:
    """Runs a command. The client and the nodes together may use `budget_seconds` reference seconds."""
    slowdown = measure_slowdown()
    start_seconds = read_cpu_seconds(federation)
    result = federation.run_command(*arguments, organization=organization, timeout_seconds=300)
    cpu_seconds = read_cpu_seconds(federation) - start_seconds + result.cpu_seconds
    seconds = cpu_seconds / max(slowdown, measure_slowdown())
    check_condition(
        seconds <= budget_seconds,
        f"`tercet {arguments[0]}` to use at most {budget_seconds} reference seconds of CPU time",
        f"{seconds:.1f} and {result}",
    )
    return result
