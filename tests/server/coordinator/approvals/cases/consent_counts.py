"""How often an owner must consent after runs without it."""

import controlled_inputs
from controlled_inputs import SCHEMA, TABLES, WATCHED_SQL, approve_sql, publish_watched, run_report
from repeated_deliveries import deliver_bank
from repeated_rows_and_absences import ABSENCE_REFUSAL, TEMPLATE_SQL, repeat_rows
from support import Federation, check_condition, check_success, is_refusal


def run_with_consent(federation: Federation, sql: str, terms: list[str], *options: str) -> int:
    """Returns 1 if d had to approve again."""
    result = run_report(federation, *options)
    needs_consent = is_refusal(result, ABSENCE_REFUSAL)
    if needs_consent:
        approve_sql(federation, sql, *terms, owners="d")
        result = run_report(federation, *options)
    check_success(result, "the run with d")
    return int(needs_consent)


def count_template_consents(federation: Federation, delivering_banks: str) -> list[int]:
    federation.start_nodes(SCHEMA, TABLES.format(rules=""), "abcd")
    repeat_rows(federation)
    approve_sql(federation, TEMPLATE_SQL, "--allow-changed-inputs", "--allow-absent=d", owners="bc")
    approve_sql(federation, TEMPLATE_SQL, owners="d")
    check_success(run_report(federation, "--param=end=120", "--without=d"), "the run without d")
    consents = []
    for night in range(4):
        for bank in delivering_banks:
            deliver_bank(federation, bank, "100 + i")
        deliver_bank(federation, "d", f"{200 + night} + i")
        consents.append(run_with_consent(federation, TEMPLATE_SQL, [], f"--param=end={140 + night}"))
    return consents


def case_owner_keeps_its_snapshot(federation: Federation) -> None:
    """Each new argument needs d's consent while c keeps the snapshot of the run without d."""
    consents = count_template_consents(federation, "b")
    check_condition(consents == [1, 1, 1, 1], "one consent per argument", consents)


def case_owners_repeat_their_rows(federation: Federation) -> None:
    """One consent suffices if b and c deliver the same rows again."""
    consents = count_template_consents(federation, "bc")
    check_condition(consents == [1, 0, 0, 0], "one consent for one run without d", consents)


def check_watch_list_nights(federation: Federation, run_count: int) -> None:
    controlled_inputs.start_banks(federation)
    publish_watched(federation, 50)
    terms = ["--allow-changing=watched"]
    approve_sql(federation, WATCHED_SQL, *terms, "--allow-absent=d", owners="bc")
    approve_sql(federation, WATCHED_SQL, *terms, owners="d")
    for _ in range(run_count):
        check_success(run_report(federation, "--without=d"), "the run without d")
    consents = []
    for night in range(4):
        repeat_rows(federation)
        deliver_bank(federation, "d", f"{200 + night} + i")
        publish_watched(federation, 60 + night)
        consents.append(run_with_consent(federation, WATCHED_SQL, terms))
    check_condition(consents == [1, 0, 0, 0], "one consent for one distinct answer without d", consents)


def case_repeated_run_without_owner(federation: Federation) -> None:
    """Repetitions of one run on the same snapshots need no further consent."""
    check_watch_list_nights(federation, 3)


def case_single_run_without_owner(federation: Federation) -> None:
    """The control run."""
    check_watch_list_nights(federation, 1)
