"""After a night without an answer, no file of an earlier night may pass for that answer."""

import feedback_support as feedback
import punctual_owners as owners
from support import Federation, check_condition, check_success


def list_files(federation, pattern):
    return sorted(path.name for path in federation.directory.glob(pattern))


def case_partial_file_after_failed_complete_run(federation: Federation) -> None:
    """Night 1 is partial. In night 2 all owners deliver, and one query fails."""
    owners.start_owners(federation, "--allow-absent=d")
    owners.approve_report(federation, "small", "SELECT sum(amount)::SMALLINT FROM loans", "--allow-absent=d")
    command = ["run", "total.sql", "small.sql", "-o", "out", "--as-of"]
    check_success(federation.run_command(*command, owners.DATES[0], "--without=d"), "night 1")
    owners.deliver_table(federation, "loans", owners.OWNERS, date=owners.DATES[1], factor=1000)
    result = federation.run_command(*command, owners.DATES[1])
    check_condition(result.exit_code == 1 and "out of range" in result.output, "an overflow", result)
    names = list_files(federation, "out/*.csv") + list_files(federation, "out/earlier/*")
    check_condition(names == ["total.csv", "small.partial.csv"], "small.partial.csv in earlier/", names)


def case_feedback_refused_before_compilation(federation: Federation) -> None:
    """An owner's `fetch` reports a feedback report whose argument or text is invalid, and moves its file."""
    feedback.start_register(federation)
    template = "-- param $low BIGINT BETWEEN 0 AND 5\n" + feedback.FEEDBACK_SQL + "WHERE borrower >= $low"
    feedback.approve_report(federation, "second", template)
    command = ["run", "feedback.sql", "second.sql", "--batch-id"]
    check_success(federation.run_command(*command, "first", "--param=low=1"), "night 1")
    for batch_id, sql, low, cause in (
        ("argument", template, 9, "permitted value"),
        ("text", template + " AND no_such_column", 1, "no_such_column"),
    ):
        options = ["--wait", "-o", batch_id]
        check_success(federation.run_command("fetch", "first", *options, organization="d"), "`fetch`")
        federation.write_file("second.sql", sql)
        federation.run_command(*command, batch_id, f"--param=low={low}")
        result = federation.run_command("fetch", batch_id, *options, organization="d")
        check_condition(result.exit_code == 1 and cause in result.stderr, f"exit code 1 and {cause}", result)
        names = list_files(federation, f"{batch_id}/*.csv")
        check_condition(names == ["feedback.csv"], "only feedback.csv", names)


def case_feedback_of_dropped_view(federation: Federation) -> None:
    """The report's text does not name the recipient column, so only an earlier batch shows its kind."""
    feedback.start_register(federation)
    federation.write_file("views.sql", f"CREATE VIEW bank_totals AS {feedback.FEEDBACK_SQL};")
    check_success(federation.run_command("views", "apply", "views.sql"), "`views apply`")
    federation.write_file("second.sql", "SELECT * FROM bank_totals")
    for owner in feedback.BANKS:
        result = federation.run_command("approve", "second.sql", "--views=views.sql", organization=owner)
        check_success(result, "`approve`")
    command = ["run", "feedback.sql", "second.sql", "--batch-id"]
    options = ["--wait", "-o", "out"]
    check_success(federation.run_command(*command, "first"), "night 1")
    check_success(federation.run_command("fetch", "first", *options, organization="d"), "`fetch`")
    federation.write_file("views.sql", "DROP VIEW bank_totals;")
    check_success(federation.run_command("views", "apply", "views.sql"), "DROP VIEW")
    federation.run_command(*command, "second")
    result = federation.run_command("fetch", "second", *options, organization="d")
    check_condition(result.exit_code == 1 and "bank_totals" in result.stderr, "the refusal", result)
    names = list_files(federation, "out/*.csv") + list_files(federation, "out/earlier/*")
    check_condition(names == ["feedback.csv", "second.csv"], "second.csv in earlier/", names)


def case_own_answer_beside_refused_query(federation: Federation) -> None:
    """An owner's `fetch` leaves its own file that has the name of a refused ordinary query."""
    feedback.start_register(federation)
    federation.write_file("unapproved.sql", feedback.TOTAL_SQL + " WHERE true")
    (federation.directory / "out").mkdir()
    federation.write_file("out/unapproved.csv", "total\n1\n")
    result = federation.run_command("run", "feedback.sql", "unapproved.sql", "--batch-id=night")
    check_condition(result.exit_code == 1 and "approv" in result.stderr, "one refusal", result)
    check_success(
        federation.run_command("fetch", "night", "--wait", "-o", "out", organization="d"), "`fetch`"
    )
    names = list_files(federation, "out/*.csv")
    check_condition(names == ["feedback.csv", "unapproved.csv"], "both files", names)
