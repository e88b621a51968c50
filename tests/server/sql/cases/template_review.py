"""`approve` shows the row-level warnings of the arguments that it permits."""

from support import ALLOW_ROWS, Federation, check_condition, check_success

SELECT = "SELECT customer_id // $width AS band, sum(amount) FROM loans GROUP BY 1"
WARNING = "it has rows per loans.customer_id"
REASSURANCE = "not grouped by a key"
SAMPLE_NOTICE = "of the permitted sets of arguments"


def case_template_warning_for_every_argument(federation: Federation) -> None:
    """If a permitted argument releases one row per customer, `approve` says so, whatever its position."""
    federation.start_nodes(
        "CREATE TABLE loans (customer_id BIGINT NOT NULL, amount DECIMAL(12,2));",
        '[tables.loans]\nowners = ["b"]\nkeys = [["customer_id"]]\n' + ALLOW_ROWS,
    )
    federation.load_table("b", "loans", "SELECT range AS customer_id, range AS amount FROM range(1000)")
    for permitted_values, expected_phrases in {
        "BETWEEN 1 AND 1000000": {WARNING, SAMPLE_NOTICE},
        "BETWEEN -1000000 AND 1000000": {WARNING, SAMPLE_NOTICE},
        "IN (1000000, 1, 2000000)": {WARNING},
        "IN (1000000, 1)": {WARNING},
        "IN (1000000, 2000000)": {REASSURANCE},
    }.items():
        query_file = federation.write_query(f"-- param $width INTEGER {permitted_values}\n{SELECT}")
        report = check_success(federation.run_command("approve", query_file, organization="b"), "`approve`")
        phrases = {phrase for phrase in (WARNING, REASSURANCE, SAMPLE_NOTICE) if phrase in report.stdout}
        check_condition(phrases == expected_phrases, f"{expected_phrases} for {permitted_values}", phrases)


def start_loans(federation: Federation, rules: str) -> None:
    federation.start_nodes(
        "CREATE TABLE loans (customer_id BIGINT NOT NULL, amount DECIMAL(12,2));",
        '[tables.loans]\nowners = ["b"]\nkeys = [["customer_id"]]\n' + rules,
    )
    federation.load_table("b", "loans", "SELECT range AS customer_id, range AS amount FROM range(1000)")


def case_warning_of_rounded_argument(federation: Federation) -> None:
    """`approve` warns exactly if a run refuses a permitted argument because it would be rounded."""
    start_loans(federation, ALLOW_ROWS)
    for base, permitted_values, is_refused in (
        ("sum(amount)", "BETWEEN 0 AND 9", True),
        ("sum(amount)", "BETWEEN -1 AND 1", True),
        ("sum(amount)", "IN (0.8, 2)", True),
        ("sum(amount)::DECIMAL(38,6)", "BETWEEN 0 AND 9", False),
    ):
        query_file = federation.write_query(
            f"-- param $factor DECIMAL(9,4) {permitted_values}\n"
            f"SELECT {base} FROM loans UNION ALL SELECT sum(amount * $factor) FROM loans"
        )
        report = check_success(federation.run_command("approve", query_file, organization="b"), "`approve`")
        result = federation.run_query(query_file, "--param=factor=0.8")
        outcomes = ["would be rounded" in report.stdout, result.exit_code != 0]
        check_condition(
            outcomes == [is_refused] * 2, f"a warning and a refusal: {is_refused}", (report, result)
        )


def case_answer_of_visible_columns_is_described(federation: Federation) -> None:
    """`approve` says what a query can show if it reads only visible columns."""
    start_loans(federation, 'visible_to.customer_id = ["a"]\n')
    for call, is_unguarded in (("count(*)", True), ("sum(amount)", False)):
        query_file = federation.write_query(f"SELECT customer_id, {call} FROM loans GROUP BY 1")
        report = federation.run_command("approve", query_file, "--dry-run", organization="b")
        is_stated = "how many rows each value has" in check_success(report, "`approve`").stdout
        check_condition(is_stated == is_unguarded, f"the disclosure for {call}: {is_unguarded}", report)
