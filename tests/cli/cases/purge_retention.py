"""`purge --keep-last` keeps the last complete answers of each report."""

import psycopg

import punctual_owners
from feedback_support import TOTAL_ROWS, TOTAL_SQL, approve_report, release_feedback, start_register
from punctual_owners import DATES, OWNERS, check_answer_table, deliver_table, start_owners
from support import CommandResult, Federation, check_condition, check_rows, check_success, is_refusal


def check_purge(federation: Federation, expected_ids: list[str], *options: str, kept_count: int = 1) -> None:
    result = check_success(federation.run_command("purge", "--keep-last", kept_count, *options), "`purge`")
    check_condition(result.stdout.split()[2::3] == expected_ids, f"the purge of {expected_ids}", result)


def run_report(federation: Federation, name: str, number: int) -> None:
    check_success(federation.run_query(f"{name}.sql", f"--batch-id={name}-{number}"), f"`run` of {name}")


def check_total(federation: Federation, batch_id: str) -> None:
    check_rows(federation.run_command("fetch", batch_id, "total", "--format=csv"), TOTAL_ROWS)


def case_batches_without_answer(federation: Federation) -> None:
    """The report's next batch is refused, unfinished or cancelled, and other reports follow it."""
    start_register(federation)
    with federation.use_default_terms():
        approve_report(federation, "total", TOTAL_SQL)
        approve_report(federation, "count", "SELECT count(*) FROM loans")
        approve_report(federation, "own", "SELECT 1", owners="")
    run_report(federation, "total", 1)
    run_report(federation, "total", 2)
    check_success(federation.run_command("revoke", "total.sql", organization="b"), "`revoke`")
    result = federation.run_query("total.sql", "--batch-id=refused")
    check_condition(is_refusal(result, "not approved"), "a refusal", result)
    run_report(federation, "count", 1)
    check_purge(federation, ["total-1"])
    run_report(federation, "count", 2)
    check_purge(federation, ["count-1"])
    check_total(federation, "total-2")

    federation.approve_query("total.sql", "b")
    run_report(federation, "total", 3)
    check_purge(federation, ["total-2"])
    federation.control_nodes("kill", "d")
    check_success(federation.run_command("submit", "total.sql", "--batch-id=stalled"), "`submit`")
    run_report(federation, "own", 1)
    check_purge(federation, [])
    check_success(federation.run_command("cancel", "stalled"), "`cancel`")
    check_purge(federation, [])
    check_total(federation, "total-3")


def case_feedback_batches_count_separately(federation: Federation) -> None:
    """A batch of only a feedback report has no answer for its recipient."""
    start_register(federation)
    approve_report(federation, "total", TOTAL_SQL)
    release_feedback(federation, "feedback-1", "feedback-2")
    check_purge(federation, ["feedback-1"], "--include-feedback")
    run_report(federation, "total", 1)
    run_report(federation, "total", 2)
    check_purge(federation, ["total-1"], "--include-feedback")
    release_feedback(federation, "feedback-3")
    check_purge(federation, [])
    check_purge(federation, ["feedback-2"], "--include-feedback")
    check_total(federation, "total-2")


def case_only_equivalent_answers_count(federation: Federation) -> None:
    """Ad hoc queries, other submitters, partial reruns and earlier dates purge no answer."""
    url = start_owners(federation, "--allow-absent=d")

    def run_batch(batch_id: str, date: str, *options: str) -> None:
        result = federation.run_query("total.sql", f"--as-of={date}", f"--batch-id={batch_id}", *options)
        check_success(result, f"`run` of {batch_id}")

    run_batch("first", DATES[0])
    deliver_table(federation, "loans", OWNERS, date=DATES[1], factor=2)
    run_batch("night", DATES[1])
    check_purge(federation, ["first"])
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SELECT sum(amount) AS total FROM loans")
    check_purge(federation, [])
    result = federation.run_command(
        "submit", "total.sql", f"--as-of={DATES[1]}", "--batch-id=other", organization="b"
    )
    check_success(result, "`submit` by b")
    check_condition(federation.wait_for_batch("other", 60), "the end of the batch", "none")
    check_purge(federation, [])
    check_success(
        federation.run_command("approve", "total.sql", "--allow-absent=d", organization="d"), "`approve`"
    )
    run_batch("partial", DATES[1], "--without=d")
    check_purge(federation, [])
    check_answer_table(url, [(2220, None)])
    run_batch("earlier", DATES[0])
    check_purge(federation, [])
    run_batch("again", DATES[1])
    check_purge(federation, ["night", "partial", "earlier"])


def run_template(federation: Federation, batch_id: str, date: str, factor: int) -> CommandResult:
    options = [f"--batch-id={batch_id}", f"--as-of={date}", f"--param=factor={factor}"]
    return federation.run_query("scaled.sql", *options)


def start_template(federation: Federation) -> None:
    start_owners(federation)
    template = """-- param $factor INTEGER BETWEEN 1 AND 900
-- param $as_of DATE BETWEEN '2026-01-01' AND '2026-12-31'
SELECT (sum(amount) * $factor)::SMALLINT AS total, $as_of AS report_date FROM loans"""
    punctual_owners.approve_report(federation, "scaled", template, "--allow-changed-inputs")


def case_arguments_count_separately(federation: Federation) -> None:
    """An answer for one argument supersedes none for another, whose later run has failed."""
    start_template(federation)
    for factor in (1, 20):
        check_success(run_template(federation, f"first-{factor}", DATES[0], factor), "`run`")
    deliver_table(federation, "loans", OWNERS, date=DATES[1], factor=2)
    result = run_template(federation, "second-20", DATES[1], 20)
    check_condition(is_refusal(result, "out of range"), "an overflow", result)
    for factor in (1, 2):
        check_success(run_template(federation, f"second-{factor}", DATES[1], factor), "`run`")
    check_purge(federation, [], kept_count=2)
    check_purge(federation, ["first-1"])
    check_rows(federation.run_command("fetch", "first-20", "--format=csv"), [["22200", DATES[0]]])


def case_reruns_count_as_one_date(federation: Federation) -> None:
    """`--keep-last 2` keeps two business dates, although the latest has two runs."""
    start_template(federation)
    check_success(run_template(federation, "first", DATES[0], 1), "`run`")
    deliver_table(federation, "loans", OWNERS, date=DATES[1], factor=2)
    for batch_id in ("second", "second-again"):
        check_success(run_template(federation, batch_id, DATES[1], 1), "`run`")
    check_purge(federation, [], kept_count=2)
    deliver_table(federation, "loans", OWNERS, date="2026-02-04", factor=3)
    check_success(run_template(federation, "third", "2026-02-04", 1), "`run`")
    check_purge(federation, ["first", "second"], kept_count=2)
    check_rows(federation.run_command("fetch", "second-again", "--format=csv"), [["2220", DATES[1]]])
