"""A rule judges the weights of a CASE by what the answer shows, and keeps the rows of ordinary reports."""

from loan_federation import OWNERS, run_sql, start_federation
from support import Federation, check_condition

BANK_RULE = "disclosure_rules.bank = { min_count = 3 }"
CUSTOMER_RULE = "disclosure_rules.customer = { min_count = 5 }"


def start_weighted_loans(federation: Federation, rule: str) -> None:
    """Only loan 7, of 1,259, is in shipping. Only bank 3 lends USD, and only bank 2 has undrawn amounts."""
    start_federation(
        federation,
        "CREATE TABLE loans (bank INTEGER NOT NULL, customer BIGINT NOT NULL, product VARCHAR NOT NULL, "
        "sector VARCHAR NOT NULL, currency VARCHAR NOT NULL, ead INTEGER NOT NULL, balance INTEGER NOT NULL, "
        "collateral INTEGER NOT NULL, lgd DOUBLE NOT NULL, rate DOUBLE NOT NULL, "
        "days INTEGER NOT NULL);",
        f'[tables.loans]\n{OWNERS}keys = [["customer"]]\n{rule}\n',
    )
    for bank, owner in enumerate("bcd", start=1):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT {bank} AS bank, i + {400 * (bank - 1)} AS customer,
            ['mortgage', 'auto', 'card'][1 + i % 3] AS product,
            if(customer = 7, 'shipping', 'retail') AS sector,
            if(bank = 3 AND i % 10 = 0, 'USD', 'EUR') AS currency, (1000 + i * 37 % 991)::INTEGER AS ead,
            if(bank = 2 AND product = 'card', ead - 100, ead)::INTEGER AS balance,
            if(product = 'card', 0, 2 * ead)::INTEGER AS collateral, (0.3 + i % 4 / 10)::DOUBLE AS lgd,
            (0.01 + i % 7 / 100)::DOUBLE AS rate, if(customer = 7, 1000000, 1) AS days
            FROM range(400) n(i)""",
        )


def check_row_count(federation: Federation, expected_count: int, calls: str, source: str = "loans") -> None:
    sql = f"SELECT {calls} FROM {source}"
    rows = run_sql(federation, sql, "--allow-detail")
    check_condition(len(rows) == expected_count, f"{expected_count} rows from `{sql}`", rows)


def case_currency_of_one_bank_keeps_row(federation: Federation) -> None:
    """The lone total has 1,200 loans of three banks, and no other call cancels a weight."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 1, "sum(ead * 0.9)")
    check_row_count(federation, 1, "sum(ead * CASE currency WHEN 'USD' THEN 0.9 ELSE 1 END)")


def case_unrelated_products_keep_row(federation: Federation) -> None:
    """Neither total shows the difference of `ead` and `balance`."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 1, "sum(ead * lgd), sum(balance * rate)")
    check_row_count(federation, 1, "sum(ead * (1 - lgd)), sum(balance * rate)")


def case_third_weight_beside_filtered_sum(federation: Federation) -> None:
    """The first total, minus 0.75 times the second, plus 0.4 times the third, is 0.75 times loan 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    query = "sum(ead * CASE WHEN sector = 'shipping' THEN 1.5 {} ELSE 0.75 END), sum(ead){}"
    branch, subtotal = "WHEN product = 'mortgage' THEN 0.35", ", sum(ead) FILTER (product = 'mortgage')"
    check_row_count(federation, 0, query.format(branch, subtotal))


def case_weight_of_rows_without_value(federation: Federation) -> None:
    """Cards have no collateral. 0.8 times the second total, minus the first, is 0.3 times that of loan 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    query = "sum(collateral * CASE {} WHEN sector = 'shipping' THEN 0.5 ELSE 0.8 END), sum(collateral)"
    check_row_count(federation, 0, query.format("WHEN product = 'card' THEN 0"))


def case_weight_from_lookup(federation: Federation) -> None:
    """The first total, minus 0.75 times the second, is 0.75 times loan 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    source = "loans JOIN (VALUES ('shipping', 1.5), ('retail', {})) AS weights(sector, weight) USING (sector)"
    check_row_count(federation, 0, "sum(ead * weight), sum(ead)", source.format(1))
    check_row_count(federation, 0, "sum(ead * weight), sum(ead)", source.format(0.75))


def case_weight_beside_other_totals_keeps_row(federation: Federation) -> None:
    """Only a second total of `ead` shows the USD loans, which one bank has."""
    start_weighted_loans(federation, BANK_RULE)
    weighted_sum = "sum(ead * CASE currency WHEN 'USD' THEN 0.9 ELSE 1 END)"
    check_row_count(federation, 1, f"{weighted_sum}, count(*), sum(collateral)")
    check_row_count(federation, 1, "sum(ead / CASE currency WHEN 'USD' THEN 1.1 ELSE 1 END), count(*)")
    check_row_count(federation, 0, f"{weighted_sum}, sum(ead)")
    subtotals = f"(SELECT {weighted_sum} AS x, sum({{}}) AS y FROM loans GROUP BY bank)"
    check_row_count(federation, 1, "sum(x), sum(y), count(*)", subtotals.format("collateral"))
    check_row_count(federation, 0, "sum(x), sum(y), count(*)", subtotals.format("ead"))


