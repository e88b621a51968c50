"""The time limit of a local SELECT also holds if it has a parameter."""

import os
from pathlib import Path

from clients import LOCAL_TIMEOUT_SECONDS, SLOW_LOCAL_SQL, execute_sql, open_connection, start_trades
from disk_faults import get_process_id
from support import Federation, check_condition


def read_child_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def case_number_parameter(federation: Federation) -> None:
    """DuckDB evaluates a LIMIT in each binding, also in those that search for widening casts."""
    start_trades(federation)
    limit = SLOW_LOCAL_SQL.removeprefix("SELECT ").replace("%", "%%")
    process_id = get_process_id(federation, "a/coordinator")
    with open_connection(federation) as connection:
        start_seconds = read_child_cpu_seconds(process_id)
        result = execute_sql(connection, f"SELECT %s LIMIT ({limit})::INTEGER", [1])
    check_condition("57014" in result, "a timeout", result)
    # The statement never ends by itself, so this is the sum of its children's CPU limits on any machine.
    seconds = read_child_cpu_seconds(process_id) - start_seconds
    check_condition(seconds < 2 * LOCAL_TIMEOUT_SECONDS, "less than 10 s of CPU time", seconds)
