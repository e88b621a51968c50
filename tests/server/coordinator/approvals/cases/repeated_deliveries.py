"""An owner's new delivery may have the same rows, so it does not let the recipient change its own."""

import consents
import privacy
from controlled_inputs import SAME_ROWS, approve_sql, check_refusal, deliver_loans, run_report, start_banks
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
    check_condition(
        is_refusal(result, "a delivery of the same rows"), "a refusal of the second answer", result
    )
    check_rows(federation.run_query(query_file, "--param=end=1500"), [["624750"]])


def deliver_bank(federation, bank, amount, *options):
    select = f"SELECT '{bank}' AS bank, i AS borrower, {amount} AS amount FROM range(100) numbers(i)"
    federation.load_table(bank, "loans", select, *options)


def case_arguments_over_several_nights(federation: Federation) -> None:
    """One owner's change permits other arguments. On the same rows, one approval permits one more answer."""
    start_banks(federation)
    sql = "-- param $end BIGINT BETWEEN 110 AND 190\nSELECT sum(amount) FROM loans WHERE amount < $end"
    approve_sql(federation, sql)
    check_rows(run_report(federation, "--param=end=150"), [["18675"]])
    for bank, amount in (("b", "100 + i"), ("c", "100 + i"), ("d", "101 + i")):
        deliver_bank(federation, bank, amount)
    check_rows(run_report(federation, "--param=end=151"), [["19025"]])
    deliver_loans(federation)  # the rows of the first night
    check_refusal(run_report(federation, "--param=end=152"), SAME_ROWS)
    for bank in "bcd":
        result = federation.run_command("snapshot", "prune", "--keep-last=1", organization=bank)
        check_success(result, "`prune`")
    approve_sql(federation, sql)
    check_rows(run_report(federation, "--param=end=152"), [["19578"]])
    for bank, amount in (("b", "100 + i"), ("c", "100 + i"), ("d", "101 + i")):
        deliver_bank(federation, bank, amount)
    check_refusal(run_report(federation, "--param=end=153"), SAME_ROWS)


def case_absent_owner_on_repeated_rows(federation: Federation) -> None:
    """A run without d needs its consent if b and c repeat their rows, also before they allow its absence."""
    start_banks(federation)
    sql = "SELECT sum(amount) FROM loans"
    approve_sql(federation, sql)
    check_rows(run_report(federation), [["44850"]])
    deliver_loans(federation)
    approve_sql(federation, sql, "--allow-absent=d", owners="bc")
    refusal = "not approved by d for answers both with and without"
    check_refusal(run_report(federation, "--without=d"), refusal)
    deliver_loans(federation)
    check_refusal(run_report(federation, "--without=d"), refusal)
    deliver_bank(federation, "c", "101 + i")
    check_rows(run_report(federation, "--without=d"), [["30000"]])
    for bank, amount in (("b", "100 + i"), ("c", "101 + i"), ("d", "102 + i")):
        deliver_bank(federation, bank, amount)
    check_refusal(run_report(federation), refusal)
    approve_sql(federation, sql, owners="d")
    check_rows(run_report(federation), [["45150"]])
    for bank, amount in (("b", "100 + i"), ("c", "101 + i"), ("d", "103 + i")):
        deliver_bank(federation, bank, amount)
    check_rows(run_report(federation), [["45250"]])
    deliver_loans(federation)  # d's consent is used
    check_refusal(run_report(federation, "--without=d"), refusal)


def case_comparison_is_announced(federation: Federation) -> None:
    """`approve` reports the comparison of deliveries for a template and for --allow-absent, and only then."""
    start_banks(federation)
    plain_sql = "SELECT sum(amount) FROM loans"
    template_sql = f"-- param $end BIGINT BETWEEN 110 AND 190\n{plain_sql} WHERE amount < $end"
    for sql, terms, is_expected in (
        (plain_sql, [], False),
        (plain_sql, ["--allow-absent=d"], True),
        (template_sql, [], True),
    ):
        with federation.use_default_terms():
            result = federation.run_command("approve", federation.write_query(sql), *terms, organization="b")
        has_notice = "every organization sees when b" in check_success(result, "`approve`").stdout
        check_condition(has_notice == is_expected, f"a notice: {is_expected}", result)
