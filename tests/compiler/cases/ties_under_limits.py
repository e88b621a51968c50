"""Calls and answers that read one ordered CTE through different LIMITs see one order of its tied rows."""

from support import ALLOW_ROWS, Federation, check_condition, check_success

SCHEMA = "CREATE TABLE postings (id INTEGER, day INTEGER, amount INTEGER);"
ROWS_SQL = "SELECT range::INTEGER AS id, id % 2 AS day, (id + 3) * 37 % 101 AS amount FROM range({}, {})"
LISTS_SQL = """WITH sorted AS (SELECT * FROM postings ORDER BY {})
               SELECT (SELECT string_agg(id, '-') FROM (FROM sorted LIMIT 3)),
                      (SELECT string_agg(amount, '-') FROM (FROM sorted LIMIT 4))"""
LAST_SQL = """WITH sorted AS (SELECT * FROM postings ORDER BY {})
              SELECT id, (SELECT last(id) FROM (FROM sorted LIMIT 2)) FROM sorted LIMIT 2"""


def run_sql(federation: Federation, sql: str) -> list[list[str]]:
    federation.start_nodes(SCHEMA, '[tables.postings]\nowners = ["b", "c"]\n' + ALLOW_ROWS)
    for owner, start in (("b", 0), ("c", 3)):
        federation.load_table(owner, "postings", ROWS_SQL.format(start, start + 3))
    return check_success(federation.run_approved_sql(sql, ["b", "c"]), "`run`").parse_rows()


def check_lists(federation: Federation, keys: str) -> None:
    [[ids, amounts]] = run_sql(federation, LISTS_SQL.format(keys))
    expected_amounts = [str((int(key) + 3) * 37 % 101) for key in ids.split("-")]
    check_condition(amounts.split("-")[:3] == expected_amounts, expected_amounts, amounts)


def check_last_id(federation: Federation, keys: str) -> None:
    rows = run_sql(federation, LAST_SQL.format(keys))
    check_condition(rows[1][0] == rows[1][1], "the id of the second row", rows)


def case_lists_under_two_limits(federation: Federation) -> None:
    """The n-th amount belongs to the n-th id."""
    check_lists(federation, "day")


def case_lists_without_ties(federation: Federation) -> None:
    """Control: the order is unique."""
    check_lists(federation, "day, id")


def case_last_of_limit_beside_answer(federation: Federation) -> None:
    """The last of the first two rows is the answer's second row."""
    check_last_id(federation, "day")


def case_last_of_limit_without_ties(federation: Federation) -> None:
    """Control: the order is unique."""
    check_last_id(federation, "day, id")


def case_lists_under_repeated_limit(federation: Federation) -> None:
    """Two occurrences of one LIMIT select the same rows in the same order."""
    sql = LISTS_SQL.format("day").replace("LIMIT 3", "LIMIT 2").replace("LIMIT 4", "LIMIT 2")
    [[ids, amounts]] = run_sql(federation, sql)
    expected_amounts = [str((int(key) + 3) * 37 % 101) for key in ids.split("-")]
    check_condition(amounts.split("-") == expected_amounts, expected_amounts, amounts)


def case_sum_of_limit_beside_call(federation: Federation) -> None:
    """A sum ignores the order, but the LIMIT below it selects the row that `first` reads."""
    sql = """WITH sorted AS (SELECT * FROM postings ORDER BY day), limited AS (FROM sorted LIMIT 1)
             SELECT (SELECT last(id) FROM (FROM sorted LIMIT 2)), (SELECT first(id) FROM sorted),
                    (SELECT sum(amount) FROM limited)"""
    [[second_id, first_id, amount]] = run_sql(federation, sql)
    is_consistent = second_id != first_id and int(amount) == (int(first_id) + 3) * 37 % 101
    check_condition(is_consistent, "the amount of the first row", [second_id, first_id, amount])
