"""Data rows near the end of a CSV file load, with a declaration if they have the sum of the others."""

from declared_formats import add_declared, check_added_rows
from support import Federation, check_condition

TABLES = '[tables.t]\nowners = ["b"]\n'


def check_accepted(federation: Federation, columns: str, content: str) -> None:
    federation.start_nodes(f"CREATE TABLE t ({columns});", TABLES)
    result = federation.add_snapshot("b", "t", federation.write_file("t.csv", content))
    check_added_rows(result, len(content.splitlines()) - 1, "of t.csv")


def check_ledger(federation: Federation, posting: str) -> None:
    rows = "".join(f"{2 * i},Acme,{i + 7}.13,x\n{2 * i + 1},Cash,-{i + 7}.13,x\n" for i in range(5000))
    check_accepted(
        federation,
        "id BIGINT NOT NULL, name VARCHAR, amount DECIMAL(12,2), memo VARCHAR",
        f"id,name,amount,memo\n{rows}10000,Acme,250.00,x\n{posting}\n10002,Cash,-500.00,x\n",
    )


def case_ledger_with_name_like_sum(federation: Federation) -> None:
    """A balanced ledger ends with an entry of two equal debits, of which one is for Sumitomo."""
    check_ledger(federation, "10001,Sumitomo,250.00,x")


def case_ledger_with_empty_memo(federation: Federation) -> None:
    """Likewise if the second debit is the first row without a memo."""
    check_ledger(federation, "10001,Bo,250.00,")


def case_buckets_with_open_end(federation: Federation) -> None:
    """The last bucket of days past due has no upper bound, and 180 is 0 + 30 + 60 + 90."""
    federation.start_nodes("CREATE TABLE t (bucket VARCHAR, min_days INTEGER, max_days INTEGER);", TABLES)
    content = "bucket,min_days,max_days\ncurrent,0,29\nwatch,30,59\nweak,60,89\ndoubtful,90,179\nloss,180,\n"
    result = add_declared(federation, federation.write_file("t.csv", content), "--total-row keep")
    check_condition(": 5 rows" in result.stdout, "5 rows", result)
