"""The rule for late owners never omits the recipient, so the outage of the recipient delays no acceptance."""

from support import Federation, check_rows, check_success

SCHEMA = "CREATE TABLE t (amount BIGINT NOT NULL);"
TABLES = """[late_owners]
deadline_seconds = 1
min_owners = 2
outage_seconds = 2
[tables.t]
owners = ["b", "c", "d"]
"""
DATE = "--as-of=2026-01-01"


def submit_during_outage(federation: Federation, *terms: str) -> None:
    path = federation.directory / federation.write_policy(SCHEMA, TABLES, "abcd")
    path.write_text(path.read_text().replace('recipients = ["a"]', 'recipients = ["a", "d"]'))
    check_success(
        federation.run_command("dev", "up", "--federation", path, "--threads=2", "--memory-mib=1024"),
        "`dev up`",
    )
    query_file = federation.write_query("SELECT sum(amount) FROM t")
    for owner in "bcd":
        federation.load_table(owner, "t", "SELECT 1 AS amount FROM range(10)", DATE)
        result = federation.run_command("approve", query_file, "--recipient=d", *terms, organization=owner)
        check_success(result, "`approve`")
    federation.control_nodes("kill", "d")
    arguments = ("submit", query_file, DATE, "--recipient=d", "--batch-id=night")
    check_success(federation.run_command(*arguments), "`submit`")
    federation.control_nodes("restart", "d")
    check_rows(federation.run_command("fetch", "night", "--wait", "--format=csv", organization="d"), [["30"]])


def case_recipient_allows_omission(federation: Federation) -> None:
    """a submits for d, which is down and has passed `--allow-omission`."""
    submit_during_outage(federation, "--allow-omission")


def case_recipient_without_term(federation: Federation) -> None:
    """A control run: d has not passed that term."""
    submit_during_outage(federation)
