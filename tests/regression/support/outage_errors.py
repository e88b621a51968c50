"""Checks the error of a command that must time out, without assuming that the machine is fast."""

import re
from collections.abc import Callable

from support import EXIT_UNAVAILABLE, Argument, CommandResult, Federation, check_condition, wait_until

TIMEOUT_SECONDS = 120
# A call of the command itself, to a node of its own organization, timed out without a response.
NO_RESPONSE_PATTERN = (
    r"(?m)^error: (the coordinator does not respond: |cannot upload \S+ to worker \w+: )?"
    r"call to {organization} at \S+ failed: (no response within \d+ ms|no TLS handshake within \d+ s)(;|$)"
)


def wait_for_outage_error(
    federation: Federation,
    pattern: str,
    *arguments: Argument,
    organization: str,
    check_no_response: Callable[[CommandResult], None] = lambda result: None,
) -> None:
    """Repeats a command with a short --timeout until its output matches `pattern`.

    Each attempt must exit with 3. On a slow machine, one can time out before it learns the cause: it must
    then match NO_RESPONSE_PATTERN, and is passed to `check_no_response`.
    """
    expected = f"an error that matches {pattern!r}"
    results: list[CommandResult] = []

    def names_cause() -> bool:
        result = federation.run_command(*arguments, organization=organization)
        results.append(result)
        check_condition(result.exit_code == EXIT_UNAVAILABLE, "exit code 3", result)
        if re.search(pattern, result.output):
            return True
        has_no_response = re.search(NO_RESPONSE_PATTERN.format(organization=organization), result.stderr)
        check_condition(has_no_response, f"{expected}, or a call without a response", result)
        check_no_response(result)
        return False

    check_condition(wait_until(names_cause, TIMEOUT_SECONDS), expected, results[-1])
