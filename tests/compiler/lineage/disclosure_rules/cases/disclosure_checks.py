"""Further instances of the disclosure rules, the row-level check and the size bounds."""

import json

import nightly_use
import privacy
from support import Federation, check_condition, check_rows, check_success, is_refusal

PAIRS_SQL = "SELECT count(*) FROM t x JOIN t y USING (k) WHERE x.v * y.v % 7 = 1"
DAILY_SQL = "SELECT day, sum(v) FROM t GROUP BY 1 ORDER BY 1"


def case_rule_with_tied_choices(federation: Federation) -> None:
    """A rule judges the released rows, whichever construct chooses between two tied rows of a customer.

    One choice gives the sector OTHER a single customer, and the other choice gives it all of them.
    """
    schema = """CREATE TABLE registry (manager VARCHAR NOT NULL, customer BIGINT NOT NULL,
                                       sector VARCHAR NOT NULL, updated DATE NOT NULL);"""
    privacy.start_loans(federation, schema, privacy.CUSTOMER_RULE + privacy.REGISTRY_POLICY)
    federation.load_table(
        "a",
        "registry",
        f"""SELECT manager, range AS customer, DATE '2026-01-01' AS updated,
                   if(manager = 'Ada' AND range > 0, 'S' || range, 'OTHER') AS sector
            FROM range({privacy.CUSTOMER_COUNT}), (VALUES ('Ada'), ('Bob')) managers(manager)""",
    )
    for latest_rows in (
        "SELECT DISTINCT ON (customer) * FROM registry ORDER BY customer, updated DESC",
        "FROM registry QUALIFY row_number() OVER (PARTITION BY customer ORDER BY updated) = 1",
        "FROM registry ORDER BY updated LIMIT 300",
        """SELECT customer, arg_max(sector, updated) AS sector, any_value(manager) AS manager
           FROM registry GROUP BY customer""",
    ):
        sql = f"""SELECT sector, sum(amount) AS total, count(DISTINCT manager) AS manager_count
                  FROM loans JOIN ({latest_rows}) USING (customer) GROUP BY sector"""
        privacy.check_no_customer_total(privacy.approve_and_run(federation, sql, "ab"), 1)


def case_size_bounds_of_late_delivery(federation: Federation) -> None:
    """A delivery that arrives after a later date's is measured, also after a restart of its coordinator."""
    nightly_use.start_with_approved_sizes(
        federation,
        "CREATE TABLE t (k BIGINT NOT NULL, v INTEGER NOT NULL);",
        '[tables.t]\nowners = ["b", "c"]\nkeys = [["k"]]\n',
    )
    query_file = federation.write_query(PAIRS_SQL)
    federation.approve_query(query_file, ["b", "c"])
    select = "SELECT range AS k, (7 * (range % 1009) + 1)::INTEGER AS v FROM range(80000)"
    for owner, day in (("c", 1), ("c", 2), ("b", 2), ("b", 1)):
        federation.load_table(owner, "t", select, "--as-of", f"2026-12-0{day}")
    federation.control_nodes("restart", "b/coordinator")
    for day in (1, 2):
        check_rows(federation.run_query(query_file, "--as-of", f"2026-12-0{day}"), [["320000"]])


def start_daily_rows(federation: Federation, rows_per_day: int, *options: str) -> tuple[str, str]:
    """Approves DAILY_SQL on 256 dates, and appends one more. Returns its file and the report of `approve`."""
    federation.start_nodes("CREATE TABLE t (day DATE, v INTEGER);", '[tables.t]\nowners = ["b"]\n')
    select = f"""SELECT DATE '2026-01-01' + day::INTEGER AS day, 1 AS v
                 FROM range({{}}) days(day), range({rows_per_day})"""
    federation.load_table("b", "t", select.format("256"), *options)
    query_file = federation.write_query(DAILY_SQL)
    with federation.use_default_terms():
        report = check_success(federation.run_command("approve", query_file, organization="b"), "`approve`")
    federation.load_table("b", "t", select.format("256, 257"), "--append", *options)
    return query_file, report.output


def case_daily_report_after_256_dates(federation: Federation) -> None:
    """An approved report per day is still answered once an owner has 257 dates, also after a full load."""
    query_file, _ = start_daily_rows(federation, 3)
    rows = check_success(federation.run_query(query_file), "`run` on 257 dates").parse_rows()
    check_condition(len(rows) == 257 and rows[-1] == ["2026-09-14", "3"], "257 days of 3 rows", rows[-3:])
    federation.load_table(
        "b", "t", "SELECT DATE '2026-01-01' + (range % 400)::INTEGER AS day, 1 AS v FROM range(1200)"
    )
    rows = check_success(federation.run_query(query_file), "`run` on 400 dates").parse_rows()
    check_condition(len(rows) == 400, "400 days", len(rows))


def case_daily_report_of_single_rows(federation: Federation) -> None:
    """A date with one row per value is withheld, and `approve` says so in advance."""
    query_file, report = start_daily_rows(federation, 1, "--min-row-bound", "4096")
    check_condition("withheld if a value rests on a single row" in report, "a warning", report)
    result = federation.run_query(query_file)
    check_condition(is_refusal(result, "row by row"), "a row-level refusal", result)


def case_hidden_few_values_are_not_listed(federation: Federation) -> None:
    """With `--hide-few-values`, the manifest lists no values of a column that is visible to all."""
    tables = '[tables.t]\nowners = ["b"]\nvisible_to.code = ["a", "c"]\n'
    federation.start_nodes("CREATE TABLE t (code VARCHAR);", tables)
    federation.load_table("b", "t", "SELECT 'marker' AS code", "--hide-few-values")
    query_file = federation.write_query("SELECT count(*) FROM t")
    check_success(
        federation.run_command("explain", query_file, "--save-manifests", "saved.json"), "`explain`"
    )
    column = json.loads((federation.directory / "saved.json").read_text())["manifests"]["t"]["b"]["columns"][
        0
    ]
    check_condition("values" not in column, "no values in the manifest", column)


def case_sum_under_filter_on_one_name(federation: Federation) -> None:
    """A sum under a filter that one row passes does not release that row's value."""
    privacy.start_loans(federation)
    for condition, cause in (
        ("name = 'Name 777'", "tests loans.name"),
        ("opened = '2020-02-02'", "withheld"),
    ):
        with federation.use_default_terms():
            result = privacy.approve_and_run(federation, f"{privacy.SUM_SQL} WHERE {condition}", "b")
        check_condition(
            is_refusal(result, f"{cause}.*--allow-detail"), f"no answer under {condition}", result
        )


def case_error_class_under_rule(federation: Federation) -> None:
    """Under a disclosure rule, whether a query fails does not depend on one customer's rows."""
    privacy.start_loans(federation, extra_policy=privacy.CUSTOMER_RULE)
    sql = "SELECT count(CASE WHEN customer = 7 AND amount > {} THEN name::INTEGER ELSE 0 END) FROM loans"
    exit_codes = [
        privacy.approve_and_run(federation, sql.format(limit), "b").exit_code for limit in (1900, 2000)
    ]
    check_condition(exit_codes[0] == exit_codes[1], "one outcome for both thresholds", exit_codes)
