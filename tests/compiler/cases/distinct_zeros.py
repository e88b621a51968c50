"""DISTINCT and GROUP BY give one row for 0.0 and -0.0, whichever sign its readers test."""

import duckdb

from equal_values_that_differ import BANKS, OWNERS, load_csv_at_banks, start_trades
from support import Federation, check_rows

TRADES_SQL = """CREATE TABLE trades AS
                SELECT if(range % 2 = 0, '0.0', '-0.0')::DOUBLE AS profit FROM range(6000)"""


def check_single_row(federation: Federation, select: str, condition: str) -> None:
    sql = f"""WITH r AS MATERIALIZED ({select})
              SELECT (SELECT count(*) FROM r WHERE {condition})
                   + (SELECT count(*) FROM r WHERE NOT {condition})"""
    with duckdb.connect() as connection:
        connection.execute(TRADES_SQL)
        assert connection.execute(sql).fetchall() == [(1,)]
    start_trades(federation)
    check_rows(federation.run_approved_sql(sql, OWNERS), [["1"]])


def case_comparison_of_distinct_zero(federation: Federation) -> None:
    """The control: the condition does not read the sign."""
    check_single_row(federation, "SELECT DISTINCT profit FROM trades", "profit < 0")


def case_sign_of_distinct_zero(federation: Federation) -> None:
    """The only row is either negative or not."""
    check_single_row(federation, "SELECT DISTINCT profit FROM trades", "signbit(profit)")


def case_reciprocal_of_grouped_zero(federation: Federation) -> None:
    """The same holds for a group key."""
    check_single_row(federation, "SELECT profit, count(*) FROM trades GROUP BY profit", "1 / profit < 0")


def start_loans(federation: Federation) -> None:
    """Each bank has 1,000 loans in pairs of equal values that differ, and 10 with the profit -0.0 alone."""
    federation.start_nodes(
        "CREATE TABLE loans (bank INTEGER, term INTEGER, tenor INTERVAL, rate FLOAT, profit DOUBLE);",
        f"[tables.loans]\n{BANKS}",
    )
    rows = ["1,30 days,-0.0,-0.0", "1,1 month,0.0,0.0"] * 500 + ["2,1 month,-0.0,-0.0"] * 10
    load_csv_at_banks(federation, "loans", "term,tenor,rate,profit", rows)


def case_filter_keeps_whole_groups(federation: Federation) -> None:
    """A key is -0.0 only if it is so in all rows of its group, across owners and within one."""
    start_loans(federation)
    for keys, condition in (
        ("profit", "signbit(profit)"),
        ("profit * 2", "1 / (profit * 2) < 0"),
        ("bank, profit", "profit::VARCHAR = '-0.0'"),
        ("bank, rate", "signbit(rate)"),
        ("bank, tenor", "day(tenor) = 0"),
        ("bank, [profit]", "signbit([profit][1])"),
    ):
        select = f"SELECT sum(n) FROM (SELECT count(*) AS n FROM loans GROUP BY term, {keys} HAVING"
        sql = f"SELECT ({select} NOT {condition})), ({select} {condition}))"
        check_rows(federation.run_approved_sql(sql, OWNERS), [["2000", "20"]])


def case_set_operations_and_equalities(federation: Federation) -> None:
    """The same holds for set operations, and for a key that a filter equates with a constant."""
    start_loans(federation)
    for select in (
        "SELECT profit FROM loans UNION SELECT -profit FROM loans",
        "SELECT profit FROM loans INTERSECT SELECT -profit FROM loans",
        "SELECT profit FROM loans EXCEPT SELECT profit + 1 FROM loans",
        "SELECT DISTINCT profit FROM loans WHERE profit = 0",
    ):
        sql = f"""WITH r AS ({select}) SELECT (SELECT count(*) FROM r WHERE signbit(profit)),
                                              (SELECT count(*) FROM r WHERE NOT signbit(profit))"""
        check_rows(federation.run_approved_sql(sql, OWNERS), [["0", "1"]])


def case_ties_between_equal_values(federation: Federation) -> None:
    """The readers of a limit or a window agree on the order of rows that differ only in representation."""
    start_loans(federation)
    for column, condition in (("rate", "signbit(rate)"), ("tenor", "day(tenor) = 0")):
        for select, total in (
            (f"SELECT {column}, 1 AS n FROM loans WHERE bank = 1 ORDER BY {column} LIMIT 301", 301),
            (
                f"SELECT {column}, row_number() OVER (ORDER BY {column}) AS n FROM loans WHERE bank = 1",
                510555,
            ),
            (f"SELECT {column}, row_number() OVER () AS n FROM loans", 2041210),
        ):
            term = f"SELECT coalesce(sum(n), 0) FROM r WHERE ({condition})"
            sql = f"WITH r AS ({select}) SELECT ({term} IS TRUE) + ({term} IS FALSE)"
            check_rows(federation.run_approved_sql(sql, OWNERS), [[str(total)]])


def case_list_as_sort_key(federation: Federation) -> None:
    """A list keeps the signs of its zeros in a window that it partitions or orders."""
    start_loans(federation)
    for window, maximum in (("count(*) OVER (PARTITION BY l)", "1010"), ("rank() OVER (ORDER BY l)", "1")):
        sql = f"""SELECT count(*), max(n) FROM (
                    SELECT l, {window} AS n FROM (SELECT [profit] AS l FROM loans WHERE bank = 1))
                  WHERE signbit(l[1])"""
        check_rows(federation.run_approved_sql(sql, OWNERS), [["510", maximum]])


def case_text_of_key_across_owners(federation: Federation) -> None:
    """Only owners can format a DOUBLE. The text has the sign of the key that the answer shows."""
    start_loans(federation)
    sql = "SELECT term, profit, profit::VARCHAR, count(*) FROM loans GROUP BY term, profit ORDER BY term"
    expected_rows = [["1", "0.0", "0.0", "2000"], ["2", "-0.0", "-0.0", "20"]]
    check_rows(federation.run_approved_sql(sql, OWNERS), expected_rows)
