"""A batch does not wait for the inputs of a query that its terms refuse in any case."""

from punctual_owners import DATES, approve_report, deliver_table, start_owners
from support import Federation, check_condition


def case_query_without_term_for_absence_delays_nothing(federation: Federation) -> None:
    """Only the query without `--allow-absent` reads the table that c has not delivered."""
    start_owners(federation, "--allow-absent=d")
    deliver_table(federation, "guarantees", ["b"])
    approve_report(federation, "draft", "SELECT sum(amount) FROM guarantees")
    options = ["--as-of", DATES[0], "--without=d", "--deadline=10", "-o", "answers"]
    result = federation.run_command("run", "total.sql", "draft.sql", *options)
    answers = {path.name: path.read_text().split() for path in federation.directory.glob("answers/*.csv")}
    check_condition(
        answers == {"total.partial.csv": ["total", "110"]}, "only the total", f"{answers} after {result}"
    )
