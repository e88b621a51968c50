"""A cast to NUMERIC without a precision over the product of a column and a parameter."""

from decimal import ROUND_HALF_UP, Decimal

from changing_answer_tables import check_error, open_report
from clients import approve_sql, check_sql, execute_sql, open_connection, start_trades
from support import Federation

PRICE_SQL = "SELECT id, 100.39::DECIMAL(12,2) AS amount FROM loans"
RATE = Decimal("0.0375")  # 100.39 * 0.0375 = 3.764625
CENT = Decimal("0.01")


def case_forms_of_round(federation: Federation) -> None:
    """The digit count has a cast, as SQLAlchemy writes it, or a coalesce stands between cast and round."""
    with open_report(federation, "SELECT (id * 12.37)::DECIMAL(12,2) AS amount FROM loans") as connection:
        for amount in ("amount", "amount::DOUBLE"):
            for expression, parameters in (
                (f"round(CAST(sum({amount} * %s) AS NUMERIC), %s::INTEGER)", [0.25, 2]),
                (f"round(coalesce(sum({amount} * %s)::numeric, 0), 2)", [0.25]),
            ):
                sql = f"SELECT {expression} FROM answers.report"
                check_sql(connection, sql, parameters, [(Decimal("139.16"),)])


def case_forms_of_round_in_submitted_query(federation: Federation) -> None:
    """The same forms run under the approval of their text."""
    start_trades(federation)
    with open_connection(federation) as connection:
        for expression in (
            "round(CAST(sum(amount * {}) AS NUMERIC), 2::SMALLINT)",
            "round(coalesce(sum(amount * {})::numeric, 0), 2)",
        ):
            sql = f"SELECT {expression} FROM t"
            approve_sql(federation, sql.format("0.25"))
            check_sql(connection, sql.format("%s"), [Decimal("0.25")], [(Decimal("8.44"),)])


def case_long_factor(federation: Federation) -> None:
    """A factor of 28 digits leaves the cast its integer digits."""
    report_sql = (
        "SELECT (id * 10000000)::DECIMAL(12,2) AS amount, amount * 2 AS cap FROM (SELECT id FROM loans)"
    )
    parameters = [1 / Decimal("1.0837")]
    with open_report(federation, report_sql) as connection:
        sql = "SELECT round(sum((amount * %s)::numeric)) FROM answers.report"
        check_sql(connection, sql, parameters, [(415244071,)])
        sql = "SELECT count(*) FROM answers.report WHERE (amount * %s)::numeric < cap"
        check_sql(connection, sql, parameters, [(9,)])


def case_grouped_product(federation: Federation) -> None:
    """The cast keeps its scale however a clause refers to it, and each SELECT has its own scale."""
    product = "(amount * %(rate)s)::numeric"
    fees_sql = "(SELECT amount * %(rate)s AS fee FROM answers.report)"
    with open_report(federation, PRICE_SQL) as connection:
        for rate in (RATE, float(RATE)):
            for sql in (
                f"SELECT {product} FROM answers.report GROUP BY {product} ORDER BY {product}",
                f"SELECT {product} FROM answers.report GROUP BY 1",
                f"SELECT (r.Amount * %(rate)s)::numeric FROM answers.report r GROUP BY {product}",
                f"SELECT fee::numeric FROM {fees_sql} GROUP BY 1",
                f"SELECT fee::numeric AS band FROM {fees_sql} GROUP BY band",
                f"SELECT {product} AS fee FROM answers.report WHERE fee > 0 GROUP BY fee",
                f"SELECT DISTINCT {product} FROM answers.report ORDER BY {product}",
                f"SELECT max({product}) FROM answers.report HAVING max({product}) > 0",
            ):
                check_sql(connection, sql, {"rate": rate}, [(Decimal("3.764625"),)])
            sql = f"""SELECT {product} FROM answers.report GROUP BY {product} UNION ALL
                      SELECT {product} FROM (SELECT 0.0001 AS amount) GROUP BY {product} ORDER BY 1"""
            check_sql(connection, sql, {"rate": rate}, [(Decimal("0.00000375"),), (Decimal("3.764625"),)])


def case_product_with_lost_scale(federation: Federation) -> None:
    """A product is refused if a common type would round it, or a cast that GROUP BY refers to."""
    with open_report(federation, PRICE_SQL) as connection:
        for sql in (
            "SELECT (amount * %s)::numeric FROM answers.report UNION SELECT sum(amount) FROM answers.report",
            "SELECT fee::numeric FROM (SELECT (amount * %s)::DOUBLE AS fee FROM answers.report) GROUP BY 1",
        ):
            for rate in (0.25, Decimal("0.25")):
                check_error(execute_sql(connection, sql, [rate]), "42P18")


def case_single_rounding(federation: Federation) -> None:
    """On an answer table only the round drops digits, for a DECIMAL and for a DOUBLE parameter."""
    sql = "SELECT DISTINCT round((amount * %s)::numeric, 2) FROM answers.report"
    with open_report(federation, PRICE_SQL) as connection:
        for rate, expected_text in (
            (RATE, "3.76"),
            (float(RATE), "3.76"),
            (-float(RATE), "-3.76"),
            (0.5, "50.20"),
            (4.95e-05, "0.00"),
            (1 / 1.0837, "92.64"),
        ):
            check_sql(connection, sql, [rate], [(Decimal(expected_text),)])


