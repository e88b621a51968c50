"""Reports with several readers of one ordered CTE, which release 0.3.0 answers with a few kB."""

from support import ALLOW_ROWS, Federation, check_condition, check_success

SCHEMA = """CREATE TABLE loans (id BIGINT NOT NULL, day INTEGER NOT NULL, amount INTEGER NOT NULL,
                                borrower VARCHAR NOT NULL);"""
ROWS_SQL = """SELECT range AS id, id::INTEGER AS day, (id * 3)::INTEGER AS amount, 'b' || id % 7 AS borrower
              FROM range({}, {})"""
POLICY = '[tables.loans]\nowners = ["b", "c"]\n' + ALLOW_ROWS + "[limits]\nmax_bytes = 20000000\n"
CTE_SQL = "WITH sorted AS (SELECT * FROM loans ORDER BY day) "


def check_rows(federation: Federation, sql: str, expected_rows: list[list[str]]) -> None:
    federation.start_nodes(SCHEMA, POLICY)
    for owner, start in (("b", 0), ("c", 200_000)):
        federation.load_table(owner, "loans", ROWS_SQL.format(start, start + 200_000))
    rows = check_success(federation.run_approved_sql(CTE_SQL + sql, ["b", "c"]), "`run`").parse_rows()
    check_condition(rows == expected_rows, expected_rows, rows)


def case_first_and_last_beside_text_filter(federation: Federation) -> None:
    """A count, which ignores the order, does not make `borrower` a sort key of first and last."""
    sql = """SELECT (SELECT first(amount) FROM sorted), (SELECT last(amount) FROM sorted),
                    (SELECT count(*) FROM sorted WHERE borrower = 'b0')"""
    check_rows(federation, sql, [["0", "1199997", "57143"]])


def case_first_and_last_beside_filter_on_table(federation: Federation) -> None:
    """Control: the count reads the table instead of the CTE."""
    sql = """SELECT (SELECT first(amount) FROM sorted), (SELECT last(amount) FROM sorted),
                    (SELECT count(*) FROM loans WHERE borrower = 'b0')"""
    check_rows(federation, sql, [["0", "1199997", "57143"]])


def case_top_rows_and_last_row(federation: Federation) -> None:
    """A LIMIT of the answer beside a call does not number all rows on shares."""
    sql = "(SELECT amount FROM sorted LIMIT 2) UNION ALL SELECT last(amount) FROM sorted"
    check_rows(federation, sql, [["0"], ["3"], ["1199997"]])


def case_top_rows_and_maximum(federation: Federation) -> None:
    """Control: the second reader ignores the order."""
    sql = "(SELECT amount FROM sorted LIMIT 2) UNION ALL SELECT max(amount) FROM sorted"
    check_rows(federation, sql, [["0"], ["3"], ["1199997"]])


def case_first_and_last_beside_filtered_count(federation: Federation) -> None:
    """A call that ignores the order adds no sort key, also in the aggregate of `last`."""
    sql = """SELECT (SELECT first(amount) FROM sorted), *
             FROM (SELECT last(amount), count(*) FILTER (borrower = 'b0') FROM sorted)"""
    check_rows(federation, sql, [["0", "1199997", "57143"]])


def case_top_rows_and_reversed_limit(federation: Federation) -> None:
    """Control: a LIMIT 1 in the reverse order replaces `last`."""
    sql = "(SELECT amount FROM sorted LIMIT 2) UNION ALL (SELECT amount FROM loans ORDER BY day DESC LIMIT 1)"
    check_rows(federation, sql, [["0"], ["3"], ["1199997"]])


def check_numbered_top_rows(federation: Federation, window: str) -> None:
    sql = f"""SELECT row_number() OVER ({window}), day, (SELECT sum(day) FROM (FROM sorted LIMIT 100))
              FROM (FROM sorted LIMIT 2)"""
    check_rows(federation, sql, [["1", "0", "4950"], ["2", "1", "4950"]])


def case_numbered_top_rows_and_other_limit(federation: Federation) -> None:
    """A window that inherits the order of a LIMIT, beside another LIMIT, does not number all rows."""
    check_numbered_top_rows(federation, "")


def case_numbered_top_rows_with_own_order(federation: Federation) -> None:
    """Control: the window has its own ORDER BY."""
    check_numbered_top_rows(federation, "ORDER BY day")
