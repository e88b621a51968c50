"""A plan above a limit is refused, and never replaced by a cheaper plan with another answer."""

import json

from support import ALLOW_ROWS, Federation, check_condition, check_success, is_refusal

SCHEMA = "CREATE TABLE t (k INTEGER, customer VARCHAR, currency VARCHAR, amount INTEGER);"
TABLES = f'[tables.t]\nowners = ["b", "c"]\ndomains.currency = ["JPY", "USD"]\n{ALLOW_ROWS}'


def check_refusal_above_limit(federation: Federation, sql: str) -> None:
    """Checks that `sql` is refused if limits.max_bytes is one below the bytes of its plan."""
    federation.start_nodes(SCHEMA, TABLES)
    federation.load_table("b", "t", "SELECT 1 AS k, 'Alder' AS customer, 'JPY' AS currency, 15000 AS amount")
    federation.load_table("c", "t", "SELECT 1 AS k, 'Birch' AS customer, 'USD' AS currency, 100 AS amount")
    command = ("explain", federation.write_query(sql), "--no-advice")
    result = federation.run_command(*command, "--format=json", "--save-manifests", "manifests.json")
    plan_bytes = json.loads(check_success(result, "`explain`").stdout)["queries"][0]["bytes"]
    policy = (federation.directory / "federation.toml").read_text()
    policy_file = federation.write_file("limited.toml", f"{policy}\n[limits]\nmax_bytes = {plan_bytes - 1}\n")
    result = federation.run_command(*command, "--federation", policy_file, "--manifests", "manifests.json")
    check_condition(is_refusal(result, "max_bytes"), "a refusal by limits.max_bytes", result)


def case_first_calls_above_limit(federation: Federation) -> None:
    """Two `first` calls are not planned separately, which would combine the values of different rows."""
    check_refusal_above_limit(federation, "SELECT first(currency), first(amount) FROM t GROUP BY k")


def case_subquery_order_above_limit(federation: Federation) -> None:
    """The answer does not lose the ORDER BY of a subquery."""
    check_refusal_above_limit(
        federation, "SELECT amount FROM (SELECT * FROM t ORDER BY customer) WHERE amount > 0"
    )
