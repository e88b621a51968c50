"""A batch that omits a down owner does not wait for that owner as the publisher of a large public table."""

from support import Federation, check_condition, check_rows, check_success

SCHEMA = """CREATE TABLE t (cp BIGINT NOT NULL, amount BIGINT NOT NULL);
CREATE TABLE r (cp BIGINT NOT NULL, weight INTEGER NOT NULL);"""
TABLES = """[late_owners]
deadline_seconds = 1
min_owners = 2
outage_seconds = 2
[tables.t]
owners = {owners}
keys = [["cp"]]
[tables.r]
public = true
publisher = "d"
unique = [["cp"]]
"""
SECRET_JOIN_SQL = """SELECT sum(total * weight)
FROM (SELECT cp, sum(amount) AS total FROM t GROUP BY cp HAVING sum(amount) > 0) JOIN r USING (cp)"""
LOCAL_JOIN_SQL = "SELECT sum(amount * weight) FROM t JOIN r USING (cp)"
DATE = "--as-of=2026-01-01"


def start_owners(federation: Federation, owners: str, organizations: str, *terms: str) -> str:
    """Returns the file of SECRET_JOIN_SQL, which has not run. Each owner has a complete copy of r."""
    federation.start_nodes(SCHEMA, TABLES.format(owners=list(owners)), organizations)
    federation.load_table("d", "r", "SELECT range AS cp, range % 7 AS weight FROM range(9000)", DATE)
    for owner in owners:
        federation.load_table(owner, "t", "SELECT range * 900 AS cp, 1 AS amount FROM range(10)", DATE)
    for sql in (LOCAL_JOIN_SQL, SECRET_JOIN_SQL):
        query_file = federation.write_query(sql)
        for owner in owners:
            check_success(
                federation.run_command("approve", query_file, *terms, organization=owner), "`approve`"
            )
        if sql == LOCAL_JOIN_SQL:
            check_rows(federation.run_command("run", query_file, DATE, "--format=csv"), [["78"]])
    return query_file


def run_without_publisher(federation: Federation, query_file: str, *options: str) -> None:
    check_success(
        federation.run_command("submit", query_file, DATE, "--batch-id=night", *options), "`submit`"
    )
    has_ended = federation.wait_for_batch("night", 120)
    check_condition(has_ended, "an answer without d", federation.get_status("night")["waiting_for"])
    check_rows(federation.run_command("fetch", "night", "--format=csv"), [["52"]])


def case_party_supplies_own_copy(federation: Federation) -> None:
    """The computing parties b and c are owners, and so have copies."""
    query_file = start_owners(federation, "bcd", "abcd", "--allow-omission")
    federation.control_nodes("kill", "d")
    run_without_publisher(federation, query_file)


def case_party_copies_from_other_owner(federation: Federation) -> None:
    """No computing party owns a table, so one copies the segments of e or f."""
    query_file = start_owners(federation, "def", "abcdef", "--allow-omission")
    federation.control_nodes("kill", "d")
    run_without_publisher(federation, query_file)


def case_run_without_running_publisher(federation: Federation) -> None:
    """`--without` names a publisher that is up. A later batch with it has the complete answer."""
    query_file = start_owners(federation, "def", "abcdef", "--allow-absent=d")
    run_without_publisher(federation, query_file, "--without=d")
    check_success(federation.run_command("approve", query_file, organization="d"), "`approve`")
    check_rows(federation.run_command("run", query_file, DATE, "--format=csv"), [["78"]])
