"""Admission, `explain` and `approve` judge the guarded plan if it will run (bugs 997, 998, 1033, 1034)."""

import json
import re

from support import Federation, check_condition, check_rows, check_success

SCHEMA = """
CREATE TABLE loans (customer BIGINT NOT NULL, amount INTEGER NOT NULL,
                    f1 INTEGER, f2 INTEGER, f3 INTEGER, f4 INTEGER);
CREATE TABLE register (customer BIGINT NOT NULL, sector INTEGER NOT NULL);
"""
TABLES = """
[tables.loans]
owners = ["b", "c"]
keys = [["customer"]]
[tables.register]
owners = ["a"]
unique = [["customer"]]
domains.sector = [0, 1, 2]
"""
OWNERS = ("a", "b", "c")
JOINED = "FROM loans JOIN register USING (customer) GROUP BY sector"
AVERAGE_SQL = f"SELECT sector, count(*), avg(amount) {JOINED}"
GUARD_REMEDY = "only without the guard.*--allow-detail"
GUARD_WARNING = f"WARNING: .* is refused: .*{GUARD_REMEDY}.*max_rounds"


def load_loans(federation: Federation, row_count: int) -> None:
    flags = ", ".join(f"(i // {2**bit} % 2)::INT AS f{bit}" for bit in range(1, 5))
    select = f"SELECT i % 300 AS customer, i::INT AS amount, {flags} FROM range({row_count}) t(i)"
    for owner in ("b", "c"):
        federation.load_table(owner, "loans", select)


def start_loans(federation: Federation, limits: str = "") -> None:
    federation.start_nodes(SCHEMA, TABLES + limits)
    federation.load_table(
        "a", "register", "SELECT i AS customer, (i % 3)::INT AS sector FROM range(300) t(i)"
    )
    load_loans(federation, 4800)


def approve_by_all(federation: Federation, query_file: str, *terms: str) -> list[str]:
    with federation.use_default_terms():
        results = [
            federation.run_command("approve", query_file, *terms, organization=owner) for owner in OWNERS
        ]
    return [check_success(result, "approve").stdout for result in results]


def explain_query(federation: Federation, query_file: str) -> dict:
    result = federation.run_command("explain", "--no-advice", "--format=json", query_file)
    return json.loads(check_success(result, "explain").stdout)["queries"][0]


def check_guard_refusal(federation: Federation, query_file: str) -> None:
    result = federation.run_query(query_file)
    pattern = f"{GUARD_REMEDY}.*max_rounds"
    check_condition(result.exit_code == 1 and re.search(pattern, result.output), pattern, result)


def case_costs_follow_the_terms(federation: Federation) -> None:
    """Each command prints the rounds of the plan that the terms select."""
    start_loans(federation)
    query_file = federation.write_query(AVERAGE_SQL)
    unapproved = explain_query(federation, query_file)
    note = re.search(r"With the guard it is .* (\d+) rounds", " ".join(unapproved["disclosures"]))
    check_condition(
        note and int(note[1]) > unapproved["rounds"], "the higher cost with the guard", unapproved
    )
    for terms, rounds in (((), int(note[1])), (("--allow-detail",), unapproved["rounds"])):
        report = approve_by_all(federation, query_file, *terms)[-1]
        check_condition(f" {rounds} rounds" in report, f"{rounds} rounds from approve", report)
        explained = explain_query(federation, query_file)
        check_condition(explained["rounds"] == rounds, f"{rounds} rounds from explain", explained)
        check_success(federation.run_query(query_file, "--batch-id", f"night{rounds}"), "run")
        actual = federation.get_status(f"night{rounds}")["queries"][0]["rounds"]
        check_condition(rounds <= actual <= 1.25 * rounds, f"about {rounds} rounds in the batch", actual)


def case_guard_exceeds_limit_at_approval(federation: Federation) -> None:
    """Only the unguarded plan is within `max_rounds`, and the stated remedy works."""
    start_loans(federation, "[limits]\nmax_rounds = 250\n")
    query_file = federation.write_query(AVERAGE_SQL)
    disclosures = " ".join(explain_query(federation, query_file)["disclosures"])
    check_condition(re.search(GUARD_REMEDY, disclosures), "the refusal of the guarded plan", disclosures)
    for report in approve_by_all(federation, query_file)[1:]:  # the recipient a always allows detail
        check_condition(re.search(GUARD_WARNING, report), GUARD_WARNING, report)
    check_guard_refusal(federation, query_file)
    for report in approve_by_all(federation, query_file, "--allow-detail"):
        check_condition(not re.search(GUARD_REMEDY, report), "no warning with --allow-detail", report)
    check_success(federation.run_query(query_file), "run")


