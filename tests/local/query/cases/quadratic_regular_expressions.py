"""A regular expression that finds all matches in a long text takes linear time (rest of bug 190)."""

from cpu_budget import run_within_budget
from support import Federation, check_condition, check_rows


def case_global_replacement_in_long_text(federation: Federation) -> None:
    """Each match of `a` follows a failed search for `a*b` to the end. A failure of the query passes."""
    federation.start_nodes("CREATE TABLE t (name VARCHAR);", '[tables.t]\nowners = ["b"]\n')
    federation.load_table("b", "t", "SELECT repeat('a', 500000) AS name")
    sql = "SELECT count(*) FROM t WHERE regexp_replace(name, '{}', '', 'g') = ''"
    check_rows(federation.run_approved_sql(sql.format("ab|a"), ["b"]), [["1"]])
    query_file = federation.write_query(sql.format("a*b|a"))
    federation.approve_query(query_file, ["b"])
    result = run_within_budget(federation, 20, "run", query_file, "--batch-id=pattern")
    state = federation.get_status("pattern")["queries"][0]["state"]
    check_condition(state in ("released", "failed"), "an outcome of the accepted query", result)
