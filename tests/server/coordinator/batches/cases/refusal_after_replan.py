"""A query that the plan after a party's replacement refuses fails alone (bug 593).

Release 0.3.0 accepted both queries, and the current compiler refuses `label`. The recorded log ends with the
replacement, so the current build writes the `replan` entry with its own build ID. Only `has_replaced_party`,
and not the rule for batches of another build, then keeps VerifyPlan from failing the whole batch.
"""

import json
import os
import signal
import sqlite3
import time
from contextlib import closing
from typing import Any

import replanned_batch
from operations import get_state_directory
from released_state import restore_state
from support import Federation, check_condition, check_rows, is_refusal

SCHEMA = "CREATE TABLE loans (id INTEGER NOT NULL, amount INTEGER NOT NULL, overdue INTEGER NOT NULL);"
TABLES = '[tables.loans]\nowners = ["b", "d"]\nunique = [["id"]]\n'
QUERIES = {
    "label": """SELECT label FROM (SELECT if(id = 407, overdue, id // 2) AS label FROM loans)
                GROUP BY 1 HAVING count(*) >= 3""",
    "small": "SELECT sum(amount) FROM loans",
}


def read_records(federation: Federation) -> list[tuple[str, Any]]:
    """Returns the type and the content of each entry in the log of the stopped sequencer."""
    (path,) = get_state_directory(federation, "a/coordinator").glob("**/log.sqlite")
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
        rows = connection.execute("SELECT text FROM entries ORDER BY log_index").fetchall()
    return [(record["type"], record["body"]) for record in (json.loads(text) for (text,) in rows)]


def record_419cb138_batch_before_replan(federation: Federation) -> None:
    replanned_batch.start_with_standby(federation, SCHEMA, TABLES, "abcd")
    for index, owner in enumerate("bd"):
        select = (
            f"SELECT {400 * index} + range AS id, 10 AS amount, if(id = 407, 4, 0) AS overdue FROM range(400)"
        )
        federation.load_table(owner, "loans", select)
    query_files = [federation.write_file(f"{name}.sql", sql) for name, sql in QUERIES.items()]
    with federation.use_default_terms():
        for query_file in query_files:
            federation.approve_query(query_file, "bd")
    process_id = federation.get_nodes()["a/coordinator"]["process_id"]
    replanned_batch.lose_party_after_submission(federation, *query_files)
    # The sequencer logs this event before it starts the services that replan the batch.
    log_path = federation.state_directory / "a/coordinator.log"
    deadline = time.monotonic() + 120
    while "event=party_replaced" not in log_path.read_text() and time.monotonic() < deadline:
        time.sleep(0.001)
    os.kill(process_id, signal.SIGSTOP)
    federation.control_nodes("kill", "a")
    types = [record_type for record_type, _ in read_records(federation)]
    check_condition("replacement" in types and "replan" not in types, "a replacement without a replan", types)


def case_refused_query_fails_alone(federation: Federation) -> None:
    """A query that has no plan for the new parties fails, and the other query has its answer."""
    restore_state(federation, "419cb138_batch_before_replan")
    replanned_batch.start_with_standby(federation, SCHEMA, TABLES, "abcd")
    check_condition(federation.wait_for_batch("night", 300), "the batch to end", "a timeout")
    check_rows(federation.run_command("fetch", "night", "small", "--format=csv"), [["8000"]])
    result = federation.run_command("fetch", "night", "label", "--wait", "--format=csv")
    check_condition(
        is_refusal(result, "--allow-detail") and not result.stdout, "the new plan's refusal", result
    )
    query_file = federation.write_file("small.sql", QUERIES["small"])
    federation.approve_query(query_file, "bd")
    check_rows(federation.run_query(query_file), [["8000"]])
    federation.stop_nodes()
    records = read_records(federation)
    types = [record_type for record_type, _ in records if record_type in ("replan", "termination")]
    check_condition(types == ["replan", "termination"], "a failure after the new plan", types)
    # Those of `night`, of its new plan and of the later batch.
    build_ids = [body.get("build_id") for record_type, body in records if record_type in ("batch", "replan")]
    check_condition(
        build_ids[0] != build_ids[1] == build_ids[2], "a new plan by the current build", build_ids
    )