def case_narrower_terms_replace_allow_detail(federation: Federation) -> None:
    """One owner withdraws `--allow-detail` although the guarded plan exceeds `max_rounds`."""
    start_loans(federation, "[limits]\nmax_rounds = 250\n")
    query_file = federation.write_query(AVERAGE_SQL)
    approve_by_all(federation, query_file, "--allow-detail")
    with federation.use_default_terms():
        result = federation.run_command("approve", query_file, organization="b")
    check_guard_refusal(federation, query_file)
    check_condition(re.search(GUARD_WARNING, check_success(result, "approve").stdout), GUARD_WARNING, result)


def case_approval_before_delivery(federation: Federation) -> None:
    """On placeholder manifests the four amounts would be flags, whose guard exceeds the limits."""
    amounts = ("amount", "paid", "collateral", "fee")
    federation.start_nodes(
        f"""CREATE TABLE loans (customer BIGINT NOT NULL, is_overdue BOOLEAN NOT NULL,
                                {", ".join(f"{name} DECIMAL(18,2)" for name in amounts)});
            CREATE TABLE register (customer BIGINT NOT NULL, sector INTEGER NOT NULL);""",
        TABLES,
    )
    averages = ", ".join(f"avg({name})" for name in amounts)
    query_file = federation.write_query(
        f"SELECT sector, count(*), count(*) FILTER (is_overdue), {averages} {JOINED} ORDER BY sector"
    )
    for report in approve_by_all(federation, query_file):
        check_condition(
            "only if all owners allow detail" in report and not re.search(GUARD_REMEDY, report),
            "the unguarded cost without a warning",
            report,
        )
    federation.load_table(
        "a", "register", "SELECT i AS customer, (i % 3)::INT AS sector FROM range(300) t(i)"
    )
    values = ", ".join(f"(i + {index})::DECIMAL(18,2) AS {name}" for index, name in enumerate(amounts))
    for owner in ("b", "c"):
        federation.load_table(
            owner,
            "loans",
            f"SELECT i % 300 AS customer, i % 8 = 0 AS is_overdue, {values} FROM range(4800) t(i)",
        )
    check_rows(
        federation.run_query(query_file),
        [
            [str(sector), "3200", "400", *(str(2398.5 + sector + index) for index in range(len(amounts)))]
            for sector in range(3)
        ],
    )


def case_guard_exceeds_limit_after_delivery(federation: Federation) -> None:
    """The child process refuses the guarded plan, which a larger delivery has put above `max_rounds`."""
    start_loans(federation, "[limits]\nmax_rounds = 294\n")
    query_file = federation.write_query(AVERAGE_SQL)
    approve_by_all(federation, query_file)
    federation.load_table(
        "a", "register", "SELECT i AS customer, (i % 3)::INT AS sector FROM range(3000) t(i)"
    )
    for result in (
        federation.run_query(query_file),
        federation.run_command("explain", "--no-advice", query_file),
    ):
        check_condition(
            result.exit_code == 1 and re.search(GUARD_REMEDY, result.output), GUARD_REMEDY, result
        )
    approve_by_all(federation, query_file, "--allow-detail")
    check_success(federation.run_command("explain", "--no-advice", query_file), "explain")
    check_success(federation.run_query(query_file), "run")


def case_summed_flags_are_answered(federation: Federation) -> None:
    """The guard has 40 signed sums of the flags, and compiles within the limits."""
    start_loans(federation)
    query_file = federation.write_query(
        f"SELECT sector, count(*), sum(f1), sum(f2), sum(f3), sum(f4) {JOINED} ORDER BY sector"
    )
    approve_by_all(federation, query_file)
    check_rows(
        federation.run_query(query_file),
        [[sector, "3200", "1600", "1600", "1600", "1600"] for sector in "012"],
    )
