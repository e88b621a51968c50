"""`--name=` gives an option the empty value, and leaves the next argument alone."""

from support import CaseError, Federation, check_condition, check_rows, check_success


def start_table(federation):
    federation.start_nodes("CREATE TABLE t (x INTEGER);", '[tables.t]\nowners = ["b"]\n')
    return [federation.write_file(f"part{x}.csv", f"x\n{x}\n") for x in (1, 20)]


def case_file_and_flag_follow(federation: Federation) -> None:
    """A file that follows is read, and a flag that follows applies."""
    files = start_table(federation)
    check_success(federation.add_snapshot("b", "t", "--null-text=", *files), "the full load")
    for flag, x in (("--append", 300), ("--dry-run", 4000)):
        check_success(
            federation.add_snapshot(
                "b", "t", federation.write_file("day.csv", f"x\n{x}\n"), "--null-text=", flag
            ),
            flag,
        )
    check_rows(federation.run_approved_sql("SELECT sum(x) FROM t", ["b"]), [["321"]])


def case_empty_value_is_refused(federation: Federation) -> None:
    """An option that needs a value does not take the next file for it."""
    query_file = federation.write_query("SELECT 1")
    try:
        outcome = federation.run_command("run", "--batch-id=", query_file, query_file)
    except CaseError as error:  # the harness rejects the exit code of an invalid command line
        outcome = error
    check_condition("the value is empty" in str(outcome), "a usage error", outcome)
