"""Nobody who receives rows gets a second answer on inputs that it changed, without the owners' consent."""

import json
import re
import shutil
import sqlite3
from contextlib import closing

from support import ALLOW_ROWS, Federation, check_condition, check_success, is_refusal, wait_until

BANKS = ("b", "c", "d")
SCHEMA = """
CREATE TABLE loans (bank VARCHAR NOT NULL, borrower BIGINT NOT NULL, amount INTEGER NOT NULL);
CREATE TABLE watched (borrower BIGINT NOT NULL);
CREATE TABLE parents (borrower BIGINT NOT NULL, parent BIGINT NOT NULL);
"""
TABLES = """
[tables.loans]
owners = ["b", "c", "d"]
owner_column = {{ name = "bank", values = {{ b = "b", c = "c", d = "d" }} }}
keys = [["borrower"]]
{rules}
[tables.watched]
public = true
publisher = "a"
unique = [["borrower"]]
[tables.parents]
public = true
publisher = "b"
unique = [["borrower"]]
"""
WATCHED_SQL = "SELECT sum(amount) FROM loans JOIN watched USING (borrower)"
FEEDBACK_SQL = """
WITH own AS (SELECT bank, parent, sum(amount) AS x FROM loans JOIN parents USING (borrower) GROUP BY ALL)
SELECT bank AS feedback_recipient, parent, total
FROM own JOIN (SELECT parent, sum(x) AS total FROM own GROUP BY parent) USING (parent)"""
CHANGE = "another snapshot of"
SAME_ROWS = "not approved .*a delivery of the same rows"


def deliver_loans(federation, amount="100 + i"):
    for bank in BANKS:
        select = f"SELECT '{bank}' AS bank, i AS borrower, {amount} AS amount FROM range(100) numbers(i)"
        federation.load_table(bank, "loans", select)


def publish_watched(federation, count):
    federation.load_table("a", "watched", f"SELECT i AS borrower FROM range({count}) numbers(i)")
    return federation.get_latest_snapshot("a", "watched")["version"]


def publish_parents(federation, last_parent):
    parent = f"CASE WHEN i = 99 THEN {last_parent} ELSE i END"
    federation.load_table(
        "b", "parents", f"SELECT i AS borrower, {parent} AS parent FROM range(100) numbers(i)"
    )


def start_banks(federation, rules=""):
    path = federation.directory / federation.write_policy(SCHEMA, TABLES.format(rules=rules), "abcd")
    path.write_text(path.read_text().replace('recipients = ["a"]', 'recipients = ["a", "b", "c", "d"]'))
    options = f"--federation {path.name} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    deliver_loans(federation)


def approve_sql(federation, sql, *terms, owners=BANKS):
    """Approves report.sql with `terms` alone."""
    query_file = federation.write_file("report.sql", sql)
    with federation.use_default_terms():
        for bank in owners:
            result = federation.run_command("approve", query_file, "--recipient=a", *terms, organization=bank)
            check_success(result, "`approve`")


def run_report(federation, *options):
    return federation.run_query("report.sql", "--recipient=a", *options)


def change_policy(federation, pattern, replacement):
    check_success(federation.run_command("policy", "show", "-o", "changed"), "`policy show`")
    path = federation.directory / "changed/federation.toml"
    path.write_text(re.sub(pattern, replacement, path.read_text()))
    for organization in "abcd":
        check_success(federation.run_command("policy", "accept", path, organization=organization), "the vote")
    for organization in "abcd":
        federation.wait_until_healthy(organization)


def check_approval_ends(federation, owner):
    has_ended = wait_until(
        lambda: "outdated" in federation.run_command("approvals", organization=owner).stdout, 90
    )
    check_condition(has_ended, "an outdated approval", "a standing one")


def check_refusal(result, pattern):
    check_condition(is_refusal(result, pattern), f"a refusal with {pattern!r}", result)


def case_return_to_approved_snapshot(federation: Federation) -> None:
    """Once the first answer has read a later list, the approval does not cover the one that it knew."""
    start_banks(federation)
    approved_version = publish_watched(federation, 50)
    approve_sql(federation, WATCHED_SQL, "--allow-detail")
    publish_watched(federation, 51)
    check_success(run_report(federation), "the first run")
    deliver_loans(federation)
    check_refusal(run_report(federation, "--snapshot", approved_version), CHANGE)


def case_two_known_snapshots(federation: Federation) -> None:
    """One approval does not cover two lists that both preceded it."""
    start_banks(federation)
    first_version = publish_watched(federation, 50)
    publish_watched(federation, 51)
    approve_sql(federation, WATCHED_SQL, "--allow-detail")
    check_success(run_report(federation, "--snapshot", first_version), "the first run")
    deliver_loans(federation)
    check_refusal(run_report(federation), CHANGE)


