"""An owner delivers a date again while a batch for that date is admitted."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import punctual_owners as owners
from support import Federation, check_condition


def case_correction_beside_late_owner(federation: Federation) -> None:
    """A late owner makes the admission compile twice. No moment of the correction refuses a query."""
    terms = ["--allow-stale", "--allow-omission"]
    date = owners.DATES[1]
    owners.start_owners(federation, *terms)
    owners.deliver_table(federation, "loans", "cd", date=date)
    owners.deliver_table(federation, "guarantees", "bcd", date=date)
    owners.approve_report(federation, "other", "SELECT sum(amount) FROM guarantees", *terms)
    with ThreadPoolExecutor(1) as executor:
        for index in range(20):
            owners.deliver_table(federation, "loans", "d", date=date, factor=2 * index + 2)
            correction = executor.submit(
                owners.deliver_table, federation, "loans", "d", date=date, factor=2 * index + 3
            )
            time.sleep(0.02 * (index % 10))
            options = [f"--as-of={date}", f"--batch-id=night{index}", "--format=json"]
            result = federation.run_command("submit", "total.sql", "other.sql", *options)
            correction.result()
            states = [query["state"] for query in json.loads(result.stdout)["queries"]]
            check_condition(len(states) == 2 and "refused" not in states, "two accepted queries", result)
