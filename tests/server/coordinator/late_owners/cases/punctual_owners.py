"""An owner that is neither late nor down for an accepted query stays in the answers."""

import re

import psycopg

from support import Federation, check_condition, check_rows, check_success, is_refusal

OWNERS = ("b", "c", "d")
DATES = ("2026-02-02", "2026-02-03")
SCHEMA = "CREATE TABLE loans (amount INTEGER); CREATE TABLE guarantees (amount INTEGER);"
TABLES = """
[tables.loans]
owners = ["b", "c", "d"]
[tables.guarantees]
owners = ["b", "c", "d"]
[late_owners]
deadline_seconds = 60
min_owners = 2
outage_seconds = {}
"""


def deliver_table(federation, table, owners, *options, date=DATES[0], factor=1):
    for owner in owners:
        select = f"SELECT {factor * 10 ** OWNERS.index(owner)} AS amount FROM range(10)"
        federation.load_table(owner, table, select, "--as-of", date, *options)


def approve_report(federation, name, sql, *terms):
    for owner in OWNERS:
        result = federation.run_command(
            "approve", federation.write_file(f"{name}.sql", sql), *terms, organization=owner
        )
        check_success(result, "`approve`")


def start_owners(federation, *terms, parties='"a", "b", "c"', outage_seconds=3600):
    """Returns the PostgreSQL URL of a, for which total.sql is approved and has its first deliveries."""
    path = federation.directory / federation.write_policy(SCHEMA, TABLES.format(outage_seconds), "abcde")
    path.write_text(path.read_text().replace('"a", "b", "c"', parties))
    options = f"--federation {path.name} --workers 1 --threads 2 --memory-mib 1024".split()
    result = check_success(federation.run_command("dev", "up", *options), "`dev up`")
    deliver_table(federation, "loans", OWNERS)
    approve_report(federation, "total", "SELECT sum(amount) AS total FROM loans", *terms)
    url = re.findall(r"postgresql://[^']*", result.output)[0]
    return url.replace("=state/", f"={federation.state_directory}/")


def check_complete_beside_draft(federation, *options):
    result = federation.run_command(
        "run", "total.sql", "draft.sql", "--as-of", DATES[0], "-o", "answers", *options
    )
    answers = {path.name: path.read_text().split() for path in federation.directory.glob("answers/*.csv")}
    expected_answers = {"total.csv": ["total", "1110"]}
    check_condition(answers == expected_answers, expected_answers, f"{answers} after {result}")


def check_answer_table(url, expected_rows):
    with psycopg.connect(url, autocommit=True) as connection:
        rows = connection.execute("SELECT total, tercet_absent_owners FROM answers.total").fetchall()
    check_condition(rows == expected_rows, expected_rows, rows)


def case_unapproved_query(federation: Federation) -> None:
    """A table that only an unapproved query reads makes nobody late."""
    start_owners(federation, "--allow-omission")
    deliver_table(federation, "guarantees", OWNERS[:2])
    federation.write_file("draft.sql", "SELECT sum(amount) FROM guarantees")
    check_complete_beside_draft(federation)


def case_unapproved_query_delays_nothing(federation: Federation) -> None:
    """Without a term for late owners, the batch does not wait for such a table either."""
    start_owners(federation)
    federation.write_file("draft.sql", "SELECT sum(amount) FROM guarantees")
    check_complete_beside_draft(federation)


def case_query_with_unpermitted_argument(federation: Federation) -> None:
    """Nor does it wait for a table of an approved template whose arguments the owners do not permit."""
    start_owners(federation)
    template = (
        "-- param $as_of DATE BETWEEN '{}' AND '2027-12-31'\nSELECT $as_of, sum(amount) FROM guarantees"
    )
    approve_report(federation, "draft", template.format("2027-01-01"))
    federation.write_file("draft.sql", template.format("2026-01-01"))
    check_complete_beside_draft(federation)


def case_unpermitted_argument_omits_nobody(federation: Federation) -> None:
    """The table of such a template makes nobody late either, if the owners permit omissions."""
    start_owners(federation, "--allow-omission")
    deliver_table(federation, "guarantees", OWNERS[:2])
    template = (
        "-- param $as_of DATE BETWEEN '{}' AND '2027-12-31'\nSELECT $as_of, sum(amount) FROM guarantees"
    )
    approve_report(federation, "draft", template.format("2027-01-01"), "--allow-omission")
    federation.write_file("draft.sql", template.format("2026-01-01"))
    check_complete_beside_draft(federation)