def case_repetition_reopens_no_snapshot(federation: Federation) -> None:
    """Repeating an old answer neither makes its list current again, nor blocks the current one."""
    start_banks(federation)
    old_list = ["--snapshot", publish_watched(federation, 50)]
    old_loans = [f"--snapshot={federation.get_latest_snapshot(bank, 'loans')['version']}" for bank in BANKS]
    approve_sql(federation, WATCHED_SQL, "--allow-detail")
    check_success(run_report(federation), "the first run")
    publish_watched(federation, 51)
    deliver_loans(federation)
    approve_sql(federation, WATCHED_SQL, "--allow-detail")
    check_success(run_report(federation), "the run on the new list")
    check_success(run_report(federation, *old_list, *old_loans), "the repetition")
    deliver_loans(federation)
    check_refusal(run_report(federation, *old_list), CHANGE)
    check_success(run_report(federation), "the next run on the new list")


def run_before_and_after_renewal(federation):
    publish_watched(federation, 50)
    for _ in range(2):
        approve_sql(federation, WATCHED_SQL, "--allow-detail")
        check_success(run_report(federation), "the run on the approved list")
        deliver_loans(federation)


def case_dropped_list_returns(federation: Federation) -> None:
    """A list that is added after the approval needs a new one, also if a dropped snapshot had its rows."""
    start_banks(federation)
    check_success(federation.run_command("snapshot", "drop", publish_watched(federation, 51)), "`drop`")
    run_before_and_after_renewal(federation)
    publish_watched(federation, 51)
    check_refusal(run_report(federation), CHANGE)


def case_superseded_list_after_next_answer(federation: Federation) -> None:
    """After the answer that follows an approval, a list that was superseded by then needs a new one."""
    start_banks(federation)
    version = publish_watched(federation, 51)
    run_before_and_after_renewal(federation)
    check_refusal(run_report(federation, "--snapshot", version), CHANGE)


def check_republished_table(federation, row_count):
    start_banks(federation)
    publish_watched(federation, row_count)
    approve_sql(federation, WATCHED_SQL, "--allow-detail")
    check_success(run_report(federation), "the first run")
    publish_watched(federation, row_count)
    check_success(run_report(federation), "the run on equal rows")
    deliver_loans(federation)
    check_success(run_report(federation), "the next night's run")
    publish_watched(federation, row_count + 1)
    check_refusal(run_report(federation), CHANGE)


def case_equal_small_public_table(federation: Federation) -> None:
    """A public table that is added again with the same rows has not changed."""
    check_republished_table(federation, 50)


def case_equal_large_public_table(federation: Federation) -> None:
    """Nor has one whose rows are in segments."""
    check_republished_table(federation, 300_000)


def case_delivery_of_same_rows(federation: Federation) -> None:
    """Under --allow-changing, a delivery of the same rows permits no second answer on a changed list."""
    start_banks(federation)
    publish_watched(federation, 50)
    approve_sql(federation, WATCHED_SQL, "--allow-detail", "--allow-changing=watched")
    check_success(run_report(federation), "the first run")
    deliver_loans(federation)
    publish_watched(federation, 51)
    check_refusal(run_report(federation), SAME_ROWS)
    for bank in BANKS:  # the first snapshot is gone, and its rows return
        for snapshot in json.loads(federation.run_command("snapshot", "list", "--format=json").stdout):
            if snapshot["owner"] == bank and not snapshot["is_dropped"]:
                result = federation.run_command("snapshot", "drop", snapshot["version"], organization=bank)
                check_success(result, "`drop`")
    deliver_loans(federation, amount="101 + i")
    deliver_loans(federation)
    check_refusal(run_report(federation), SAME_ROWS)
    approve_sql(federation, WATCHED_SQL, "--allow-detail", "--allow-changing=watched")
    check_success(run_report(federation), "the run after the consent")
    publish_watched(federation, 52)
    deliver_loans(federation)
    check_refusal(run_report(federation), SAME_ROWS)
    deliver_loans(federation, amount="102 + i")
    check_success(run_report(federation), "the run on other rows")
    publish_watched(federation, 53)
    deliver_loans(federation, amount="102 + i + (bank = 'c')::INTEGER")
    check_success(run_report(federation), "the run on other rows of one owner")


