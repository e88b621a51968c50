"""No statement goes on with other types or tables after a child process has exceeded its time limit."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from psycopg.types.numeric import Int8

from clients import execute_sql, open_connection, start_trades
from disk_faults import get_process_id
from punctual_owners import DATES, OWNERS, approve_report, deliver_table, start_owners
from slow_compilation import pause_compiler
from support import Federation, check_condition, check_rows


def format_slow_limit(character_count):
    """Each binding evaluates this clause, in a time that grows with the fourth power of `character_count`."""
    return f"LIMIT 2 - ('{'a' * character_count}' LIKE '%a_%a_%a_%b')::INTEGER"


def case_search_for_widening_casts(federation: Federation) -> None:
    """The search binds hundreds of times, and the execution once. A product keeps its BIGINT, or fails."""
    start_trades(federation)
    sql = f"SELECT {', '.join(['%s * 2'] * 200)}, 7 * %s {format_slow_limit(80)}"
    with open_connection(federation) as connection:
        outcome = execute_sql(connection, sql.replace("%a", "%%a").replace("%b", "%%b"), [Int8(2**30)] * 201)
    is_expected = outcome == [(2**31,) * 200 + (7 * 2**30,)] or "57014: binding the parameters" in outcome
    check_condition(is_expected, "the products or the error 57014", outcome)


def case_listing_of_tables(federation: Federation) -> None:
    """The rule for late owners applies to a query although the listing of its tables has timed out."""
    start_owners(federation, "--allow-omission")
    deliver_table(federation, "guarantees", OWNERS[:2])
    sql = f"SELECT sum(amount) FROM guarantees {format_slow_limit(110)}"
    approve_report(federation, "slow", sql, "--allow-omission")
    coordinator_id = get_process_id(federation, "a/coordinator")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(federation.run_query, "slow.sql", "--as-of", DATES[0])
        while (process_id := pause_compiler(coordinator_id)) is None:
            check_condition(not future.done(), "a child process", future.done() and future.result())
            time.sleep(0.002)
        os.kill(process_id, signal.SIGXCPU)
        os.kill(process_id, signal.SIGCONT)
        check_rows(future.result(), [["110"]])
