"""An owner's new delivery may have the same rows, so it does not let the recipient change its own."""

import consents
import privacy
from support import Federation, check_condition, check_rows, check_success, is_refusal


def case_second_answer_on_repeated_rows(federation: Federation) -> None:
    """If an owner delivers the same rows again, a changed watch list does not isolate a customer."""
    privacy.start_loans(federation, "CREATE TABLE registry (customer BIGINT);", privacy.REGISTRY_POLICY)
    federation.load_table("a", "registry", "SELECT range AS customer FROM range(10)")
    query_file = federation.write_query(consents.WATCH_LIST_SQL)
    with federation.use_default_terms():
        federation.approve_query(query_file, ["a", "b"])
    check_rows(federation.run_query(query_file), [["58180"]])
    federation.load_table("b", "loans", privacy.LOAN_ROWS)
    federation.load_table("a", "registry", "SELECT range AS customer FROM range(11)")
    result = federation.run_query(query_file)
    check_condition(is_refusal(result, "--allow-changing registry"), "a refusal of the second answer", result)
    with federation.use_default_terms():
        report = federation.run_command("approve", query_file, "--allow-changing=registry", organization="b")
        # Without this term, the log does not learn that the recipient's first list returns.
        result = federation.run_command("approve", query_file, "--allow-changing=registry", organization="a")
        check_success(result, "the recipient's `approve`")
    check_condition("a may change registry" in report.stdout, "what the term permits", report)
    check_rows(federation.run_query(query_file), [["64020"]])
    federation.load_table("b", "loans", privacy.LOAN_ROWS)
    federation.load_table("a", "registry", "SELECT range AS customer FROM range(10)")
    check_rows(federation.run_query(query_file), [["58180"]])


def case_other_argument_on_repeated_rows(federation: Federation) -> None:
    """If an owner delivers the same rows again, another argument of a template does not isolate a row."""
    privacy.start_loans(federation)
    query_file = federation.write_query(
        "-- param $end BIGINT BETWEEN 1100 AND 2000\nSELECT sum(amount) FROM loans WHERE amount < $end"
    )
    with federation.use_default_terms():
        federation.approve_query(query_file, ["b"])
    check_rows(federation.run_query(query_file, "--param=end=1500"), [["624750"]])
    federation.load_table("b", "loans", privacy.LOAN_ROWS)
    result = federation.run_query(query_file, "--param=end=1501")
    check_condition(result.exit_code == 1, "a refusal of the second answer", result)
