"""A night with d's new rows permits no further answer on the same rows of b and c alone."""

from controlled_inputs import SAME_ROWS, SCHEMA, TABLES, approve_sql, check_refusal, run_report
from repeated_deliveries import deliver_bank
from support import CommandResult, Federation, check_condition, check_rows, check_success

RULE = "[late_owners]\ndeadline_seconds = 1\nmin_owners = 2\n"
TEMPLATE_SQL = "-- param $end BIGINT BETWEEN 110 AND 190\nSELECT sum(amount) FROM loans WHERE amount < $end"
LIST_SQL = "SELECT sum(amount) FROM loans JOIN watched USING (borrower)"


def run_night(federation: Federation, day: int, count: int, *, has_d: bool, uses_list: bool) -> CommandResult:
    """Sums the first `count` loans of each bank. b and c deliver the same rows, and d new ones or none."""
    date = f"--as-of=2026-01-0{day}"
    for bank in "bc":
        deliver_bank(federation, bank, "100 + i", date)
    if has_d:
        deliver_bank(federation, "d", f"{100 + day} + i", date)
    if not uses_list:
        return run_report(federation, date, f"--param=end={100 + count}")
    federation.load_table("a", "watched", f"SELECT range AS borrower FROM range({count})", date)
    return run_report(federation, date)


def run_nights(federation: Federation, *, uses_list: bool, has_complete_night: bool) -> None:
    federation.start_nodes(SCHEMA, TABLES.format(rules="") + RULE, "abcd")
    deliver_bank(federation, "d", "100 + i", "--as-of=2025-12-31")
    federation.load_table("a", "watched", "SELECT range AS borrower FROM range(50)", "--as-of=2025-12-31")
    sql, terms = (LIST_SQL, ["--allow-changing=watched"]) if uses_list else (TEMPLATE_SQL, [])
    approve_sql(federation, sql, *terms, owners="bc")
    approve_sql(federation, sql, *terms, "--allow-omission", owners="d")
    check_rows(run_night(federation, 1, 50, has_d=False, uses_list=uses_list), [["12450"]])
    if has_complete_night:
        check_success(run_night(federation, 2, 51, has_d=True, uses_list=uses_list), "the night with d")
    result = run_night(federation, 3, 51, has_d=False, uses_list=uses_list)
    check_condition(not result.stdout, "no second total of b and c", result.parse_rows())
    check_refusal(result, SAME_ROWS)


def case_argument_after_complete_night(federation: Federation) -> None:
    """12750 minus 12450 is the one loan of 150 at each of b and c."""
    run_nights(federation, uses_list=False, has_complete_night=True)


def case_argument_without_complete_night(federation: Federation) -> None:
    """The control run."""
    run_nights(federation, uses_list=False, has_complete_night=False)


def case_list_after_complete_night(federation: Federation) -> None:
    """12750 minus 12450 is the exposure of the borrower that the recipient added."""
    run_nights(federation, uses_list=True, has_complete_night=True)


def case_list_without_complete_night(federation: Federation) -> None:
    """The control run."""
    run_nights(federation, uses_list=True, has_complete_night=False)
