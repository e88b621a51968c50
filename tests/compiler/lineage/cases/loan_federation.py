"""An office and three banks with loans, for cases about leaks. An approval has only the given terms."""

from collections.abc import Sequence
from decimal import Decimal, InvalidOperation

from support import Argument, CommandResult, Federation, Rows, check_condition, check_success

BANKS = ("b", "c", "d")
OWNERS = 'owners = ["b", "c", "d"]\nowner_column = { name = "bank", values = { b = 1, c = 2, d = 3 } }\n'
LOAN_SCHEMA = """
CREATE TABLE loans (bank INTEGER NOT NULL, id BIGINT NOT NULL, borrower BIGINT NOT NULL, lei VARCHAR NOT NULL,
                    region VARCHAR NOT NULL, amount INTEGER NOT NULL, paid INTEGER, overdue INTEGER NOT NULL,
                    score INTEGER NOT NULL);
CREATE TABLE register (borrower BIGINT NOT NULL, name VARCHAR NOT NULL);
CREATE TABLE parents (borrower BIGINT NOT NULL, parent BIGINT NOT NULL);
"""
LOANS_PER_BANK = 600
BORROWER_COUNT = LOANS_PER_BANK // 2
FEEDBACK_MINIMUM = "count(*) FILTER (x <> 0) >= 3"


def get_amount(loan_id: int) -> int:
    return 10_000 + loan_id * 7919 % 89_989


def get_score(loan_id: int) -> int:
    return 300 + loan_id * 37 % 500


def get_borrower_total(bank: int, borrower: int) -> int:
    first_id = (bank - 1) * LOANS_PER_BANK + 2 * borrower
    return get_amount(first_id) + get_amount(first_id + 1)


def make_loan_select(bank: int, paid: str = "amount", overdue: str = "0", condition: str = "true") -> str:
    """Returns the loans of `bank`: consecutive IDs, and two loans for each borrower."""
    return f"""
        SELECT * FROM (
          SELECT {bank} AS bank, i + {(bank - 1) * LOANS_PER_BANK} AS id, i // 2 AS borrower,
                 'LEI' || borrower AS lei, ['north', 'south', 'east'][1 + id % 3] AS region,
                 (10000 + id * 7919 % 89989)::INTEGER AS amount, ({paid})::INTEGER AS paid,
                 ({overdue})::INTEGER AS overdue, (300 + id * 37 % 500)::INTEGER AS score
          FROM range({LOANS_PER_BANK}) AS numbers(i))
        WHERE {condition}"""


def start_federation(federation: Federation, schema: str, tables: str, settings: str = "") -> None:
    """Starts the office a and the banks b, c and d, which all may receive answers."""
    federation.write_file("schema.sql", schema)
    header = 'schema = "schema.sql"\ncomputing_parties = ["a", "b", "c"]\nrecipients = ["a", "b", "c", "d"]\n'
    sections = "".join(f"[organizations.{name}]\n" for name in ("a", *BANKS))
    policy_file = federation.write_file("federation.toml", header + settings + sections + tables)
    options = f"--federation {policy_file} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")


def deliver_loans(federation: Federation, **expressions: str) -> None:
    for bank, owner in enumerate(BANKS, start=1):
        federation.load_table(owner, "loans", make_loan_select(bank, **expressions))


def start_loan_federation(federation: Federation, rules: str = "", **expressions: str) -> None:
    """Starts a federation and delivers the loans. `expressions` are the arguments of `make_loan_select`."""
    tables = (
        f'[tables.loans]\n{OWNERS}unique = [["id"]]\nkeys = [["borrower"], ["lei"]]\n{rules}\n'
        '[tables.register]\nowners = ["a"]\nunique = [["borrower"]]\n'
        '[tables.parents]\npublic = true\npublisher = "b"\nunique = [["borrower"]]\n'
    )
    start_federation(federation, LOAN_SCHEMA, tables)
    deliver_loans(federation, **expressions)


def load_register(federation: Federation, condition: str = "true") -> int:
    """Adds the borrowers that satisfy `condition` to the office's register, and returns the version."""
    select = f"SELECT i AS borrower, 'Firm ' || i AS name FROM range({BORROWER_COUNT}) AS numbers(i)"
    federation.load_table("a", "register", f"SELECT * FROM ({select}) WHERE {condition}")
    return int(federation.get_latest_snapshot("a", "register")["version"])


def approve_file(federation: Federation, query_file: str, *terms: Argument) -> bool:
    """Returns whether all banks approved `query_file` with only `terms`."""
    with federation.use_default_terms():
        federation.run_command("approve", query_file, *terms, organization="a")
        return all(
            federation.run_command("approve", query_file, *terms, organization=owner).exit_code == 0
            for owner in BANKS
        )


def get_rows(result: CommandResult) -> Rows:
    """Returns no rows if the query was refused or withheld."""
    return result.parse_rows() if result.exit_code == 0 else []


def run_sql(federation: Federation, sql: str, *terms: Argument) -> Rows:
    query_file = federation.write_query(sql)
    return get_rows(federation.run_query(query_file)) if approve_file(federation, query_file, *terms) else []


def fetch_part(federation: Federation, query_file: str, batch_id: str, submitter: str = "a") -> Rows:
    """Submits a feedback report, and returns the part of bank b, or no rows if it was refused."""
    federation.run_command("submit", query_file, "--batch-id", batch_id, organization=submitter)
    return get_rows(federation.run_command("fetch", batch_id, "--wait", "--format", "csv", organization="b"))


def run_feedback(federation: Federation, sql: str) -> Rows:
    """Approves a feedback report without --allow-few-owners, and returns the part of bank b."""
    query_file = federation.write_query(sql)
    if not approve_file(federation, query_file, "--allow-detail"):
        return []
    return fetch_part(federation, query_file, query_file.removesuffix(".sql"))


def make_feedback_sql(subtotals: str, totals: str, output: str, minimum: str = FEEDBACK_MINIMUM) -> str:
    return f"""
        WITH own AS (SELECT bank, borrower, {subtotals} FROM loans GROUP BY bank, borrower)
        SELECT bank AS feedback_recipient, borrower, {output}
        FROM own JOIN (SELECT borrower, {totals} FROM own GROUP BY borrower HAVING {minimum})
        USING (borrower)"""


def list_numbers(rows: Rows) -> set[Decimal]:
    numbers = set()
    for field in (field for row in rows for field in row):
        try:
            numbers.add(Decimal(field))
        except InvalidOperation:
            continue
    return numbers


def check_hidden(rows: Rows, private_values: Sequence[int], description: str) -> None:
    """Checks that no field of `rows` is one of `private_values`."""
    numbers = list_numbers(rows)
    shown_count = sum(value in numbers for value in private_values)
    check_condition(
        shown_count == 0,
        f"no answer that shows {description}",
        f"{shown_count} of {len(private_values)} such values, in rows such as {rows[:2]}",
    )


def check_total_is_released(federation: Federation) -> None:
    """Checks that a harmless aggregate is still released under the default terms."""
    expected_rows = [[str(sum(get_amount(loan_id) for loan_id in range(3 * LOANS_PER_BANK)))]]
    rows = run_sql(federation, "SELECT sum(amount) AS total FROM loans")
    check_condition(rows == expected_rows, expected_rows, rows)
