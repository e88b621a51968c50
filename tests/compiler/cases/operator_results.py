"""Operators and expressions must give DuckDB's answer, and valid queries must not fail."""

from support import ALLOW_ROWS, Argument, Federation, check_condition, check_rows, check_success

TWO_OWNERS = '[tables.t]\nowners = ["b", "c"]\n' + ALLOW_ROWS


def start_two_owners(federation: Federation, columns: str, select_at_b: str, select_at_c: str) -> None:
    federation.start_nodes(f"CREATE TABLE t ({columns});", TWO_OWNERS)
    federation.load_table("b", "t", select_at_b)
    federation.load_table("c", "t", select_at_c)


def case_wide_decimal_remainder_by_zero(federation: Federation) -> None:
    """The remainder of two DECIMAL sums is NULL for a zero divisor, as in DuckDB, and fails HAVING."""
    start_two_owners(
        federation,
        "k INTEGER NOT NULL, amount DECIMAL(12,2), lot_size DECIMAL(12,4)",
        "FROM (VALUES (1, 10.50, 0), (2, 10.50, 4)) AS v(k, amount, lot_size)",
        "FROM (VALUES (1, 1.00, 0), (2, 1.00, 1)) AS v(k, amount, lot_size)",
    )
    sql = "SELECT k FROM t GROUP BY k HAVING sum(amount) % sum(lot_size) > 0 ORDER BY k"
    check_rows(federation.run_approved_sql(sql, ["b", "c"]), [["2"]])


def case_computed_string_above_256_bytes(federation: Federation) -> None:
    """replace() of a 300-byte string can be counted across owners, as the string itself can."""
    start_two_owners(
        federation,
        "note VARCHAR",
        "SELECT unnest(['short note', repeat('long text ', 30)]) AS note",
        "SELECT 'short note' AS note",
    )
    check_rows(federation.run_approved_sql("SELECT count(DISTINCT note) FROM t", ["b", "c"]), [["2"]])
    sql = "SELECT count(DISTINCT replace(note, chr(10), ' ')) FROM t"
    check_rows(federation.run_approved_sql(sql, ["b", "c"]), [["2"]])


def start_trades(federation: Federation, amount: str, *options: Argument) -> None:
    """Gives b and c two workers, and 10 trades for each of 1,000 books. `amount` is SQL over row index i."""
    columns = "o INTEGER NOT NULL, k BIGINT NOT NULL, book INTEGER NOT NULL, "
    columns += "amount DOUBLE NOT NULL, n INTEGER NOT NULL"
    declarations = 'owner_column = { name = "o", values = { b = 1, c = 2 } }\nkeys = [["k"]]\n'
    federation.start_nodes(f"CREATE TABLE t ({columns});", TWO_OWNERS + declarations, worker_count=2)
    for owner, owner_value in (("b", 1), ("c", 2)):
        outputs = f"{owner_value} AS o, i % 3001 AS k, i % 1000 AS book, {amount} AS amount, i // 1000 AS n"
        federation.load_table(owner, "t", f"SELECT {outputs} FROM range(10000) AS r(i)", *options)


def case_double_sum_filter_zeroes_columns(federation: Federation) -> None:
    """A group that passes HAVING on a DOUBLE sum keeps its other aggregates, in any batch."""
    # The trades of each book offset each other, so the order of the additions decides whether it passes.
    start_trades(federation, "(1 - 2 * (i // 5000)) * (i % 5000 * 7919 % 100003) / 100")
    groups = "FROM t GROUP BY o, book HAVING sum(amount) <> 0"
    query_files = [
        federation.write_file("details.sql", f"SELECT o, book, count(*), count(DISTINCT n), avg(n) {groups}"),
        federation.write_file("counts.sql", f"SELECT o, book, count(*) {groups}"),
    ]
    for query_file in query_files:
        federation.approve_query(query_file, ["b", "c"])
    check_success(federation.run_command("run", *query_files, "--batch-id", "both"), "`run`")
    result = check_success(federation.run_command("fetch", "both", "details", "--format", "csv"), "`fetch`")
    aggregates = {tuple(row[2:]) for row in result.parse_rows()}
    check_condition(aggregates <= {("10", "10", "4.5")}, "10, 10 and 4.5 in every row", sorted(aggregates))


def case_rounded_double_sum_key_loses_rows(federation: Federation) -> None:
    """A histogram of rounded DOUBLE sums counts every group once, on whichever side its tie falls."""
    # With this row bound, the key index has two partitions.
    start_trades(federation, "(i * i * 7919 + 31 * i) % 1000003 / 100", "--min-row-bound", 20000)
    books = "SELECT sum(amount) AS total, count(DISTINCT n) AS products FROM t GROUP BY o, book"
    sql = f"SELECT round(total, 1)::DECIMAL(12,1), count(*), sum(products) FROM ({books}) GROUP BY ALL"
    rows = check_success(federation.run_approved_sql(sql, ["b", "c"]), "`run`").parse_rows()
    totals = [sum(int(row[index] or 0) for row in rows) for index in (1, 2)]
    check_condition(totals == [2000, 20000], "2000 books with 20000 products", totals)


