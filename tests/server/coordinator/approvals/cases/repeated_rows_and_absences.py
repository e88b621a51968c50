"""A delivery of the same rows permits nothing that the same snapshots do not permit."""

from controlled_inputs import (
    SAME_ROWS,
    SCHEMA,
    TABLES,
    WATCHED_SQL,
    approve_sql,
    check_refusal,
    deliver_loans,
    publish_watched,
    run_report,
    start_banks,
)
from repeated_deliveries import deliver_bank
from support import Federation, check_condition, check_rows, check_success

PARAMETER = "-- param $end BIGINT BETWEEN 110 AND 190\n"
TOTAL_SQL = "SELECT sum(amount) FROM loans"
TEMPLATE_SQL = f"{PARAMETER}{TOTAL_SQL} WHERE amount < $end"
ABSENCE_REFUSAL = "not approved by d for answers both with and without"


def repeat_rows(federation: Federation, *options: str) -> None:
    for bank in "bc":
        deliver_bank(federation, bank, "100 + i", *options)


def case_argument_without_recipient(federation: Federation) -> None:
    """A recipient that omits its own rows gets no other argument on the same rows of the other owners."""
    start_banks(federation)
    query_file = federation.write_query(TEMPLATE_SQL)
    with federation.use_default_terms():
        for bank in "bcd":
            arguments = ("approve", query_file, "--recipient=d", "--allow-absent=d")
            check_success(federation.run_command(*arguments, organization=bank), "`approve`")

    def run_template(*options: str):
        return federation.run_command(
            "run", query_file, "--format=csv", "--recipient=d", *options, organization="d"
        )

    check_rows(run_template("--param=end=150"), [["18675"]])
    check_refusal(run_template("--param=end=151", "--without=d"), "on the same snapshots")
    repeat_rows(federation)
    check_refusal(run_template("--param=end=151"), SAME_ROWS)
    check_refusal(run_template("--param=end=151", "--without=d"), SAME_ROWS)


def case_argument_with_omitted_owner(federation: Federation) -> None:
    """The omission of the late owner d permits no other argument on the same rows of b and c."""
    rule = "[late_owners]\ndeadline_seconds = 1\nmin_owners = 2\n"
    federation.start_nodes(SCHEMA, TABLES.format(rules="") + rule, "abcd")
    sql = f"{PARAMETER}SELECT bank, sum(amount) FROM loans WHERE amount < $end GROUP BY bank ORDER BY bank"
    for bank in "bcd":
        deliver_bank(federation, bank, "100 + i", "--as-of=2026-01-01")
    approve_sql(federation, sql, owners="bc")
    approve_sql(federation, sql, "--allow-omission", owners="d")
    result = run_report(federation, "--as-of=2026-01-01", "--param=end=150")
    check_rows(result, [[bank, "6225"] for bank in "bcd"])
    repeat_rows(federation, "--as-of=2026-01-02")
    result = run_report(federation, "--as-of=2026-01-02", "--param=end=151")
    check_refusal(result, SAME_ROWS)
    repeat_rows(federation, "--as-of=2026-01-03")
    result = run_report(federation, "--as-of=2026-01-03", "--param=end=150")
    check_rows(result, [[bank, "6225"] for bank in "bc"])
    repeat_rows(federation, "--as-of=2026-01-04")
    deliver_bank(federation, "d", "101 + i", "--as-of=2026-01-04")
    approve_sql(federation, sql, owners="d")  # permits the answer with d
    result = run_report(federation, "--as-of=2026-01-04", "--param=end=151")
    check_rows(result, [["b", "6375"], ["c", "6375"], ["d", "6275"]])


def run_second_pair(federation: Federation, *, repeats_rows: bool) -> None:
    start_banks(federation)
    approve_sql(federation, TEMPLATE_SQL, "--allow-absent=d", owners="bc")
    approve_sql(federation, TEMPLATE_SQL, owners="d")
    check_rows(run_report(federation, "--param=end=150"), [["18675"]])
    approve_sql(federation, TEMPLATE_SQL, owners="d")  # permits one answer without d
    check_rows(run_report(federation, "--param=end=150", "--without=d"), [["12450"]])
    repeat_rows(federation)
    deliver_bank(federation, "d", "101 + i")
    check_rows(run_report(federation, "--param=end=160"), [["23210"]])
    if repeats_rows:
        repeat_rows(federation)
    approve_sql(federation, TEMPLATE_SQL, "--allow-absent=d", owners="bc")
    check_refusal(run_report(federation, "--param=end=160", "--without=d"), ABSENCE_REFUSAL)


def case_second_pair_on_same_snapshots(federation: Federation) -> None:
    """d's consent to one pair of answers does not cover a pair with another argument."""
    run_second_pair(federation, repeats_rows=False)


def case_second_pair_on_repeated_rows(federation: Federation) -> None:
    """Nor does it if b and c deliver the same rows between the two answers."""
    run_second_pair(federation, repeats_rows=True)


def run_late_absence(federation: Federation, *, wipes_coordinator: bool, prunes: bool = False) -> None:
    start_banks(federation)
    approve_sql(federation, TOTAL_SQL)
    check_rows(run_report(federation), [["44850"]])
    deliver_loans(federation)
    if prunes:
        result = federation.run_command("snapshot", "prune", "--keep-last", 1, organization="b")
        check_condition("dropped snapshot" in result.stdout, "a dropped snapshot", result)
    if wipes_coordinator:
        federation.control_nodes("wipe", "b/coordinator")
    federation.control_nodes("restart", "b/coordinator")
    federation.wait_until_healthy("b")
    approve_sql(federation, TOTAL_SQL, "--allow-absent=d", owners="bc")
    result = run_report(federation, "--without=d")
    check_condition(not result.stdout, "no total without d", result)
    check_refusal(result, ABSENCE_REFUSAL)


