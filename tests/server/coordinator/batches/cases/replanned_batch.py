"""The replacement of a computing party gives the unfinished batches new plans."""

import json
import re

import duckdb

from operations import accept_policy
from support import Federation, check_condition, check_rows, check_success, is_refusal, wait_until

SCHEMA = "CREATE TABLE t (k INTEGER, amount INTEGER);"
TABLES = '[tables.t]\nowners = ["b", "c"]\nkeys = [["k"]]\n'
STANDBY_KEYS = 'standby_party = "d"\nreplacement_timeout_seconds = 10\n'


def lose_party_after_submission(federation: Federation, *arguments: str) -> None:
    """While the standby party has no worker either, it does not replace c, however long `submit` takes."""
    federation.control_nodes("pause", "d/worker1", "c/worker1")
    check_success(federation.run_command("submit", "--batch-id=night", *arguments), "`submit`")
    federation.control_nodes("kill", "c")
    federation.control_nodes("resume", "d/worker1")


def case_costlier_plan_keeps_its_answer(federation: Federation) -> None:
    """An owner that is no party sends more bytes. max_bytes then refuses only new queries."""
    federation.start_nodes(SCHEMA, TABLES + "[limits]\nmax_bytes = 1\n", "abcd")
    for owner in "bc":
        federation.load_table(owner, "t", "SELECT (range % 10)::INTEGER AS k, 1 AS amount FROM range(100)")
    large = federation.write_file(
        "large.sql", "SELECT k, sum(amount) FROM t GROUP BY k ORDER BY 2, 1 LIMIT 2"
    )
    small = federation.write_file("small.sql", "SELECT sum(amount) FROM t")
    refusal = federation.run_command("approve", large, organization="b")
    byte_counts = re.findall(r"the plan needs (\d+)", refusal.output)
    check_condition(byte_counts, "a refusal with the plan's bytes", refusal)
    accept_policy(
        federation, SCHEMA, f"{TABLES}[limits]\nmax_bytes = {byte_counts[0]}\n", "abcd", STANDBY_KEYS
    )
    for query_file in (large, small):
        federation.approve_query(query_file, "bc")
    lose_party_after_submission(federation, large, small)
    result = federation.run_command("approve", small, "--timeout=100", organization="b")
    check_success(result, "`approve` after the replacement")
    federation.control_nodes("restart", "c")
    check_rows(federation.run_command("fetch", "night", "small", "--wait", "--format=csv"), [["200"]])
    result = federation.run_command("fetch", "night", "large", "--wait", "--format=csv")
    check_rows(result, [["0", "20"], ["1", "20"]])
    result = federation.run_command("submit", "--batch-id=later", large)
    check_condition(is_refusal(result, "max_bytes"), "the refusal of a new query", result)


def start_with_standby(federation: Federation, schema: str, tables: str, organizations: str) -> None:
    path = federation.directory / federation.write_policy(schema, tables, organizations)
    path.write_text(STANDBY_KEYS + path.read_text())
    options = f"--federation {path.name} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")


def replace_party_under_matrix_product(
    federation: Federation, *, omits_party: bool = False, has_second_viewer: bool = False
) -> None:
    """The batch `night` has a matrix product, which needs a party that sees the key, and a small query."""
    schema = "CREATE TABLE t (bank INTEGER NOT NULL, k INTEGER NOT NULL, sector INTEGER NOT NULL);"
    tables = (
        '[tables.t]\nowners = ["a", "b"]\nkeys = [["k"]]\nvisible_to.k = ["c"]\n'
        'owner_column = { name = "bank", values = { a = 1, b = 2 } }\n'
        f"domains.sector = {list(range(128))}\n"
    )
    if omits_party:
        schema += "CREATE TABLE u (amount INTEGER);"
        tables += '[tables.u]\nowners = ["a", "c"]\n'
    if has_second_viewer:
        tables = tables.replace('visible_to.k = ["c"]', 'visible_to.k = ["c", "e"]')
    start_with_standby(federation, schema, tables, "abcde" if has_second_viewer else "abcd")
    for bank, owner in enumerate("ab", 1):
        select = f"SELECT {bank} AS bank, range % 50 AS k, range % 100 AS sector FROM range(300)"
        federation.load_table(owner, "t", select, "--min-row-bound", 200_000)
    matrix = federation.write_file(
        "matrix.sql",
        "SELECT x.bank, y.bank, x.sector, y.sector, count(*) "
        "FROM t x JOIN t y USING (k) GROUP BY ALL ORDER BY ALL LIMIT 1",
    )
    small = federation.write_file("small.sql", "SELECT sum(sector) FROM t")
    for query_file in (matrix, small):
        federation.approve_query(query_file, "ab")
    lose_party_after_submission(federation, matrix, small, *(["--without=c"] if omits_party else []))
    # `fetch --wait` would wait for the whole batch.
    fetch_arguments = ("fetch", "night", "small", "--format=csv", "--timeout=100")
    wait_until(lambda: federation.run_command(*fetch_arguments).exit_code == 0, 300)
    check_rows(federation.run_command(*fetch_arguments), [["29700"]])


def case_matrix_product_with_second_viewer(federation: Federation) -> None:
    """The replaced party routes the tiles also if an organization that is no party sees the key."""
    replace_party_under_matrix_product(federation, has_second_viewer=True)
    federation.control_nodes("restart", "c")
    result = federation.run_command("fetch", "night", "matrix", "--wait", "--format=csv", timeout_seconds=300)
    check_rows(result, [["1", "1", "0", "0", "9"]])


