"""No earlier or purged answer stays where it could pass for a present one."""

import operations
from support import ALLOW_ROWS, Federation, check_condition, check_rows, check_success, wait_until


def case_stale_answer_after_missed_deadline(federation: Federation) -> None:
    """After `run --as-of` misses its deadline, the output directory has no earlier answer of its query."""
    federation.start_nodes("CREATE TABLE t (quantity INTEGER);", '[tables.t]\nowners = ["b"]\n')
    federation.load_table("b", "t", "SELECT 1 AS quantity", "--as-of", "2027-01-07")
    query_file = federation.write_query("SELECT sum(quantity) FROM t")
    federation.approve_query(query_file, ["b"])

    def check_run(batch_id: str, date: str, exit_code: int, file_names: list[str]) -> None:
        options = ("--batch-id", batch_id, "--as-of", date, "--deadline", 0, "-o", "answers")
        result = federation.run_command("run", query_file, *options)
        actual = (result.exit_code, [path.name for path in (federation.directory / "answers").glob("query*")])
        check_condition(actual == (exit_code, file_names), (exit_code, file_names), actual)

    check_run("first", "2027-01-07", 0, ["query2.csv"])
    check_run("first", "2027-01-08", 1, ["query2.csv"])  # the file is that batch's own
    check_run("second", "2027-01-08", 1, [])


def case_purge_during_transfer_of_shares(federation: Federation) -> None:
    """A batch that is purged as early as possible, on a slow link, leaves no cleartext answer."""
    policy_file = federation.write_policy(
        "CREATE TABLE t (amount BIGINT);", operations.format_owners("b") + ALLOW_ROWS, operations.PARTIES
    )
    options = f"--federation {policy_file} --workers 1 --threads 2 --memory-mib 1024 --bandwidth-mbit 4"
    check_success(federation.run_command("dev", "up", *options.split()), "`dev up`")
    federation.load_table("b", "t", "SELECT range AS amount FROM range(30000)")
    query_file = federation.write_query("SELECT amount FROM t")
    federation.approve_query(query_file, ["b"])
    check_success(federation.run_command("submit", query_file, "--batch-id", "night"), "`submit`")
    is_purged = wait_until(lambda: federation.run_command("purge", "night").exit_code == 0, 120)
    check_condition(is_purged, "`purge` to succeed", "a timeout")
    # Its answer is stored after the transfer for the first batch has ended.
    check_rows(federation.run_approved_sql("SELECT count(*) FROM t", ["b"]), [["30000"]])
    directory = operations.get_state_directory(federation, "a/coordinator") / "answers"
    has_one_answer = wait_until(lambda: len(list(directory.iterdir())) == 1, 60)
    check_condition(has_one_answer, "only the second answer", list(directory.iterdir()))
