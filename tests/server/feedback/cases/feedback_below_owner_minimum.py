"""A feedback report whose omissions leave fewer owners than its HAVING clause requires."""

from feedback_support import BANKS, fetch_part, load_loans, start_nodes, write_policy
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