def case_rounded_product_keeps_row(federation: Federation) -> None:
    """`lgd` and `rate` hide the difference of `ead` and `balance`, unless both totals have them."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 1, "sum(round(ead * rate * lgd, 2)), sum(balance)")
    check_row_count(federation, 1, "sum(ead * greatest(rate, 0.02) * lgd), sum(balance)")
    check_row_count(federation, 1, "sum(ead / (1 + rate)), sum(balance)")
    check_row_count(federation, 1, "sum(rate * balance / ead)")
    check_row_count(federation, 0, "sum(rate * balance / ead), sum(rate)")
    check_row_count(federation, 0, "sum(round(ead * lgd, 2)), sum(balance * lgd)")
    check_row_count(federation, 0, "sum(ead * (1 - lgd)), sum(ead * lgd), sum(balance)")
    check_row_count(federation, 0, "sum(balance * (1 / ead)), count(*)")


def case_weight_beside_equal_column(federation: Federation) -> None:
    """At bank 1 `balance` equals `ead`, so the first total minus 0.75 times the second shows loan 7."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    query = "sum(ead * CASE WHEN sector = 'shipping' THEN 1.5 ELSE 0.75 END), sum({})"
    check_row_count(federation, 0, query.format("balance"), "loans WHERE bank = 1")


def case_discounted_total_keeps_row(federation: Federation) -> None:
    """Neither total shows the difference of `ead` and `balance`."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 1, "sum(ead * exp(-rate)), sum(balance)")
    for argument in (
        "round(ead * exp(-rate * 5), 2)",
        "ead * ln(1 + rate)",
        "ead * log(rate)",
        "ead * sqrt(lgd)",
        "ead / pow(1 + rate, 5)",
        "ead * (1 + rate) ** -0.5",
    ):
        check_row_count(federation, 1, f"sum({argument}), sum(balance), count(*)")
    check_row_count(federation, 3, "sum(ead * exp(-rate)), sum(balance)", "loans GROUP BY product")


def case_constant_function_hides_no_difference(federation: Federation) -> None:
    """The query makes each factor known, so the totals show the undrawn amounts of bank 2."""
    start_weighted_loans(federation, BANK_RULE)
    for argument in (
        "ead * exp(0 * rate)",
        "ead * exp(rate / 1e6)",
        "ead * exp(rate / 100 / 100 / 100)",
        "ead * pow(rate, 0)",
        "ead * pow(rate, 1e-6)",
        "ead * exp(sign(rate))",
        "ead * exp(round(rate))",
        "ead * exp(rate::INTEGER)",
        "ead * exp(if(rate > 5, rate, 0))",
        "ead * exp(rate) * exp(-rate)",
        "exp(lgd) * ead / exp(lgd::VARCHAR::DOUBLE)",
    ):
        check_row_count(federation, 0, f"sum({argument}), sum(balance)")
    calls = "sum(ead * exp(-rate)), sum(balance)"
    for source in (
        "loans GROUP BY rate",
        "loans WHERE rate < 0.015",
        "(SELECT ead, balance, rate, rate * 100 AS percent FROM loans) WHERE percent < 1.5",
        "loans JOIN (VALUES (0.01e0)) AS rates(rate) USING (rate)",
        "(SELECT bank, rate, sum(ead) ead, sum(balance) balance FROM loans WHERE rate < 0.015 GROUP BY ALL)",
    ):
        check_row_count(federation, 0, calls, source)
    check_row_count(federation, 0, "sum(ead * exp(-rate)), sum(balance * exp(-rate))")
    check_row_count(
        federation, 0, "sum(ead * exp(-rate)) FILTER (rate < 0.015), sum(balance) FILTER (rate < 0.015)"
    )


def case_second_scan_hides_no_difference(federation: Federation) -> None:
    """A second scan fixes `rate`, so the totals show the undrawn amounts of bank 2."""
    start_weighted_loans(federation, BANK_RULE)
    calls = "sum(ead * exp(-rate)), sum(balance)"
    for source in (
        "loans JOIN (SELECT customer, rate AS r FROM loans) USING (customer) GROUP BY r",
        "loans WHERE customer IN (SELECT customer FROM loans WHERE rate < 0.015)",
        "loans WHERE customer NOT IN (SELECT customer FROM loans WHERE rate > 0.015)",
        """(WITH base AS MATERIALIZED (SELECT customer, ead, balance, rate FROM loans)
        FROM base JOIN (SELECT customer, rate AS r FROM base) USING (customer)) GROUP BY r""",
    ):
        check_row_count(federation, 0, calls, source)
    products = "(VALUES ('auto'), ('card')) AS products(product)"
    check_row_count(federation, 1, calls, f"loans JOIN {products} USING (product)")


def case_shared_factors_keep_row(federation: Federation) -> None:
    """No combination of the totals shows the difference of `ead` and `balance`."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 1, "sum(ead * (1 - lgd)), sum(ead * rate * lgd), sum(balance)")


def case_function_of_filtered_column_keeps_row(federation: Federation) -> None:
    """`rate` still has six values."""
    start_weighted_loans(federation, BANK_RULE)
    check_row_count(federation, 1, "sum(ead * exp(-rate)), sum(balance)", "loans WHERE rate > 0.015")


def case_null_in_constant_expression(federation: Federation) -> None:
    """The count, times 1 minus the average, is the number of loans in shipping."""
    start_weighted_loans(federation, CUSTOMER_RULE)
    check_row_count(federation, 0, "avg(coalesce(CASE WHEN sector <> 'shipping' THEN 1 END, 0)), count(*)")
    check_row_count(federation, 0, "avg(coalesce(ead / if(sector = 'shipping', NULL, ead), 0)), count(*)")