def case_approved_query_that_is_refused(federation: Federation) -> None:
    """An omission that only a query with outdated pins caused neither omits an owner nor refuses a report."""
    start_owners(federation, "--allow-omission")
    deliver_table(federation, "guarantees", OWNERS, date="2026-01-01")
    approve_report(
        federation, "draft", "SELECT sum(amount) FROM guarantees", "--allow-omission", "--pin-all-inputs"
    )
    deliver_table(federation, "guarantees", OWNERS[:2])
    check_complete_beside_draft(federation)
    result = federation.run_command(
        "approve", "total.sql", "--allow-omission", "--pin-all-inputs", organization="c"
    )
    check_success(result, "`approve`")
    (federation.directory / "answers/total.csv").unlink()
    check_complete_beside_draft(federation)


def case_query_with_outdated_pins_delays_nothing(federation: Federation) -> None:
    """Without a term for late owners, no batch waits for a table of a query that its pins refuse."""
    start_owners(federation)
    deliver_table(federation, "guarantees", OWNERS, date="2026-01-01")
    approve_report(federation, "draft", "SELECT sum(amount) FROM guarantees", "--pin-all-inputs")
    deliver_table(federation, "guarantees", OWNERS[:2])
    check_complete_beside_draft(federation, "--deadline", 10)


def case_pruned_delivery(federation: Federation) -> None:
    """A delivery that its owner has pruned is missing, and that owner is not omitted."""
    start_owners(federation, "--allow-omission")
    deliver_table(federation, "loans", ["d"], "--keep-last", 1, date=DATES[1], factor=2)
    result = federation.run_query("total.sql", "--as-of", DATES[0], "--deadline", 0)
    check_condition(is_refusal(result, "loans of d .*pruned"), "a missing delivery", result)


def case_pruned_delivery_of_earlier_date(federation: Federation) -> None:
    """An owner that skipped the date is late, also if it has pruned its delivery for the day before."""
    start_owners(federation, "--allow-omission")
    deliver_table(federation, "loans", OWNERS[:2], date=DATES[1])
    deliver_table(federation, "loans", ["d"], "--keep-last", 1, date="2026-02-04", factor=2)
    check_rows(federation.run_query("total.sql", "--as-of", DATES[1]), [["110"]])


def case_cut_link_of_submitter(federation: Federation) -> None:
    """An owner that the computing parties reach is not down, although the submitter cannot reach it."""
    start_owners(federation, "--allow-omission", parties='"b", "c", "e"', outage_seconds=30)
    federation.control_nodes("partition", "a", "d")
    check_rows(federation.run_query("total.sql", "--as-of", DATES[0]), [["1110"]])


def case_partial_answer_beside_complete_one(federation: Federation) -> None:
    """A partial answer replaces a complete one in an answer table only if it reads another delivery."""
    url = start_owners(federation)
    check_rows(federation.run_query("total.sql", "--as-of", DATES[0]), [["1110"]])
    approve_report(federation, "total", "SELECT sum(amount) AS total FROM loans", "--allow-absent=d")
    options = ["--as-of", DATES[0], "--without=d"]
    check_rows(federation.run_query("total.sql", *options, "--batch-id=partial"), [["110"]])
    check_answer_table(url, [(1110, None)])
    check_success(federation.run_command("purge", "partial"), "`purge`")
    check_answer_table(url, [(1110, None)])
    deliver_table(federation, "loans", OWNERS[:2], factor=2)
    check_rows(federation.run_query("total.sql", *options), [["220"]])
    check_answer_table(url, [(220, "d")])


def case_failed_partial_run(federation: Federation) -> None:
    """If a partial run has no answer, the earlier QUERY.partial.csv leaves the output directory."""
    start_owners(federation)
    approve_report(federation, "small", "SELECT sum(amount)::SMALLINT FROM loans", "--allow-absent=d")
    check_success(federation.run_query("small.sql", "--without=d", "-o", "out"), "the first run")
    deliver_table(federation, "loans", OWNERS[:2], factor=1000)
    result = federation.run_query("small.sql", "--without=d", "-o", "out")
    check_condition(is_refusal(result, "out of range"), "an overflow", result)
    file_names = [path.name for path in federation.directory.glob("out/small*")]
    check_condition(not file_names, "no answer file", file_names)
