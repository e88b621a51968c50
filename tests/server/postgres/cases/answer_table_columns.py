"""A column of an answer table keeps its name and type across policies and business dates."""

from changing_answer_tables import DATES, check_error, open_report, run_report, start_loans
from clients import check_sql, execute_sql, open_connection
from support import Federation, check_success, wait_until


def case_policy_drops_table_of_report(federation: Federation) -> None:
    """FLOAT and INTERVAL columns compare by value although the report no longer binds."""
    start_loans(federation)
    sql = "SELECT (id + 4.5)::FLOAT AS rate, (id + 4) * INTERVAL 1 DAY AS duration FROM loans"
    run_report(federation, sql, DATES[0])
    check_success(federation.run_command("policy", "show", "-o", "changed"), "`policy show`")
    for path in (federation.directory / "changed").glob("*.*"):
        path.write_text(path.read_text().replace("loans", "credits"))
    for organization in "abc":
        vote = federation.run_command(
            "policy", "accept", "changed/federation.toml", organization=organization
        )
        check_success(vote, "the vote")
    probe_file = federation.write_query("SELECT count(*) FROM credits")
    wait_until(lambda: federation.run_command("explain", probe_file).exit_code == 0, 90)
    federation.wait_until_healthy("a")
    with open_connection(federation) as connection:
        check_error(execute_sql(connection, "SELECT count(*) FROM loans"), "42P01")
        check_sql(
            connection, "SELECT max(rate), max(duration) FROM answers.report", None, [("13.5", "13 days")]
        )


def case_text_becomes_float(federation: Federation) -> None:
    """The text of an earlier date is not rounded to the type of the latest."""
    with open_report(federation, "SELECT id, id || '.123456789' AS rate FROM loans") as connection:
        run_report(federation, "SELECT id, (id + 4.1)::FLOAT AS rate FROM loans", DATES[1])
        check_error(execute_sql(connection, "SELECT min(rate) FROM answers.report"), "22000")
        check_sql(connection, "SELECT count(id) FROM answers.report", None, [(20,)])
        sql = f"SELECT max(rate) FROM answers.report WHERE business_date = '{DATES[1]}'"
        check_sql(connection, sql, None, [("13.1",)])


def case_labels_that_differ_in_case(federation: Federation) -> None:
    """The case of a value in a column's name matters, and that of an identifier does not."""
    rows = "(SELECT if(id < 3, 'Aa', 'AA') AS label, 1 AS {} FROM loans)"
    pivot = f"SELECT * FROM {rows} PIVOT (count(*) FOR label IN ('{{}}'))"
    count = f"SELECT count(*) FILTER (label = '{{1}}'), max({{0}}) AS {{0}} FROM {rows.format('{0}')}"
    start_loans(federation)
    for business_date, names in zip(DATES, (("Region", "Aa"), ("region", "AA")), strict=False):
        run_report(federation, pivot.format(*names), business_date, "pivoted")
        run_report(federation, count.format(*names), business_date, "counted")
    with open_connection(federation) as connection:
        check_sql(connection, "SELECT #2, #3 FROM answers.pivoted", None, [(1, None), (1, 7)])
        check_sql(connection, "SELECT #2, #3 FROM answers.counted", None, [(None, 1), (7, 1)])
