"""The segment lists of earlier releases have no hashes of rows."""

from released_state import restore_state
from support import CommandResult, Federation, check_condition, is_refusal
from upgrade import REGISTRY_POLICY, REGISTRY_SCHEMA


def append_stored_rows(federation: Federation) -> CommandResult:
    restore_state(federation, "c6e175e_answers")
    federation.start_nodes(REGISTRY_SCHEMA, REGISTRY_POLICY, worker_count=2)
    content = "customer\n" + "".join(f"{customer}\n" for customer in range(11))
    return federation.add_snapshot("a", "registry", federation.write_file("rows.csv", content), "--append")


def case_first_append_warns(federation: Federation) -> None:
    """Appending the stored rows in another format is refused or causes a warning."""
    result = append_stored_rows(federation)
    check_condition(
        is_refusal(result, "already added") or "earlier release" in result.stderr, "a warning", result
    )


def case_rows_of_earlier_release_are_refused(federation: Federation) -> None:
    """It is refused."""
    result = append_stored_rows(federation)
    check_condition(is_refusal(result, "already added"), "a refusal", result)
