"""Further instances of the disclosure rules, the row-level check and the size bounds."""

import privacy
from support import Federation, check_condition


def case_rule_with_tied_choices(federation: Federation) -> None:
    """A rule judges the released rows, whichever construct chooses between two tied rows of a customer.

    One choice gives the sector OTHER a single customer, and the other choice gives it all of them.
    """
    schema = """CREATE TABLE registry (manager VARCHAR NOT NULL, customer BIGINT NOT NULL,
                                       sector VARCHAR NOT NULL, updated DATE NOT NULL);"""
    privacy.start_loans(federation, schema, privacy.CUSTOMER_RULE + privacy.REGISTRY_POLICY)
    federation.load_table(
        "a",
        "registry",
        f"""SELECT manager, range AS customer, DATE '2026-01-01' AS updated,
                   if(manager = 'Ada' AND range > 0, 'S' || range, 'OTHER') AS sector
            FROM range({privacy.CUSTOMER_COUNT}), (VALUES ('Ada'), ('Bob')) managers(manager)""",
    )
    for latest_rows in (
        "SELECT DISTINCT ON (customer) * FROM registry ORDER BY customer, updated DESC",
        "FROM registry QUALIFY row_number() OVER (PARTITION BY customer ORDER BY updated) = 1",
        "FROM registry ORDER BY updated LIMIT 300",
        """SELECT customer, arg_max(sector, updated) AS sector, any_value(manager) AS manager
           FROM registry GROUP BY customer""",
    ):
        sql = f"""SELECT sector, sum(amount) AS total, count(DISTINCT manager) AS manager_count
                  FROM loans JOIN ({latest_rows}) USING (customer) GROUP BY sector"""
        privacy.check_no_customer_total(privacy.approve_and_run(federation, sql, "ab"), 1)


def case_sum_under_filter_on_one_name(federation: Federation) -> None:
    """A sum under a filter that one row passes does not release that row's value."""
    privacy.start_loans(federation)
    result = privacy.approve_and_run(federation, "SELECT sum(amount) FROM loans WHERE name = 'Name 777'", "b")
    check_condition(result.exit_code or result.parse_rows() != [["1777"]], "no single amount", result)


def case_error_class_under_rule(federation: Federation) -> None:
    """Under a disclosure rule, whether a query fails does not depend on one customer's rows."""
    privacy.start_loans(federation, extra_policy=privacy.CUSTOMER_RULE)
    sql = "SELECT count(CASE WHEN customer = 7 AND amount > {} THEN name::INTEGER ELSE 0 END) FROM loans"
    exit_codes = [
        privacy.approve_and_run(federation, sql.format(limit), "b").exit_code for limit in (1900, 2000)
    ]
    check_condition(exit_codes[0] == exit_codes[1], "one outcome for both thresholds", exit_codes)
