"""A report's rows leave a window in the order in which it summed or numbered them, also among peers."""

from support import ALLOW_ROWS, Federation, check_condition, check_success

SCHEMA = "CREATE TABLE postings (id INTEGER, day INTEGER, amount INTEGER, name VARCHAR);"
ROWS_SQL = """SELECT range::INTEGER AS id, id % 2 AS day, id * 37 % 101 AS amount,
              'n' || (id * 5 % 12) AS name FROM range({}, {})"""
BALANCE_SQL = """SELECT last(balance) FROM (
                   SELECT sum(amount) OVER (ORDER BY {} ROWS UNBOUNDED PRECEDING) AS balance, amount
                   FROM (SELECT * FROM postings ORDER BY id))
                 WHERE amount >= 0"""
RANKING_SQL = """SELECT name, row_number() OVER (ORDER BY {}) AS position
                 FROM (SELECT id, min(day) AS day, min(name) AS name FROM postings
                       GROUP BY id ORDER BY id) LIMIT 3"""
LISTING_SQL = """SELECT name, amount, sum(amount) OVER (ORDER BY {} ROWS UNBOUNDED PRECEDING) AS balance
                 FROM (SELECT * FROM postings ORDER BY id)"""


def run_with_reference(federation: Federation, sql: str) -> tuple[list[list[str]], list[list[str]]]:
    """Returns the released rows and those of `tercet reference`."""
    federation.start_nodes(SCHEMA, '[tables.postings]\nowners = ["b", "c"]\n' + ALLOW_ROWS)
    for owner, start in (("b", 0), ("c", 6)):
        path = federation.write_parquet(
            f"data/{owner}/postings/rows.parquet", ROWS_SQL.format(start, start + 6)
        )
        check_success(federation.add_snapshot(owner, "postings", path), "`snapshot add`")
    query_file = federation.write_file("report.sql", sql)
    options = ["--federation", "federation.toml", "--data", "data", "--output-directory", "expected"]
    check_success(federation.run_command("reference", *options, query_file), "`reference`")
    lines = (federation.directory / "expected/report.csv").read_text().splitlines()[1:]
    federation.approve_query(query_file, ["b", "c"])
    return check_success(federation.run_query(query_file), "`run`").parse_rows(), [
        line.split(",") for line in lines
    ]


def check_balance(federation: Federation, keys: str) -> None:
    rows, expected_rows = run_with_reference(federation, BALANCE_SQL.format(keys))
    check_condition(rows == expected_rows, expected_rows, rows)


def check_positions(federation: Federation, keys: str) -> None:
    rows, expected_rows = run_with_reference(federation, RANKING_SQL.format(keys))
    check_condition([row[1] for row in rows] == [row[1] for row in expected_rows], expected_rows, rows)


def case_closing_balance(federation: Federation) -> None:
    """The last running total is the sum of all rows, however the window breaks its ties."""
    check_balance(federation, "day")


def case_closing_balance_without_ties(federation: Federation) -> None:
    """Control: the window's order is unique."""
    check_balance(federation, "day, id")


def case_first_positions(federation: Federation) -> None:
    """The first three rows have the positions 1 to 3, however the window breaks its ties."""
    check_positions(federation, "day")


def case_first_positions_without_ties(federation: Federation) -> None:
    """Control: the window's order is unique."""
    check_positions(federation, "day, id")


def case_listing_of_balances(federation: Federation) -> None:
    """Each row's balance is that of the previous row plus its amount."""
    rows, _ = run_with_reference(federation, LISTING_SQL.format("day"))
    balances = [0] + [int(row[2]) for row in rows]
    is_consistent = all(balances[index] + int(row[1]) == int(row[2]) for index, row in enumerate(rows))
    check_condition(is_consistent, "running totals in the order of the rows", rows)


def case_closing_balance_over_empty_window(federation: Federation) -> None:
    """A window without ORDER BY and the rows after it share the subquery's order, which has ties."""
    sql = """SELECT last(balance) FROM (
               SELECT sum(amount) OVER (ROWS UNBOUNDED PRECEDING) AS balance, amount
               FROM (SELECT * FROM postings ORDER BY day))"""
    rows, expected_rows = run_with_reference(federation, sql)
    check_condition(rows == expected_rows, expected_rows, rows)


def case_listing_over_empty_window(federation: Federation) -> None:
    """The running totals follow the rows of an answer that a subquery with ties orders."""
    sql = """SELECT name, amount, sum(amount) OVER (ROWS UNBOUNDED PRECEDING)
             FROM (SELECT * FROM postings ORDER BY day)"""
    rows, _ = run_with_reference(federation, sql)
    balances = [0] + [int(row[2]) for row in rows]
    is_consistent = all(balances[index] + int(row[1]) == int(row[2]) for index, row in enumerate(rows))
    check_condition(is_consistent, "running totals in the order of the rows", rows)


def case_stacked_windows(federation: Federation) -> None:
    """A window without ORDER BY numbers the rows as the window below it has."""
    sql = """SELECT count(*) FILTER (inner_position = outer_position), max(name), sum(amount) FROM (
               SELECT *, row_number() OVER () AS outer_position FROM (
                 SELECT name, amount, lag(id) OVER (ORDER BY day),
                        row_number() OVER (ORDER BY day) AS inner_position
                 FROM (SELECT * FROM postings ORDER BY id)))"""
    rows, expected_rows = run_with_reference(federation, sql)
    check_condition(rows == expected_rows and rows[0][0] == "12", expected_rows, rows)


def case_readers_of_one_cte(federation: Federation) -> None:
    """Calls, limits and windows in different subqueries select the same first row of a CTE with ties."""
    sql = """WITH sorted AS (SELECT * FROM postings WHERE id > 0 ORDER BY day)
             SELECT (SELECT first(amount) FROM sorted), (SELECT first(name) FROM sorted),
                    (SELECT id FROM sorted LIMIT 1),
                    (SELECT 100 - id FROM sorted QUALIFY row_number() OVER () = 1)"""
    rows, _ = run_with_reference(federation, sql)
    valid_rows = [
        [str(key * 37 % 101), f"n{key * 5 % 12}", str(key), str(100 - key)] for key in range(2, 12, 2)
    ]
    check_condition(rows[0] in valid_rows, "the values of one row of the first day", rows)


def case_readers_of_repeated_subquery(federation: Federation) -> None:
    """A call and a limit select the same first row of a subquery with ties that the query repeats."""
    subquery = "(SELECT * FROM postings WHERE id > 0 ORDER BY day)"
    sql = f"SELECT (SELECT first(amount) FROM {subquery}), (SELECT id FROM {subquery} LIMIT 1)"
    rows, _ = run_with_reference(federation, sql)
    check_condition(int(rows[0][0]) == int(rows[0][1]) * 37 % 101, "the values of one row", rows)


def case_answer_and_call_on_one_cte(federation: Federation) -> None:
    """The answer and calls see one order of a CTE with ties, also through a LIMIT."""
    sql = """WITH sorted AS (SELECT * FROM postings WHERE id > 0 ORDER BY day),
                  limited AS (SELECT * FROM sorted LIMIT 4)
             SELECT id, (SELECT first(amount) FROM sorted), (SELECT last(name) FROM limited) FROM limited"""
    rows, _ = run_with_reference(federation, sql)
    expected_values = [str(int(rows[0][0]) * 37 % 101), f"n{int(rows[-1][0]) * 5 % 12}"]
    check_condition(rows[0][1:] == expected_values, expected_values, rows)
