"""The measurement of an edit distance must cover only the pairs that a range join evaluates."""

from cpu_budget import run_within_budget
from support import ALLOW_ROWS, Federation, check_rows


def check_neighbours(federation: Federation, row_count: int, condition: str) -> None:
    """All texts have 192 bytes, except that one has 6,400 after the control."""
    federation.start_nodes(
        "CREATE TABLE t (k INTEGER, s VARCHAR);", '[tables.t]\nowners = ["b"]\n' + ALLOW_ROWS
    )
    sql = f"SELECT count(*) FROM t x JOIN t y ON x.k > y.k AND x.k < y.k + 2 AND {condition}"
    for repetition_count in (6, 200):
        text = f"repeat(md5(i::VARCHAR), if(i = 7, {repetition_count}, 6))"
        federation.load_table("b", "t", f"SELECT i::INTEGER AS k, {text} AS s FROM range({row_count}) r(i)")
        query_file = federation.write_query(sql)
        federation.approve_query(query_file, ["b"])
        result = run_within_budget(federation, 45, "run", query_file, "--format=csv")
        check_rows(result, [[str(row_count - 1)]])


def case_edit_distance_in_range_join(federation: Federation) -> None:
    """1,999 pairs with 76 million byte pairs in all are far below the limit of 2^36."""
    check_neighbours(federation, 2000, "levenshtein(x.s, y.s) > 0")


def case_edit_distance_guarded_by_length(federation: Federation) -> None:
    """A CASE excludes the one text of 16,000 bytes from the call."""
    federation.start_nodes(
        "CREATE TABLE t (s VARCHAR, u VARCHAR);", '[tables.t]\nowners = ["b"]\n' + ALLOW_ROWS
    )
    sql = "SELECT count(CASE WHEN length(s) < 100 THEN damerau_levenshtein(s, u) END) FROM t"
    for repetition_count in (4, 500):
        text = f"repeat(md5(i::VARCHAR), if(i = 7, {repetition_count}, 1))"
        federation.load_table("b", "t", f"SELECT {text} AS s, upper(s) AS u FROM range(10) r(i)")
        check_rows(federation.run_approved_sql(sql, ["b"]), [["9"]])