def case_single_rounding_in_submitted_query(federation: Federation) -> None:
    """33.75 * 0.11154 = 3.764475 and 33.75 * 0.11155 = 3.7648125 both round to 3.76."""
    sql = "SELECT round(sum(amount * {})::numeric, 2) FROM t"
    start_trades(federation)
    with open_connection(federation) as connection:
        for rate in ("0.11154", "0.11155"):
            approve_sql(federation, sql.format(rate))
            check_sql(connection, sql.format("%s"), [Decimal(rate)], [(Decimal("3.76"),)])


def case_single_rounding_of_double_column(federation: Federation) -> None:
    """A product with a DOUBLE has no scale that the cast could keep."""
    sql = "SELECT DISTINCT round((amount::DOUBLE * %s)::numeric, 2) FROM answers.report"
    with open_report(federation, PRICE_SQL) as connection:
        check_sql(connection, sql, [float(RATE)], [(Decimal("3.76"),)])


def check_rounded_ties(federation: Federation, first_amount: str, amount_type: str, rate: Decimal) -> None:
    """Checks the rounded products of 1,000 consecutive amounts with `rate` as a DOUBLE parameter."""
    sql = f"""SELECT round((amount * %s)::numeric, 2)
              FROM (SELECT ({first_amount} + i * 0.01)::{amount_type} AS amount
                    FROM answers.report, range(1000) t(i) WHERE id = 1) ORDER BY amount"""
    products = [(Decimal(first_amount) + index * CENT) * rate for index in range(1000)]
    with open_report(federation, PRICE_SQL) as connection:
        check_sql(
            connection, sql, [float(rate)], [(value.quantize(CENT, ROUND_HALF_UP),) for value in products]
        )


def case_ties_of_column_with_large_scale(federation: Federation) -> None:
    """The binary error of a product with a DOUBLE parameter turns no tie."""
    check_rounded_ties(federation, "1000", "DECIMAL(38,18)", Decimal("0.5"))


def case_ties_of_large_products(federation: Federation) -> None:
    """Neither does it for a product above 10^10."""
    check_rounded_ties(federation, "300000000000", "DECIMAL(24,2)", RATE)


def case_double_product_with_large_scale(federation: Federation) -> None:
    """Outside a round, a product of more than 8 decimal digits is refused for a short DOUBLE parameter."""
    product = "(amount * %(rate)s)::numeric"
    with open_report(federation, "SELECT 123456.01::DECIMAL(38,18) AS amount, id FROM loans") as connection:
        for outputs in (product, f"round({product}, 2), {product}"):
            sql = f"SELECT {outputs} FROM answers.report"
            check_error(execute_sql(connection, sql, {"rate": 0.5}), "42P18")
        sql = f"SELECT DISTINCT {product} FROM answers.report WHERE id > %(limit)s"
        check_sql(connection, sql, {"rate": Decimal("0.5"), "limit": 1.5}, [(Decimal("61728.005"),)])
        sql = "SELECT count(*) FROM answers.report WHERE (id * %s)::numeric < 5"
        check_sql(connection, sql, [1 / 1.0837], [(6,)])


def case_referenced_cast_with_precision(federation: Federation) -> None:
    """A cast with a written precision may round, also if a position or an alias refers to it."""
    fees_sql = "(SELECT amount * %s AS fee FROM answers.report)"
    with open_report(federation, PRICE_SQL) as connection:
        for sql, expected_text in (
            ("SELECT (amount * %s)::numeric(18,3) FROM answers.report GROUP BY 1", "3.765"),
            (
                "SELECT DISTINCT (amount * %s)::numeric(18,3) AS fee FROM answers.report WHERE fee > 0",
                "3.765",
            ),
            (f"SELECT fee::numeric(18,2) FROM {fees_sql} GROUP BY 1", "3.76"),
        ):
            for rate in (RATE, float(RATE)):
                check_sql(connection, sql, [rate], [(Decimal(expected_text),)])
        sql = f"SELECT fee::numeric FROM {fees_sql} GROUP BY 1"
        check_sql(connection, sql, [1 / Decimal("1.0837")], [(Decimal("92.636338470056288641"),)])
        sql = """SELECT (amount * %s)::numeric(18,6) FROM answers.report GROUP BY 1
                 UNION ALL SELECT sum(amount) FROM answers.report"""
        check_error(execute_sql(connection, sql, [RATE]), "42P18")


def case_parameter_before_as(federation: Federation) -> None:
    """The last factor in a CAST is not the operand of that cast."""
    sql = "SELECT DISTINCT CAST(amount * %s AS NUMERIC) FROM answers.report"
    with open_report(federation, PRICE_SQL) as connection:
        check_sql(connection, sql, [RATE], [(Decimal("3.764625"),)])


def case_rounded_product_beside_sum(federation: Federation) -> None:
    """1003.90 * 0.25 = 250.975 rounds to 250.98, also in the type of the sum."""
    sql = "SELECT round(least(sum(amount * %s)::numeric, sum(amount)), 2) FROM answers.report"
    with open_report(federation, PRICE_SQL) as connection:
        check_sql(connection, sql, [Decimal("0.25")], [(Decimal("250.98"),)])


def case_product_of_widened_casts(federation: Federation) -> None:
    """Two casts with a factor of 28 digits can be multiplied."""
    product = "(amount * %(rate)s)::numeric"
    sql = f"SELECT DISTINCT round({product} * {product}) FROM answers.report"
    with open_report(federation, PRICE_SQL) as connection:
        check_sql(connection, sql, {"rate": 1 / Decimal("1.0837")}, [(8581,)])
