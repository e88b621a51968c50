"""A feedback report whose omissions leave fewer owners than its HAVING clause requires."""

import contextlib
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from disk_faults import get_process_id
from feedback_support import BANKS, TOTAL_SQL, fetch_part, load_loans, start_nodes, write_policy
from slow_compilation import pause_compiler
from support import Federation, check_condition, check_rows, check_success

FEEDBACK_SQL = """
WITH own AS (SELECT bank, borrower, sum(amount) AS debt FROM loans GROUP BY ALL)
SELECT bank AS feedback_recipient, borrower, total FROM own
JOIN (SELECT borrower, sum(debt) AS total FROM own GROUP BY borrower HAVING count(*) FILTER (debt <> 0) >= 3)
USING (borrower)
"""


def case_one_of_three_banks_is_omitted(federation: Federation) -> None:
    """No total has three owners, so each remaining bank gets an empty part, which is labelled partial."""
    write_policy(federation, keys="late_owners = { deadline_seconds = 1, min_owners = 2 }\n")
    start_nodes(federation)
    load_loans(federation, BANKS, "--as-of=2026-01-05")
    query_file = federation.write_file("feedback.sql", FEEDBACK_SQL)
    for bank in BANKS:
        check_success(
            federation.run_command("approve", query_file, "--allow-omission", organization=bank), "`approve`"
        )
    load_loans(federation, "bc", "--as-of=2026-01-06")
    check_success(
        federation.run_command("run", query_file, "--batch-id=night", "--as-of=2026-01-06"), "`run`"
    )
    result = fetch_part(federation, "night", "b")
    check_rows(result, [])
    check_condition("partial" in result.stderr, "a warning that the part is partial", result)


def case_delivery_during_admission(federation: Federation) -> None:
    """Bank b is late, and d delivers during each compilation in turn. Only its omission may refuse."""
    keys = "late_owners = { deadline_seconds = 1, min_owners = 2 }\n"
    write_policy(federation, organizations="abcde", keys=keys, owners="bcde")
    start_nodes(federation)
    load_loans(federation, "bcde", "--as-of=2026-01-05")
    coordinator_id = get_process_id(federation, "a/coordinator")
    states = []
    for delivery_index in range(4):
        # New texts, because the results of the child processes are cached.
        files = [
            federation.write_file(f"{name}.sql", sql.replace("total", f"total{delivery_index}"))
            for name, sql in (("feedback", FEEDBACK_SQL), ("sum", TOTAL_SQL))
        ]
        for bank in "bcde":
            result = federation.run_command("approve", *files, "--allow-omission", organization=bank)
            check_success(result, "`approve`")
        date = f"--as-of=2026-02-0{delivery_index + 1}"
        load_loans(federation, "ce", date)
        with ThreadPoolExecutor(1) as executor:
            options = [date, f"--batch-id=night{delivery_index}", "--format=json"]
            future = executor.submit(federation.run_command, "submit", *files, *options, organization="a")
            process_ids: set[int] = set()
            while not future.done() and len(process_ids) <= delivery_index:
                if (process_id := pause_compiler(coordinator_id)) is None:
                    continue
                process_ids.add(process_id)
                if len(process_ids) > delivery_index:
                    load_loans(federation, "d", date)
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGCONT)
            feedback, total = json.loads(future.result().stdout)["queries"]
        if total["absent_owners"] == ["b"]:
            states.append(feedback["state"])
    check_condition(states and "refused" not in states, "no refusal in the batches that read d", states)