def case_matrix_product_without_replaced_party(federation: Federation) -> None:
    """A batch that omits the data of the replaced party keeps its answer too."""
    replace_party_under_matrix_product(federation, omits_party=True)
    federation.control_nodes("restart", "c")
    result = federation.run_command("fetch", "night", "matrix", "--wait", "--format=csv")
    check_rows(result, [["1", "1", "0", "0", "9"]])


def case_matrix_product_keeps_its_answer(federation: Federation) -> None:
    """An outage fails no accepted query: it waits for the only organization that may build its index."""
    replace_party_under_matrix_product(federation)
    federation.control_nodes("restart", "c")
    result = federation.run_command("fetch", "night", "matrix", "--wait", "--format=csv", timeout_seconds=300)
    check_rows(result, [["1", "1", "0", "0", "9"]])


def case_matrix_product_across_owners(federation: Federation) -> None:
    """The replaced party routes the tiles of four owners, in two orders."""
    owners = ("a", "b", "d", "e")
    schema = "CREATE TABLE t (bank INTEGER NOT NULL, k INTEGER NOT NULL, sector INTEGER NOT NULL);"
    tables = (
        f'[tables.t]\nowners = {json.dumps(owners)}\nkeys = [["k"]]\nvisible_to.k = ["c"]\n'
        'owner_column = { name = "bank", values = { a = 1, b = 2, d = 3, e = 4 } }\n'
        f"domains.sector = {list(range(48))}\n"
    )
    start_with_standby(federation, schema, tables, "abcde")
    database = duckdb.connect()
    database.execute(schema)
    for bank, owner in enumerate(owners, 1):
        select = (
            f"SELECT {bank} AS bank, range * {bank} % 97 AS k, range % 31 AS sector FROM range({99 * bank})"
        )
        federation.load_table(owner, "t", select, "--min-row-bound", 200_000)
        database.execute(f"INSERT INTO t {select}")
    queries = {
        name: "SELECT x.bank, y.bank, x.sector, y.sector, count(*) FROM t x JOIN t y USING (k) "
        f"WHERE {condition} GROUP BY ALL ORDER BY ALL"
        for name, condition in (("all", "true"), ("some", "x.bank > y.bank"))
    }
    query_files = [federation.write_file(f"{name}.sql", sql) for name, sql in queries.items()]
    for query_file in query_files:
        federation.approve_query(query_file, owners)
    lose_party_after_submission(federation, *query_files)
    result = federation.run_command("approve", query_files[0], "--timeout=100", organization="b")
    check_success(result, "`approve` after the replacement")
    federation.control_nodes("restart", "c")
    for name, sql in queries.items():
        expected_rows = [list(map(str, row)) for row in database.execute(sql).fetchall()]
        result = federation.run_command("fetch", "night", name, "--wait", "--format=csv", timeout_seconds=300)
        check_rows(result, expected_rows)


def check_pending_query(federation: Federation, *, has_matrix_product: bool) -> None:
    """c and e see both keys. `distinct` waits for its owner f, and c is lost after the other answer."""
    schema = "CREATE TABLE t (bank INTEGER NOT NULL, k INTEGER NOT NULL, sector INTEGER NOT NULL);"
    schema += "CREATE TABLE u (k INTEGER NOT NULL);"
    tables = (
        '[tables.t]\nowners = ["a", "b"]\nkeys = [["k"]]\nvisible_to.k = ["c", "e"]\n'
        'owner_column = { name = "bank", values = { a = 1, b = 2 } }\n'
        f"domains.sector = {list(range(128))}\n"
        '[tables.u]\nowners = ["b", "f"]\nkeys = [["k"]]\nvisible_to.k = ["c", "e"]\n'
    )
    start_with_standby(federation, schema, tables, "abcdef")
    for bank, owner in enumerate("ab", 1):
        select = f"SELECT {bank} AS bank, range % 50 AS k, range % 100 AS sector FROM range(300)"
        federation.load_table(owner, "t", select, "--min-row-bound", 200_000)
    for owner in "bf":
        federation.load_table(owner, "u", "SELECT range AS k FROM range(100)")
    matrix_sql = (
        "SELECT x.bank, y.bank, x.sector, y.sector, count(*) "
        "FROM t x JOIN t y USING (k) GROUP BY ALL ORDER BY ALL LIMIT 1"
    )
    first = federation.write_file(
        "first.sql", matrix_sql if has_matrix_product else "SELECT count(DISTINCT k) FROM t"
    )
    distinct = federation.write_file("distinct.sql", "SELECT count(DISTINCT k) FROM u")
    federation.approve_query(first, "ab")
    federation.approve_query(distinct, "bf")
    federation.control_nodes("kill", "f/worker1")
    check_success(federation.run_command("submit", "--batch-id=night", first, distinct), "`submit`")

    def fetch_answer(name: str):
        return federation.run_command("fetch", "night", name, "--format=csv", "--timeout=100")

    has_answer = wait_until(lambda: fetch_answer("first").exit_code == 0, 150)
    check_condition(has_answer, "the first answer (setup)", federation.run_command("status", "night").output)
    federation.control_nodes("kill", "c")
    result = federation.run_command("approve", distinct, "--timeout=100", organization="b")
    check_success(result, "`approve` after the replacement")
    federation.control_nodes("restart", "f/worker1")
    has_answer = wait_until(lambda: fetch_answer("distinct").exit_code == 0, 60)
    check_condition(
        has_answer, "an answer through e's index", federation.run_command("status", "night").output
    )
    check_rows(fetch_answer("distinct"), [["100"]])


def case_pending_query_after_answered_matrix_product(federation: Federation) -> None:
    """The only unanswered query has a plan without c, so it does not wait for c."""
    check_pending_query(federation, has_matrix_product=True)


def case_pending_query_after_other_answer(federation: Federation) -> None:
    """The control run."""
    check_pending_query(federation, has_matrix_product=False)
