"""A rule removes a row from which a nearly constant function and another total show one contributor."""

from loan_federation import run_sql
from ruled_case_weights import CUSTOMER_RULE, start_weighted_loans
from support import Federation, check_condition

# Only customer 7 has the `name` X and more than 1 of `days`.
VIEW = (
    "WITH t AS (SELECT customer, product, ead AS amount, if(sector = 'shipping', 'X', 'Y') AS name, "
    "days FROM loans) "
)


def check_rows_are_removed(federation: Federation, queries: list[str]) -> None:
    released_queries = [sql for sql in queries if run_sql(federation, sql, "--allow-detail")]
    check_condition(not released_queries, f"no row from any of {len(queries)} queries", released_queries)


def list_total_queries(argument: str) -> list[str]:
    """Returns the total of `argument` beside a count and a sum: directly, of subtotals, and of a union."""
    subtotals = f"sum({argument}) AS x, sum(amount) AS y FROM t GROUP BY customer"
    sources = (
        f"SELECT {argument} AS x, amount AS y FROM t",
        f"SELECT {subtotals}",
        f"SELECT sum(x) AS x, sum(y) AS y FROM (SELECT customer, {subtotals}, product) GROUP BY customer",
        f"SELECT {argument} AS x, amount AS y FROM t UNION ALL SELECT 0, 0",
    )
    return [f"{VIEW}SELECT count(*), sum(x), sum(y) FROM ({source})" for source in sources]


def case_function_beside_count_and_sum(federation: Federation) -> None:
    """Each function has one result for all customers except customer 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    # The cast adds a constant, which is refused below a subtotal.
    queries = list_total_queries("(days / 1e4 + 5)::INTEGER * 2")[:1]
    for argument in (
        "sign(days - 1000)",
        "floor(days / 1e4 + 5)",
        "abs(days - 1000)",
        "greatest(days, 5, 7)",
        "amount * if(name = 'X', 3, 2)",
    ):
        queries += list_total_queries(argument)
    check_rows_are_removed(federation, queries)


def case_weight_of_one_customer(federation: Federation) -> None:
    """The first total, minus the common weight times the second, is a multiple of loan 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    query = "SELECT sum({0} * CASE WHEN sector = 'shipping' THEN {1} ELSE {2} END), sum({0}) FROM loans"
    exposures = query.format("ead", 1.5, 0.75)
    check_rows_are_removed(
        federation, [exposures, f"{exposures} WHERE bank = 1", query.format("collateral", 0.5, 0.8)]
    )
