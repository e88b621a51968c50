"""Checks the error of a command that must time out, without assuming that the machine is fast."""

import re

from support import EXIT_UNAVAILABLE, Argument, CommandResult, Federation, check_condition, wait_until

TIMEOUT_SECONDS = 120


def wait_for_outage_error(
    federation: Federation, pattern: str, *arguments: Argument, organization: str | None = None
) -> None:
    """Repeats a command with a short --timeout until its output matches `pattern`.

    Each attempt must exit with 3. On a slow machine, one can time out before it learns the cause.
    """
    results: list[CommandResult] = []

    def names_cause() -> bool:
        results.append(federation.run_command(*arguments, organization=organization))
        check_condition(results[-1].exit_code == EXIT_UNAVAILABLE, "exit code 3", results[-1])
        return re.search(pattern, results[-1].output) is not None

    check_condition(
        wait_until(names_cause, TIMEOUT_SECONDS), f"an error that matches {pattern!r}", results[-1]
    )
