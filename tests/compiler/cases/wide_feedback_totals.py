"""The rows of a feedback report stay with their owners, however wide their totals are."""

from support import Federation, check_condition, check_success

BANKS = "bcde"
SCHEMA = "CREATE TABLE loans (bank_id INTEGER NOT NULL, borrower_id BIGINT NOT NULL, collateral DOUBLE);"
TABLES = """[tables.loans]\nowners = ["b", "c", "d", "e"]\nkeys = [["borrower_id"]]
owner_column = { name = "bank_id", values = { b = 1, c = 2, d = 3, e = 4 } }\n"""
SQL = """SELECT bank_id AS feedback_recipient, borrower_id, total
FROM (SELECT bank_id, borrower_id FROM loans GROUP BY ALL)
JOIN (SELECT borrower_id, sum(collateral) AS total FROM loans GROUP BY borrower_id) USING (borrower_id)"""


def case_sum_of_double_column(federation: Federation) -> None:
    """A DOUBLE without `magnitudes` has an exact sum of over 2,000 bits."""
    path = federation.directory / federation.write_policy(SCHEMA, TABLES, "a" + BANKS)
    path.write_text(path.read_text().replace('recipients = ["a"]', 'recipients = ["a", "b", "c", "d", "e"]'))
    options = f"--federation {path.name} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    for bank_id, owner in enumerate(BANKS, 1):
        columns = f"{bank_id} AS bank_id, range AS borrower_id, (range + 0.5)::DOUBLE AS collateral"
        federation.load_table(owner, "loans", f"SELECT {columns} FROM range(10)")
    query_file = federation.write_query(SQL)
    for owner in BANKS:
        result = federation.run_command("approve", query_file, "--allow-few-owners", organization=owner)
        check_success(result, f"`approve` at {owner}")
    check_success(federation.run_command("run", query_file, "--batch-id", "night"), "`run`")
    result = federation.run_command("fetch", "night", "--wait", "--format", "csv", organization="b")
    rows = sorted(check_success(result, "`fetch` at b").parse_rows())
    expected_rows = [["1", str(borrower), str(4 * borrower + 2.0)] for borrower in range(10)]
    check_condition(rows == expected_rows, expected_rows, rows)