def case_equal_rows_are_logged_only_with_consent(federation: Federation) -> None:
    """The log says nothing of the rows unless their owner has approved with --allow-changing."""
    start_banks(federation)
    publish_watched(federation, 50)

    def read_delivery(amount):
        """Delivers at b, and returns the version, and the logged record without its random ID and index."""
        select = f"SELECT 'b' AS bank, range AS borrower, {amount} AS amount FROM range(100)"
        federation.load_table("b", "loans", select)
        version = federation.get_latest_snapshot("b", "loans")["version"]
        (path,) = (federation.state_directory / "b/state/coordinator").rglob("log.sqlite")
        copy_directory = federation.directory / f"log{version}"  # the coordinator locks its database
        copy_directory.mkdir()
        for name in ("log.sqlite-wal", "log.sqlite"):
            shutil.copy(path.with_name(name), copy_directory)
        with closing(sqlite3.connect(copy_directory / "log.sqlite")) as database:
            rows = database.execute("SELECT text FROM entries WHERE author = 'b' ORDER BY log_index")
            entries = [json.loads(text) for (text,) in rows]
        (record,) = [entry for entry in entries if entry["type"] == "delivery"][-1]["body"]["snapshots"]
        return version, record | {"snapshot_id": None, "base_index": None}

    def check_delivery(amount, *equal_versions):
        version, record = read_delivery(amount)
        expected = first_record | {"equal_versions": list(equal_versions)} if equal_versions else first_record
        check_condition(record == expected, f"the record {expected}", record)
        return version

    _, first_record = read_delivery(7)
    first_version = check_delivery(8)
    approve_sql(federation, WATCHED_SQL, "--allow-detail", owners="b")
    approve_sql(federation, WATCHED_SQL, "--allow-detail", "--allow-changing=watched", owners="c")
    second_version = check_delivery(8)
    with federation.use_default_terms():
        terms = ["--recipient=a", "--allow-detail", "--allow-changing=watched"]
        result = federation.run_command("approve", "report.sql", *terms, organization="b")
    check_condition("every organization sees when b" in result.stdout, "a notice of the disclosure", result)
    check_delivery(9)
    check_delivery(8, first_version, second_version)
    check_delivery(8, first_version)
    result = federation.run_command("revoke", "report.sql", "--recipient=a", organization="b")
    check_success(result, "`revoke`")
    check_delivery(8)


def case_same_rows_in_other_deliveries(federation: Federation) -> None:
    """Nor do the same rows permit another list after an append, a replacement or in another order."""
    schema = (
        "CREATE TABLE loans (day DATE NOT NULL, id BIGINT NOT NULL, amount BIGINT);"
        "CREATE TABLE watched (id BIGINT NOT NULL);"
    )
    tables = '[tables.loans]\nowners = ["b"]\n[tables.watched]\nowners = ["a"]\nunique = [["id"]]\n'
    federation.start_nodes(schema, tables, "abcd")

    def deliver(first_id, end_id, *options, amount="id", order="id"):
        select = f"SELECT DATE '2026-01-01' + (id // 100)::INTEGER AS day, id, {amount} AS amount"
        select += f" FROM range({first_id}, {end_id}) AS numbers(id) ORDER BY {order}"
        federation.load_table("b", "loans", select, *options)

    def run_with_list(row_count):
        federation.load_table("a", "watched", f"SELECT range AS id FROM range({row_count})")
        return run_report(federation)

    deliver(0, 300)
    sql = "SELECT sum(amount) FROM loans JOIN watched USING (id)"
    approve_sql(federation, sql, "--allow-changing=watched", owners="ab")
    check_success(run_with_list(250), "the first run")
    deliver(0, 200, order="-id")
    deliver(200, 300, "--append")
    check_refusal(run_with_list(251), SAME_ROWS)
    for _ in range(2):
        deliver(100, 200, "--replace=day=2026-01-02")
        check_refusal(run_with_list(251), SAME_ROWS)
    check_success(run_with_list(250), "the run on the same rows of all tables")
    deliver(100, 200, "--replace=day=2026-01-02", amount="id + 1")
    check_success(run_with_list(251), "the run on a corrected day")


def case_same_rows_for_new_dates(federation: Federation) -> None:
    """The same rows for a new date permit it as an argument, and new public values, but no longer list."""
    start_banks(federation)
    publish_watched(federation, 50)
    approve_sql(
        federation,
        "-- param $as_of DATE BETWEEN '2026-01-01' AND '2026-12-31'\n"
        "SELECT $as_of AS day, sum(amount) FROM loans JOIN watched USING (borrower)",
        "--allow-detail",
        "--allow-changing=watched",
    )

    def run_night(day, borrowers, *options):
        date = f"--as-of=2026-01-0{day}"
        federation.load_table("a", "watched", f"SELECT range AS borrower FROM range({borrowers})", date)
        for bank in BANKS:
            select = f"SELECT '{bank}' AS bank, range AS borrower, 7 AS amount FROM range(100)"
            federation.load_table(bank, "loans", select, date)
        return run_report(federation, date, *options)

    check_success(run_night(1, "50"), "the first night")
    check_success(run_night(2, "50, 100"), "a night with as many public rows")
    check_refusal(run_night(2, "0, 100, 2"), SAME_ROWS)
    check_refusal(run_night(3, "51"), SAME_ROWS)
    check_refusal(run_night(4, "50", "--param=as_of=2026-01-09"), SAME_ROWS)
    check_success(run_night(5, "50"), "another night on the first list")


