"""any_value of a value that is constant in each group must not sort the joined rows."""

from ordered_products_refused import check_planned, explain_query
from support import Federation, check_condition, is_refusal

TOP_BORROWERS_SQL = (
    "WITH t AS (SELECT counterparty_id, sum(outstanding_amount) AS s FROM loans "
    "GROUP BY 1 ORDER BY s DESC LIMIT 20) SELECT {}, {}(s), sum(notional_amount) "
    "FROM t JOIN trades USING (counterparty_id) GROUP BY {}"
)


def check_top_borrowers(federation: Federation, keys: str, groups: str) -> None:
    """The control uses max instead of any_value."""
    check_planned(federation, TOP_BORROWERS_SQL.format(keys, "max", groups), "the control")
    check_planned(federation, TOP_BORROWERS_SQL.format(keys, "any_value", groups), "the query")


def case_key_in_every_grouping_set(federation: Federation) -> None:
    """The key determines the value in every grouping set."""
    check_top_borrowers(federation, "counterparty_id, currency", "1, ROLLUP (2)")


def case_key_with_prefix(federation: Federation) -> None:
    """A prefix keeps the keys distinct."""
    check_top_borrowers(federation, "'LEI ' || counterparty_id", "1")


def case_key_that_may_repeat(federation: Federation) -> None:
    """any_value follows the order, so it is refused if that plan exceeds a limit."""
    check_planned(federation, TOP_BORROWERS_SQL.format("lower(counterparty_id)", "max", "1"), "the control")
    result = explain_query(federation, TOP_BORROWERS_SQL.format("lower(counterparty_id)", "any_value", "1"))
    check_condition(is_refusal(result, "max_bytes"), "a refusal by limits.max_bytes", result)
