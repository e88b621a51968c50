"""After the restore of an organization, `audit` omits the egress of a cancelled batch and exits with 0."""

import shutil

from operations import PARTIES, format_owners
from support import Federation, check_condition, check_success, wait_until

SCHEMA = "CREATE TABLE t (k BIGINT, amount BIGINT);"
TABLES = format_owners("d", "e") + 'keys = [["k"]]\nvisible_to.k = ["a"]\n'
SQL = "SELECT count(*) FROM (SELECT k FROM t GROUP BY k HAVING sum(amount) > 7)"


def count_key_bytes(audit_text: str) -> int:
    return sum(int(line.split()[-1]) for line in audit_text.splitlines() if "annotated_column" in line)


def check_restored_nodes(federation: Federation, target: str, directory_name: str) -> None:
    federation.start_nodes(SCHEMA, TABLES, [*PARTIES, "d", "e"])
    for owner in ("d", "e"):
        federation.load_table(owner, "t", "SELECT range AS k, 5::BIGINT AS amount FROM range(50000)")
    query_file = federation.write_query(SQL)
    federation.approve_query(query_file, ["d", "e"])
    state_directory, backup = federation.state_directory / directory_name, federation.directory / "backup"
    federation.control_nodes("kill", target)
    shutil.copytree(state_directory, backup)
    federation.control_nodes("restart", target)
    federation.control_nodes("partition", "b", "c")  # it only keeps the secret stage from finishing
    check_success(federation.run_command("submit", query_file, "--batch-id", "night"), "`submit`")

    def get_key_bytes() -> int:
        return count_key_bytes(federation.run_command("audit", "night", organization="d").stdout)

    check_condition(wait_until(get_key_bytes, 120), "d to send its keys", "a timeout")
    check_success(federation.run_command("cancel", "night"), "`cancel`")
    federation.control_nodes("heal")
    expected = get_key_bytes()
    federation.control_nodes("kill", target)
    shutil.rmtree(state_directory)
    shutil.copytree(backup, state_directory)
    federation.control_nodes("restart", target)
    federation.wait_until_healthy("d")
    result = federation.run_command("audit", "night", organization="d")
    check_condition(
        result.exit_code == 1 or count_key_bytes(result.stdout) >= expected,
        f"exit code 1, or {expected} bytes of keys",
        result,
    )


def case_audit_of_cancelled_batch_after_restore(federation: Federation) -> None:
    """After all nodes of an owner are restored, `audit` lists the egress of a cancelled batch or fails."""
    check_restored_nodes(federation, "d", "d/state")