def case_absence_after_restart(federation: Federation) -> None:
    """`approve --allow-absent` compares the retained snapshots."""
    run_late_absence(federation, wipes_coordinator=False)


def case_absence_after_lost_digests(federation: Federation) -> None:
    """It also does after the coordinator has lost its disk."""
    run_late_absence(federation, wipes_coordinator=True)


def case_absence_after_prune(federation: Federation) -> None:
    """It also compares a snapshot that has been pruned."""
    run_late_absence(federation, wipes_coordinator=False, prunes=True)


def case_absence_after_prune_and_lost_digests(federation: Federation) -> None:
    """Even if the coordinator has then lost its disk."""
    run_late_absence(federation, wipes_coordinator=True, prunes=True)


def case_changed_list_with_omitted_owner(federation: Federation) -> None:
    """The omission of the late owner d permits no longer watch list on the same rows of b and c."""
    rule = "[late_owners]\ndeadline_seconds = 1\nmin_owners = 2\n"
    federation.start_nodes(SCHEMA, TABLES.format(rules="") + rule, "abcd")
    sql = "SELECT bank, sum(amount) FROM loans JOIN watched USING (borrower) GROUP BY bank ORDER BY bank"
    federation.load_table("a", "watched", "SELECT range AS borrower FROM range(50)", "--as-of=2026-01-01")
    approve_sql(federation, sql, "--allow-changing=watched", "--allow-omission", "--allow-detail")
    for bank in "bcd":
        deliver_bank(federation, bank, "100 + i", "--as-of=2026-01-01")
    check_rows(run_report(federation, "--as-of=2026-01-01"), [[bank, "6225"] for bank in "bcd"])
    federation.load_table("a", "watched", "SELECT range AS borrower FROM range(51)", "--as-of=2026-01-02")
    repeat_rows(federation, "--as-of=2026-01-02")
    check_refusal(run_report(federation, "--as-of=2026-01-02"), SAME_ROWS)


def case_changing_table_without_owner(federation: Federation) -> None:
    """d's absence permits no other watch list on the same rows, and blocks no night on d's new rows."""
    start_banks(federation)
    publish_watched(federation, 50)
    terms = ("--allow-changing=watched", "--allow-absent=d")
    approve_sql(federation, WATCHED_SQL, *terms, owners="bc")
    approve_sql(federation, WATCHED_SQL, terms[0], owners="d")
    check_rows(run_report(federation), [["18675"]])
    repeat_rows(federation)
    publish_watched(federation, 51)
    approve_sql(federation, WATCHED_SQL, terms[0], owners="d")
    check_refusal(run_report(federation, "--without=d"), SAME_ROWS)
    approve_sql(federation, WATCHED_SQL, *terms, owners="bc")
    check_rows(run_report(federation, "--without=d"), [["12750"]])
    approve_sql(federation, WATCHED_SQL, terms[0], owners="d")
    for count in (52, 53, 54):
        repeat_rows(federation)
        deliver_bank(federation, "d", f"{100 + count} + i")
        publish_watched(federation, count)
        check_rows(run_report(federation), [[str(3 * sum(range(100, 100 + count)) + count**2)]])


def case_second_pair_by_irrelevant_change(federation: Federation) -> None:
    """A watch list that gains a key without loans gives no second pair of answers without d's consent."""
    start_banks(federation)
    publish_watched(federation, 50)
    terms = ("--allow-changing=watched", "--allow-absent=d")
    approve_sql(federation, WATCHED_SQL, *terms, owners="bc")
    approve_sql(federation, WATCHED_SQL, terms[0], owners="d")
    check_rows(run_report(federation), [["18675"]])
    approve_sql(federation, WATCHED_SQL, terms[0], owners="d")  # permits one answer without d
    check_rows(run_report(federation, "--without=d"), [["12450"]])
    publish_watched(federation, 100)
    approve_sql(federation, WATCHED_SQL, *terms, owners="bc")
    check_rows(run_report(federation, "--without=d"), [["29900"]])
    repeat_rows(federation)
    deliver_bank(federation, "d", "101 + i")
    publish_watched(federation, 101)
    check_refusal(run_report(federation), ABSENCE_REFUSAL)
    approve_sql(federation, WATCHED_SQL, terms[0], owners="d")
    check_rows(run_report(federation), [["44950"]])


def case_delivery_after_prune_and_lost_digests(federation: Federation) -> None:
    """A delivery is compared with a snapshot that was pruned before the coordinator lost its disk."""
    start_banks(federation)
    approve_sql(federation, TEMPLATE_SQL)
    check_rows(run_report(federation, "--param=end=150"), [["18675"]])
    deliver_bank(federation, "b", "101 + i")
    result = federation.run_command("snapshot", "prune", "--keep-last", 1, organization="b")
    check_condition("dropped snapshot" in result.stdout, "a dropped snapshot", result)
    federation.control_nodes("wipe", "b/coordinator")
    federation.control_nodes("restart", "b/coordinator")
    federation.wait_until_healthy("b")
    for bank in "bcd":
        deliver_bank(federation, bank, "100 + i")
    check_refusal(run_report(federation, "--param=end=151"), SAME_ROWS)
