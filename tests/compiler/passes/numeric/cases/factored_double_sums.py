"""A DOUBLE sum across a many-to-many join is factored exactly if its terms are exact, wherever it is used."""

from ordered_products_refused import check_planned, explain_query
from support import Federation, check_condition, is_refusal

PAIRS_SQL = """SELECT l.bank_id, asset_class, {} AS total
               FROM loans l JOIN trades USING (counterparty_id) GROUP BY 1, 2"""


def check_uses(federation: Federation, *outputs: str) -> None:
    """Each of `outputs` is planned for exact terms, and refused with the remedy for rounded quotients."""
    for output in outputs:
        sql = f"WITH totals AS ({PAIRS_SQL}) SELECT {output}"
        check_planned(federation, sql.format("sum(outstanding_amount * (1 / notional_amount))"), output)
        result = explain_query(federation, sql.format("sum(outstanding_amount / notional_amount)"))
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
    """The sum is tested by NULLIF or by a filter."""
    check_uses(federation, "1 / nullif(total, 0) FROM totals", "* FROM totals WHERE total > 0")
