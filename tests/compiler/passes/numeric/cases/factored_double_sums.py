"""A DOUBLE sum across a many-to-many join is factored exactly if its terms are exact, wherever it is used."""

from pathlib import Path

from ordered_products_refused import EXAMPLE_DIRECTORY, HYBRID_POLICY_PATH, explain_query
from support import Federation, check_condition, check_success, is_refusal

PAIRS_SQL = """SELECT l.bank_id, asset_class, {} AS total
               FROM loans l JOIN trades USING (counterparty_id) GROUP BY 1, 2"""


def check_uses(federation: Federation, *outputs: str, policy_path: Path = HYBRID_POLICY_PATH) -> None:
    """Each of `outputs` is planned for exact terms, and refused with the remedy for rounded quotients."""
    for output in outputs:
        sql = f"WITH totals AS ({PAIRS_SQL}) SELECT {output}"
        exact_sql = sql.format("sum(outstanding_amount * (1 / notional_amount))")
        check_success(explain_query(federation, exact_sql, policy_path), output)
        result = explain_query(
            federation, sql.format("sum(outstanding_amount / notional_amount)"), policy_path
        )
        check_condition(is_refusal(result, "needs each term separately"), f"the refusal of {output}", result)


def case_determined_sort_keys(federation: Federation) -> None:
    """The sum is output, or is a sort key of an ordered call, a window or a limit."""
    check_uses(
        federation,
        "* FROM totals",
        "first(total ORDER BY asset_class) FROM totals GROUP BY bank_id",
        "arg_max(total, asset_class) FROM totals GROUP BY bank_id",
        "lag(total) OVER (PARTITION BY bank_id ORDER BY asset_class, total) FROM totals",
        "* FROM totals ORDER BY asset_class DESC, bank_id, total LIMIT 5",
        "* FROM totals ORDER BY bank_id, total LIMIT 5",
    )


def case_sum_compared_with_zero(federation: Federation) -> None:
    """The sum is tested by NULLIF or by a filter. Ranges without negative values change nothing."""
    outputs = ("1 / nullif(total, 0) FROM totals", "* FROM totals WHERE total > 0")
    check_uses(federation, *outputs)
    federation.write_file("schema.sql", (EXAMPLE_DIRECTORY / "schema.sql").read_text())
    policy = HYBRID_POLICY_PATH.read_text()
    for table, column in (("loans", "outstanding_amount"), ("trades", "notional_amount")):
        header = f"[tables.{table}]"
        check_condition(header in policy, f"the section {header}", "none")
        policy = policy.replace(header, f"{header}\nranges.{column} = [0, 1000000000000]")
    policy_path = Path(federation.write_file("hybrid.toml", policy))
    check_uses(federation, *outputs, policy_path=policy_path)
    # No output shows the sum's bits: only whether it is zero matters.
    check_uses(federation, "bank_id, asset_class FROM totals WHERE total > 0", policy_path=policy_path)
