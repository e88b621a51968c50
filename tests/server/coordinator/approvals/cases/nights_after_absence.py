"""One consented run without d blocks no later night on which d delivers new rows."""

from controlled_inputs import SAME_ROWS, SCHEMA, TABLES, approve_sql, check_refusal, run_report
from repeated_deliveries import deliver_bank
from repeated_rows_and_absences import ABSENCE_REFUSAL, TEMPLATE_SQL, repeat_rows
from support import CommandResult, Federation, check_rows, check_success

SQL = """-- param $as_of DATE BETWEEN '2026-01-01' AND '2026-12-31'
-- param $end BIGINT BETWEEN 110 AND 190
SELECT sum(amount) FROM loans WHERE amount < $end AND DATE '2025-12-01' < $as_of"""


def run_nights(federation: Federation, *, has_absence: bool, has_two_runs: bool) -> None:
    """b and c deliver the same rows each night, and d new ones. d consents once more, after its absence."""
    federation.start_nodes(SCHEMA, TABLES.format(rules=""), "abcd")
    terms = ["--allow-changed-inputs"] if has_two_runs else []
    approve_sql(federation, SQL, *terms, "--allow-absent=d", owners="bc")
    approve_sql(federation, SQL, *terms, owners="d")
    for day in range(1, 5):
        date = f"--as-of=2026-01-0{day}"
        is_absent = has_absence and day == 1
        for bank in "bc":
            deliver_bank(federation, bank, "100 + i", date)
        if not is_absent:
            deliver_bank(federation, "d", f"{100 + day} + i", date)
        for end in (130, 180) if has_two_runs else (150 + day,):
            if day == 2:
                approve_sql(federation, SQL, *terms, owners="d")
            result = run_report(federation, date, f"--param=end={end}", *["--without=d"] * is_absent)
            check_success(result, f"night {day} with end={end}")


def case_two_runs_after_absence(federation: Federation) -> None:
    """Each night runs the same two arguments, under --allow-changed-inputs."""
    run_nights(federation, has_absence=True, has_two_runs=True)


def case_two_runs_without_absence(federation: Federation) -> None:
    """The control run."""
    run_nights(federation, has_absence=False, has_two_runs=True)


def case_nightly_argument_after_absence(federation: Federation) -> None:
    """Each night has another argument."""
    run_nights(federation, has_absence=True, has_two_runs=False)


def case_nightly_argument_without_absence(federation: Federation) -> None:
    """The control run."""
    run_nights(federation, has_absence=False, has_two_runs=False)


def case_consent_per_absence(federation: Federation) -> None:
    """Two runs without d need two consents. Afterwards, only their own arguments need another one."""
    federation.start_nodes(SCHEMA, TABLES.format(rules=""), "abcd")
    approve_sql(federation, TEMPLATE_SQL, "--allow-changed-inputs", "--allow-absent=d", owners="bc")
    approve_sql(federation, TEMPLATE_SQL, owners="d")
    repeat_rows(federation)
    for end in (120, 130):
        check_success(run_report(federation, f"--param=end={end}", "--without=d"), "a run without d")
    nights = ((140, True), (140, False), (150, True), (160, False), (120, True))
    for night, (end, needs_consent) in enumerate(nights):
        repeat_rows(federation)
        deliver_bank(federation, "d", f"{200 + night} + i")
        if needs_consent:
            check_refusal(run_report(federation, f"--param=end={end}"), ABSENCE_REFUSAL)
            approve_sql(federation, TEMPLATE_SQL, owners="d")
        check_rows(run_report(federation, f"--param=end={end}"), [[str(2 * sum(range(100, end)))]])


def run_backfill(federation: Federation, first_amounts: list[int]) -> CommandResult:
    """Delivers two dates, with `first_amounts` at d, and runs the first without d. Returns the second run."""
    federation.start_nodes(SCHEMA, TABLES.format(rules=""), "abcd")
    approve_sql(federation, SQL, "--allow-absent=d", owners="bc")
    approve_sql(federation, SQL, owners="d")
    for day, amount in enumerate(first_amounts, start=1):
        repeat_rows(federation, f"--as-of=2026-01-0{day}")
        deliver_bank(federation, "d", f"{amount} + i", f"--as-of=2026-01-0{day}")
    check_rows(run_report(federation, "--as-of=2026-01-01", "--param=end=150", "--without=d"), [["12450"]])
    approve_sql(federation, SQL, owners="d")
    return run_report(federation, "--as-of=2026-01-02", "--param=end=151")


def case_backfill_on_changed_rows(federation: Federation) -> None:
    """d's other rows for a later date make that night new, although they precede the first run."""
    check_rows(run_backfill(federation, [100, 101]), [["19025"]])


def case_backfill_on_repeated_rows(federation: Federation) -> None:
    """Its equal rows do not."""
    check_refusal(run_backfill(federation, [100, 100]), SAME_ROWS)
