"""A batch that 419cb138 accepted under its longer allow-lists finishes, and shows no single value."""

from released_state import restore_state
from support import Federation, check_condition, check_rows, check_success, is_refusal

BANKS = ("b", "c", "d")
SCHEMA = """CREATE TABLE loans (bank INTEGER NOT NULL, id INTEGER NOT NULL, borrower INTEGER NOT NULL,
                                amount INTEGER NOT NULL, overdue INTEGER NOT NULL);"""
POLICY = """schema = "schema.sql"
computing_parties = ["a", "b", "c"]
recipients = ["a", "b", "c", "d"]
[organizations.a]
[organizations.b]
[organizations.c]
[organizations.d]
[tables.loans]
owners = ["b", "c", "d"]
owner_column = { name = "bank", values = { b = 1, c = 2, d = 3 } }
unique = [["id"]]
keys = [["borrower"]]
"""
# Only loan 407 is overdue.
LOANS = """SELECT {0} AS bank, 400 * ({0} - 1) + range AS id, range AS borrower, 10 AS amount,
                  if(id = 407, 4, 0) AS overdue FROM range(400)"""
FEEDBACK = """WITH own AS (SELECT bank, borrower, {} AS x FROM loans GROUP BY bank, borrower)
              SELECT bank AS feedback_recipient, borrower, total FROM own JOIN (
                SELECT borrower, sum(x) AS total FROM own GROUP BY 1 HAVING count(*) FILTER (x <> 0) >= 3
              ) USING (borrower)"""
AGGREGATES = {
    "plain": "SELECT sum(amount) FROM loans",
    "computed": """SELECT half, sum(amount + 1), var_pop(amount) FROM (SELECT *, id // 600 AS half FROM loans)
                   GROUP BY 1 ORDER BY 1""",
    "known_term": "SELECT sum(overdue + 1) - count(*) FROM loans",
    "label": """SELECT label FROM (SELECT if(id = 407, overdue, id // 2) AS label FROM loans)
                GROUP BY 1 HAVING count(*) >= 3""",
}
FEEDBACK_REPORTS = {
    "difference": FEEDBACK.format("sum(amount - overdue)"),
    "added_key": FEEDBACK.format("sum(overdue) + borrower"),
}


def start_nodes(federation: Federation) -> None:
    federation.write_file("schema.sql", SCHEMA)
    options = ("--federation", federation.write_file("federation.toml", POLICY), "--workers", 1)
    check_success(federation.run_command("dev", "up", *options, "--threads", 2), "`dev up`")


def write_queries(federation: Federation, queries: dict[str, str]) -> list[str]:
    return [federation.write_file(f"{name}.sql", sql) for name, sql in queries.items()]


def record_419cb138_guarded_batch(federation: Federation) -> None:
    start_nodes(federation)
    aggregates, reports = write_queries(federation, AGGREGATES), write_queries(federation, FEEDBACK_REPORTS)
    for bank, owner in enumerate(BANKS, start=1):
        federation.load_table(owner, "loans", LOANS.format(bank))
    with federation.use_default_terms():
        for owner in BANKS:
            for arguments in (aggregates, [*reports, "--allow-detail"]):
                check_success(federation.run_command("approve", *arguments, organization=owner), "`approve`")
    federation.control_nodes("kill", "c/worker1")
    result = federation.run_command("submit", "--batch-id", "unfinished", *aggregates, *reports)
    check_success(result, "`submit`")


def case_unfinished_guarded_batch(federation: Federation) -> None:
    """Harmless queries keep their answers, also if they are detail now. A new run of those needs the term."""
    restore_state(federation, "419cb138_guarded_batch")
    start_nodes(federation)
    check_condition(federation.wait_for_batch("unfinished", 300), "the batch to end", "a timeout")

    def fetch_query(name: str, organization: str = "a"):
        return federation.run_command("fetch", "unfinished", name, "--format=csv", organization=organization)

    check_rows(fetch_query("plain"), [["12000"]])
    check_rows(fetch_query("computed"), [["0", "6600", "0.0"], ["1", "6600", "0.0"]])
    rows = check_success(fetch_query("difference", "b"), "`fetch` of a part").parse_rows()
    check_condition(len(rows) == 400 and ["1", "7", "26"] in rows, "400 totals, with 26 for 7", rows[:9])
    for name, organization, cause in (
        ("known_term", "a", "withheld"),
        ("label", "a", "--allow-detail"),
        ("added_key", "b", "--allow-few-owners"),
    ):
        result = fetch_query(name, organization)
        check_condition(is_refusal(result, cause), f"{cause} for {name}", result)
    write_queries(federation, AGGREGATES)
    result = federation.run_query("computed.sql")
    check_condition(is_refusal(result, "for detail"), "a refusal of a new run", result)
