"""One consented run without d blocks no later night on which d delivers new rows."""

from controlled_inputs import SCHEMA, TABLES, approve_sql, run_report
from repeated_deliveries import deliver_bank
from support import Federation, check_success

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