def case_feedback_recipient_publishes_input(federation: Federation) -> None:
    """A bank that changes its table needs the others' consent, which permits one more run."""

    def submit_report(batch_id):
        options = ["--recipient=a", "--batch-id", batch_id]
        return federation.run_command("submit", "report.sql", *options, organization="b")

    terms = ["--allow-detail", "--allow-few-owners"]
    start_banks(federation)
    publish_parents(federation, 99)
    approve_sql(federation, FEEDBACK_SQL, *terms)
    check_success(submit_report("first"), "the first run")
    publish_parents(federation, 5)
    check_refusal(submit_report("second"), "not approved by c, d for a second answer .* which b controls")
    approve_sql(federation, FEEDBACK_SQL, *terms)
    check_success(submit_report("third"), "the run after the consent")
    publish_parents(federation, 6)
    deliver_loans(federation)
    check_refusal(submit_report("fourth"), f"{CHANGE} parents")
    approve_sql(federation, FEEDBACK_SQL, *terms, "--allow-changing=parents")
    publish_parents(federation, 7)
    check_success(submit_report("fifth"), "the run under --allow-changing")


def case_withheld_run_opens_no_superseded_snapshot(federation: Federation) -> None:
    """A superseded snapshot needs `approve --snapshot`, also if a guarded run on it was withheld."""
    sql = "SELECT sum(amount) FROM loans"
    start_banks(federation)
    deliver_loans(federation, amount="0")
    federation.load_table("c", "loans", "SELECT 'c' AS bank, 1::BIGINT AS borrower, 777 AS amount")
    version = federation.get_latest_snapshot("c", "loans")["version"]
    approve_sql(federation, sql)
    check_refusal(run_report(federation), "withheld")
    federation.load_table("c", "loans", "SELECT 'c' AS bank, 1::BIGINT AS borrower, 0 AS amount")
    approve_sql(federation, sql, "--allow-detail")
    check_refusal(run_report(federation, "--snapshot", version), "superseded snapshot")


def case_removal_of_row_level_release(federation: Federation) -> None:
    """An approval whose terms rested on `allow_row_level_release` ends with that setting."""
    start_banks(federation, ALLOW_ROWS)
    publish_watched(federation, 50)
    approve_sql(federation, WATCHED_SQL)
    check_success(run_report(federation), "the first run")
    change_policy(federation, ALLOW_ROWS, "")
    check_approval_ends(federation, "c")


def case_owner_joins_hidden_table(federation: Federation) -> None:
    """An approval that left the recipient's inputs free ends when its owner gets hidden rows."""
    schema = "CREATE TABLE loans (amount INTEGER); CREATE TABLE limits (amount INTEGER);"
    tables = '[tables.loans]\nowners = ["b"]\n[tables.limits]\nowners = ["d"]\n' + ALLOW_ROWS
    federation.start_nodes(schema, tables, "abcd")
    approve_sql(federation, "SELECT sum(amount) FROM (FROM loans UNION ALL FROM limits)", "--allow-detail")
    change_policy(federation, r"owners = \[ 'b' \]", "owners = ['b', 'd']")
    check_approval_ends(federation, "d")


def case_run_that_failed_on_limit(federation: Federation) -> None:
    """A run that had too many rows opens no superseded snapshot once the policy raises that limit."""
    start_banks(federation, ALLOW_ROWS + "[limits]\nmax_result_rows = 150\n")
    version = federation.get_latest_snapshot("c", "loans")["version"]
    approve_sql(federation, "SELECT amount FROM loans WHERE amount > 0")
    check_refusal(run_report(federation), "max_result_rows")
    federation.load_table("c", "loans", "SELECT 'c' AS bank, 1::BIGINT AS borrower, 0 AS amount")
    change_policy(federation, "max_result_rows = 150", "max_result_rows = 1500")
    check_refusal(run_report(federation, "--snapshot", version), "superseded snapshot")


def case_feedback_publisher_changes_own_part(federation: Federation) -> None:
    """A receiving owner cannot make a night new for its changed public table by changing its own rows."""
    start_banks(federation)
    publish_parents(federation, 99)
    approve_sql(federation, FEEDBACK_SQL, "--allow-detail", "--allow-few-owners", "--allow-changing=parents")
    check_success(run_report(federation), "the first run")
    publish_parents(federation, 5)
    deliver_loans(federation, "100 + i + (bank = 'b' AND i = 0)::INTEGER")
    check_refusal(run_report(federation), SAME_ROWS)
    deliver_loans(federation, "100 + i + (bank = 'c' AND i = 0)::INTEGER")
    check_success(run_report(federation), "the run on other rows of another owner")
