"""A command that needs an adopted policy waits for it, and is not refused under the earlier one."""

from concurrent.futures import ThreadPoolExecutor

import recovery
from operations import PARTIES, SCHEMA, SUM_SQL, format_owners
from outage_errors import wait_for_outage_error
from support import Federation, check_success


def case_new_column_behind_running_batch(federation: Federation) -> None:
    """`approve` and `explain` wait for a new column, and meanwhile work on the other columns."""
    federation.start_nodes(SCHEMA, format_owners("c"))
    federation.load_table("c", "t", "SELECT 1 AS amount")
    old_file = recovery.write_approved_query(federation, SUM_SQL, "c")
    federation.control_nodes("kill", "c/worker1")
    check_success(federation.run_command("submit", old_file, "--batch-id", "night"), "`submit`")
    text = (federation.directory / "federation.toml").read_text()
    federation.write_file("new/schema.sql", "CREATE TABLE t (amount INTEGER, extra INTEGER);")
    recovery.accept_policy(federation, federation.write_file("new/federation.toml", text), *PARTIES)
    new_file = federation.write_query("SELECT sum(extra) FROM t")
    commands = ("approve", "explain")
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(federation.run_command, command, new_file, "--timeout", 110, organization="c")
            for command in commands
        ]
        for command in commands:
            check_success(federation.run_command(command, old_file, organization="c"), command)
            wait_for_outage_error(federation, "night", command, new_file, "--timeout=1", organization="c")
        check_success(federation.run_command("cancel", "night"), "`cancel`")
        for future in futures:
            check_success(future.result(), "the waiting command")
