"""A query or batch that would exhaust the memory of a node is refused before its acceptance."""

from support import (
    ALLOW_ROWS,
    Federation,
    check_condition,
    check_rows,
    check_success,
    is_refusal,
    read_memory_mib,
)

SCHEMA = """CREATE TABLE t (k INTEGER NOT NULL, v BIGINT NOT NULL);
            CREATE TABLE notes (k INTEGER NOT NULL, note VARCHAR NOT NULL);"""
TABLES = f"""[tables.t]\nowners = ["b", "c"]\ndomains.k = "notes.k"\n{ALLOW_ROWS}
[tables.notes]\npublic = true\nunique = [["k"]]\n"""
NOTES_SQL = "SELECT v, {} FROM (SELECT k, v, count(*) FROM t GROUP BY ALL) JOIN notes USING (k)"


def case_answer_with_long_public_strings(federation: Federation) -> None:
    """The shares hold 2 bits for each string of 100 kB. The refusal's remedies work."""
    federation.start_nodes(SCHEMA, TABLES)
    notes = "SELECT range::INTEGER AS k, repeat(range::VARCHAR, 100000) AS note FROM range(4)"
    federation.load_table("a", "notes", notes)
    for index, owner in enumerate("bc"):
        rows = f"SELECT (range % 4)::INTEGER AS k, range * 2 + {index} AS v FROM range(3000)"
        federation.load_table(owner, "t", rows)
    query_file = federation.write_query(NOTES_SQL.format("note"))
    for command in (("approve", "--allow-detail"), ("submit", "--batch-id", "wide")):
        result = federation.run_command(*command, query_file, organization="b")
        check_condition(is_refusal(result, "at most 512 MiB can be released"), "a refusal", result)
    sql = NOTES_SQL.format("note") + " ORDER BY v LIMIT 1"
    check_rows(federation.run_approved_sql(sql, ["b", "c"]), [["0", "0" * 100000]])
    sql = NOTES_SQL.format("left(note, 2)") + " ORDER BY v OFFSET 5999"
    check_rows(federation.run_approved_sql(sql, ["b", "c"]), [["5999", "33"]])


def case_batch_with_large_constants(federation: Federation) -> None:
    """The queries that fit the batch's limit on constants run, and the later ones are refused."""
    federation.start_nodes(SCHEMA, TABLES)
    sql = "SELECT length(repeat(repeat(repeat('x', 1000), 1000), 10)) AS byte_count"
    query_files = [federation.write_file(f"large_{index:02}.sql", sql) for index in range(30)]
    query_files.append(federation.write_file("small.sql", "SELECT 42"))
    for command in (("explain", "--no-advice"), ("submit", "--batch-id", "constants")):
        result = federation.run_command(*command, *query_files, organization="b")
        check_condition("put the query into another batch" in result.output, "a refusal", result)
    check_condition(federation.wait_for_batch("constants", 120), "the end of the batch", "none")
    states = [query["state"] for query in federation.get_status("constants")["queries"]]
    check_condition(
        (states[0], *states[-2:]) == ("released", "refused", "released"), "the later queries' refusal", states
    )


def case_batch_with_large_circuits(federation: Federation) -> None:
    """A limit on the batch bounds the memory of its queries' circuits, or refuses the later queries."""
    schema = "CREATE TABLE t (k INTEGER NOT NULL, s VARCHAR);"
    federation.start_nodes(schema, '[tables.t]\nowners = ["b", "c"]\n' + ALLOW_ROWS)
    for owner in "bc":
        rows = "SELECT (range % 2)::INTEGER AS k, repeat(range::VARCHAR, 32) AS s FROM range(4)"
        federation.load_table(owner, "t", rows)
    sql = "SELECT k, string_agg(s, ', ' ORDER BY s) AS text_{} FROM t GROUP BY k"
    query_files = [federation.write_query(sql.format(index)) for index in range(60)]
    federation.run_command("approve", *query_files, organization="b", timeout_seconds=900)
    peak_mib = read_memory_mib(federation.get_nodes()["b/coordinator"]["process_id"], "VmHWM")
    check_condition(peak_mib < 2560, "a peak below 2560 MiB at b/coordinator", f"{peak_mib} MiB")


def case_batch_with_shared_circuits(federation: Federation) -> None:
    """A circuit that several queries use counts once. Counted per query, these have 160 million gates."""
    federation.start_nodes(
        "CREATE TABLE t (g INTEGER, x DOUBLE, y DOUBLE);", '[tables.t]\nowners = ["b", "c"]\n'
    )
    rows = "SELECT (range % 50)::INTEGER AS g, range / 7 + 1 AS x, range % 17 / 3 + 2 AS y FROM range(500)"
    for owner in "bc":
        federation.load_table(owner, "t", rows)
    sql = "SELECT corr(x, y), stddev(x), regr_slope(y, x), skewness(x), kurtosis(x) FROM t WHERE g >= {}"
    query_files = [federation.write_query(sql.format(index)) for index in range(30)]
    result = federation.run_command("approve", *query_files, organization="b", timeout_seconds=900)
    check_success(result, "`approve` of 30 reports")