def case_cached_index_of_unstable_key_list(federation: Federation) -> None:
    """A key whose DOUBLE sum is zero in only some orders does not change the results of other keys."""
    columns = "o INTEGER NOT NULL, name VARCHAR NOT NULL, amount DOUBLE NOT NULL, n INTEGER NOT NULL"
    declarations = 'owner_column = { name = "o", values = { b = 1, c = 2 } }\n'
    federation.start_nodes(f"CREATE TABLE t ({columns});", TWO_OWNERS + declarations)
    customers = "'c' || i AS name, 1.5 AS amount, i AS n FROM range(1, 30000) AS r(i)"
    offsetting_trades = "SELECT 1, 'c0', unnest([0.1, 0.2, -0.1, -0.2]), 0"
    federation.load_table("b", "t", f"SELECT 1 AS o, {customers} UNION ALL {offsetting_trades}")
    federation.load_table("c", "t", f"SELECT 2 AS o, {customers}")
    # Only b has c0, so the answer is the same whether or not c0 passes the inner HAVING clause.
    common_file = federation.write_file(
        "common.sql",
        """SELECT count(*), count(*) FILTER (WHERE least_n = greatest_n)
           FROM (SELECT min(n) AS least_n, max(n) AS greatest_n
                 FROM (SELECT upper(name) AS customer, max(n) AS n
                       FROM t GROUP BY o, customer HAVING sum(amount) <> 0)
                 GROUP BY customer HAVING count(*) = 2)""",
    )
    purchases_file = federation.write_file(
        "purchases.sql",
        "SELECT max(total) FROM "
        "(SELECT sum(amount) AS total FROM t WHERE amount > 0 GROUP BY o, upper(name))",
    )
    for batch_id, query_files in (("alone", [common_file]), ("both", [common_file, purchases_file])):
        for query_file in query_files:
            federation.approve_query(query_file, ["b", "c"])
        check_success(federation.run_command("run", *query_files, "--batch-id", batch_id), "`run`")
        check_rows(
            federation.run_command("fetch", batch_id, "common", "--format", "csv"), [["29999", "29999"]]
        )


def case_sum_of_date_difference_across_join(federation: Federation) -> None:
    """An average of days since a date that reads both inputs of a join is answered, and no node crashes."""
    schema = "CREATE TABLE loans (id INTEGER NOT NULL, opened DATE); "
    schema += "CREATE TABLE reviews (id INTEGER NOT NULL, day DATE);"
    tables = "".join(
        f'[tables.{table}]\nowners = ["{owner}"]\nunique = [["id"]]\n{ALLOW_ROWS}'
        for table, owner in (("loans", "b"), ("reviews", "c"))
    )
    federation.start_nodes(schema, tables)
    federation.load_table("b", "loans", "SELECT range AS id, DATE '2026-12-01' AS opened FROM range(2)")
    federation.load_table(
        "c", "reviews", "SELECT range AS id, DATE '2026-11-21' + 30 * range::INT AS day FROM range(2)"
    )
    query_file = federation.write_query(
        "SELECT avg(DATE '2026-12-31' - greatest(opened, day)) FROM loans JOIN reviews USING (id)"
    )
    for owner in ("b", "c"):
        check_success(federation.run_command("approve", query_file, organization=owner), "`approve`")
    check_rows(federation.run_query(query_file), [["20.0"]])


def start_watch_list(federation: Federation, row_count: int) -> None:
    """Gives a, b and c `row_count` rows each, under approved sizes. The public `watch_list` is empty."""
    schema = "CREATE TABLE t (k INTEGER NOT NULL, n INTEGER NOT NULL); "
    schema += "CREATE TABLE watch_list (k INTEGER NOT NULL);"
    tables = f'[tables.t]\nowners = ["a", "b", "c"]\n{ALLOW_ROWS}[tables.watch_list]\npublic = true\n'
    policy_file = federation.write_policy(schema, tables, ["a", "b", "c"])
    policy = (federation.directory / policy_file).read_text()
    federation.write_file(policy_file, f'size_disclosure = "approved_queries"\n{policy}')
    options = f"--federation {policy_file} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    for owner in ("a", "b", "c"):
        federation.load_table(owner, "t", f"SELECT range % 5000 AS k, range AS n FROM range({row_count})")
    check_success(federation.add_snapshot("a", "watch_list", "--empty"), "`snapshot add --empty`")


def case_size_bound_of_empty_public_table(federation: Federation) -> None:
    """A size measured while a public table was empty does not fail the query once that table is large."""
    start_watch_list(federation, 70000)
    query_file = federation.write_query("SELECT median(n) FROM t WHERE k IN (SELECT k FROM watch_list)")
    federation.approve_query(query_file, ["a", "b", "c"])
    federation.load_table("a", "watch_list", "SELECT range AS k FROM range(5000)")
    check_rows(federation.run_query(query_file), [["34999.5"]])


def case_count_wraps_after_empty_public_table(federation: Federation) -> None:
    """A size measured while a public table was empty does not change a count once that table is large."""
    start_watch_list(federation, 100000)
    listed_rows = "FROM t WHERE k IN (SELECT k FROM watch_list)"
    federation.approve_query(federation.write_query(f"SELECT median(n) {listed_rows}"), ["a", "b", "c"])
    federation.load_table("a", "watch_list", "SELECT range AS k FROM range(5000)")
    check_rows(federation.run_approved_sql(f"SELECT count(*) {listed_rows}", ["a", "b", "c"]), [["300000"]])
