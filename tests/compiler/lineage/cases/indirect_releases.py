"""Row numbers, thresholds, quantiles and counts release no hidden column row by row."""

import privacy
from joined_series import fetch_rows, start_loans
from support import Federation, check_condition, check_success, is_refusal

RANKED_LOANS = "(SELECT *, {} OVER (PARTITION BY customer ORDER BY id) AS n FROM loans)"


def check_answer(federation: Federation, sql: str, owners: str, row_count: int) -> None:
    rows = check_success(privacy.approve_and_run(federation, sql, owners), sql).parse_rows()
    check_condition(len(rows) == row_count, f"{row_count} rows of {sql}", len(rows))


def case_positions_within_key_with_few_values(federation: Federation) -> None:
    """A key with 100 values is no category: its single positions are refused, and coarse ranges run."""
    start_loans(federation)
    ranked = RANKED_LOANS.format("row_number()")
    for sql in (
        f"SELECT customer, k, sum(amount) FROM {ranked} JOIN range(11) t(k) ON n <= k GROUP BY ALL",
        f"SELECT customer, CASE n WHEN 1 THEN 5 WHEN 2 THEN 6 END, sum(amount) FROM {ranked} GROUP BY ALL",
        f"SELECT customer, sum(amount) FROM {ranked} WHERE n = 3 GROUP BY ALL",
        f"SELECT customer, n % 2, n % 5, sum(amount) FROM {ranked} GROUP BY ALL",
        f"SELECT customer, n, sum(amount) FROM {RANKED_LOANS.format('ntile(10)')} GROUP BY ALL",
    ):
        check_condition(not fetch_rows(federation, sql), f"a refusal of {sql}", "rows")
    check_answer(federation, f"SELECT sum(amount) FROM {ranked} WHERE n = 1", "b", 1)
    check_answer(federation, f"SELECT customer, sum(amount) FROM {ranked} WHERE n <= 3 GROUP BY 1", "b", 100)


def case_capped_sum_per_threshold(federation: Federation) -> None:
    """Sums of an amount that is capped at each of many values are refused: they give all amounts."""
    privacy.start_loans(federation)
    sql = "SELECT k, sum(least(amount, k)) FROM loans, range(1000, 2200, {}) t(k) GROUP BY k"
    privacy.check_row_level_refusal(federation, sql.format(1))
    check_answer(federation, sql.format(100), "b", 12)


def case_running_total_per_key_and_day(federation: Federation) -> None:
    """The total of each customer up to each of many days is refused; that of all customers runs."""
    privacy.start_loans(federation)
    sql = """SELECT {} sum(amount) FROM loans
             JOIN range(DATE '2020-01-01', DATE '2020-10-27', INTERVAL 1 DAY) t(day) ON opened <= day
             GROUP BY ALL"""
    privacy.check_row_level_refusal(federation, sql.format("customer, day,"))
    check_answer(federation, sql.format("day,"), "b", 300)


def case_running_total_per_key_and_repeated_date(federation: Federation) -> None:
    """Beside a key, a date with over 256 values is refused although it once repeated; `approve` warns."""
    federation.start_nodes(privacy.LOAN_SCHEMA, privacy.LOAN_POLICY)
    federation.load_table(
        "b", "loans", f"SELECT * REPLACE (DATE '2020-01-01' AS opened) FROM ({privacy.LOAN_ROWS})"
    )
    sql = """SELECT customer, opened, sum(sum(amount)) OVER (PARTITION BY customer ORDER BY opened)
             FROM loans GROUP BY customer, opened"""
    report = federation.run_command("approve", federation.write_query(sql), organization="b")
    federation.load_table("b", "loans", privacy.LOAN_ROWS)
    privacy.check_row_level_refusal(federation, sql)
    check_condition("needs --allow-detail" in report.output, "a warning with a remedy", report)


def case_deciles_per_key(federation: Federation) -> None:
    """Ten quantiles per customer are refused, and a median per customer runs."""
    privacy.start_loans(federation)
    deciles = ", ".join(f"quantile_disc(amount, {index / 10})" for index in range(1, 11))
    privacy.check_row_level_refusal(federation, f"SELECT customer, {deciles} FROM loans GROUP BY 1")
    check_answer(federation, "SELECT customer, median(amount) FROM loans GROUP BY 1", "b", 300)


def case_label_encoded_as_count(federation: Federation) -> None:
    """A count of the recipient's rows per unique key is a label of that key."""
    privacy.start_loans(federation, "CREATE TABLE registry (id BIGINT);", privacy.REGISTRY_POLICY)
    federation.load_table("a", "registry", "SELECT id FROM range(300) s(id), range(300) t(k) WHERE k <= id")
    sql = """SELECT {}, sum(amount)
             FROM loans JOIN (SELECT id, count(*) AS n FROM registry GROUP BY id) USING (id) GROUP BY 1"""
    privacy.check_row_level_refusal(federation, sql.format("n"), "ab")
    privacy.check_row_level_refusal(
        federation,
        """SELECT n, avg(amount)
           FROM (SELECT amount, count(*) OVER (PARTITION BY id) AS n FROM loans JOIN registry USING (id))
           GROUP BY n""",
        "ab",
    )
    check_answer(federation, sql.format("least(n, 5)"), "ab", 5)


def case_labels_as_digits_of_amount(federation: Federation) -> None:
    """Two columns with few values each, which together label every amount, are refused."""
    schema = "CREATE TABLE steps (amount BIGINT, high BIGINT, low BIGINT);"
    privacy.start_loans(federation, schema, "[tables.steps]\npublic = true\n")
    federation.load_table(
        "a", "steps", "SELECT range AS amount, range // 50 AS high, range % 50 AS low FROM range(2500)"
    )
    sql = "SELECT {}, count(*) FROM loans JOIN steps USING (amount) GROUP BY ALL"
    privacy.check_row_level_refusal(federation, sql.format("high, low"))
    check_answer(federation, sql.format("high"), "b", 24)


def case_template_argument_outside_of_sample(federation: Federation) -> None:
    """An argument that `approve` did not sample gets no answer if it isolates a row."""
    privacy.start_loans(federation)
    query_file = federation.write_query(
        """-- param $end BIGINT BETWEEN 1100 AND 2000
           SELECT sum(amount) FILTER (amount < 1500), sum(amount) FILTER (amount < $end) FROM loans"""
    )
    with federation.use_default_terms():
        federation.approve_query(query_file, ["b"])
    result = federation.run_query(query_file, "--param", "end=1501")
    check_condition(is_refusal(result, "row by row"), "a row-level refusal", result)
    with federation.use_default_terms():  # a withheld answer counts as that of its rows
        federation.approve_query(query_file, ["b"])
    check_success(federation.run_query(query_file, "--param", "end=1700"), "`run` with a wide range")
