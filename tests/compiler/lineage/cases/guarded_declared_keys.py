"""The guard counts each declared customer key, and the rows in which a summed flag is not set."""

from loan_federation import approve_file, run_sql, start_federation
from support import Federation, check_condition, is_refusal


def check_withheld(federation: Federation, sql: str) -> None:
    query_file = federation.write_query(sql)
    check_condition(approve_file(federation, query_file), "the approvals", sql)
    result = federation.run_query(query_file)
    check_condition(is_refusal(result, "withheld"), f"a withheld answer to `{sql}`", result)


def case_customer_key_of_lookup(federation: Federation) -> None:
    """One customer's total is withheld if only the last joined table declares the key of its join."""
    start_federation(
        federation,
        "CREATE TABLE payments (account BIGINT NOT NULL, payer BIGINT NOT NULL, amount INTEGER NOT NULL);"
        "CREATE TABLE accounts (account BIGINT NOT NULL, customer BIGINT NOT NULL);"
        "CREATE TABLE customers (customer BIGINT NOT NULL, sector VARCHAR NOT NULL);",
        '[tables.payments]\nowners = ["b", "c"]\nkeys = [["account"]]\n'
        '[tables.accounts]\nowners = ["a"]\nunique = [["account"]]\n'
        '[tables.customers]\nowners = ["a"]\nunique = [["customer"]]\nkeys = [["customer"]]\n',
    )
    for owner in "bc":
        select = "SELECT i AS account, i // 4 AS payer, (1000 + i)::INTEGER AS amount FROM range(400) n(i)"
        federation.load_table(owner, "payments", select)
    federation.load_table("a", "accounts", "SELECT i AS account, i // 4 AS customer FROM range(400) n(i)")
    select = "SELECT i AS customer, if(i = 7, 'airline', 'retail') AS sector FROM range(100) n(i)"
    federation.load_table("a", "customers", select)
    for source in (
        "JOIN accounts USING (account) JOIN customers USING (customer) WHERE sector = '{}'",
        "JOIN accounts USING (account) WHERE customer IN "
        "(FROM customers SELECT customer WHERE sector = '{}')",
        "JOIN customers ON customer = payer WHERE sector = '{}'",
    ):
        sql = f"SELECT sum(amount) FROM payments {source}"
        check_withheld(federation, sql.format("airline"))
        rows = run_sql(federation, sql.format("retail"))
        check_condition(
            rows == [[str(2 * sum(1000 + i for i in range(400) if i // 4 != 7))]], "a total", rows
        )


def start_exposures(federation: Federation) -> None:
    """Each customer has a row at two banks. Customer 7 is the only airline, with the only default, at c."""
    start_federation(
        federation,
        "CREATE TABLE exposures (customer BIGINT NOT NULL, account BIGINT NOT NULL, sector VARCHAR NOT NULL, "
        "is_performing INTEGER NOT NULL, stage INTEGER NOT NULL, amount INTEGER NOT NULL);",
        '[tables.exposures]\nowners = ["b", "c"]\nunique = [["customer"]]\nkeys = [["account"]]\n'
        "domains.stage = [2, 5]\n",
    )
    for index, owner in enumerate("bc"):
        federation.load_table(
            owner,
            "exposures",
            f"""SELECT i AS customer, 2 * i + {index} AS account, if(i = 7, 'airline', 'retail') AS sector,
            (account <> 15)::INTEGER AS is_performing, 5 - 3 * is_performing AS stage,
            (1000 + i)::INTEGER AS amount FROM range(600) n(i)""",
        )


def case_unique_customer_beside_key(federation: Federation) -> None:
    """A `unique` customer ID counts across owners, also if the table has another key."""
    start_exposures(federation)
    check_withheld(federation, "SELECT sector, sum(amount) FROM exposures GROUP BY 1")


def case_integer_flag_marks_single_row(federation: Federation) -> None:
    """A count beside the sum of a flag, or of a column with two values, does not count one row."""
    start_exposures(federation)
    for output in ("count(*) - sum(is_performing)", "avg(is_performing)", "sum(stage) - 2 * count(*)"):
        check_withheld(federation, f"SELECT {output} FROM exposures")
    rows = run_sql(federation, "SELECT count(*), sum(is_performing) FROM exposures WHERE sector = 'retail'")
    check_condition(rows == [["1198", "1198"]], "equal totals", rows)


def start_staged_loans(federation: Federation) -> None:
    """Each loan is in one of the stages 1 to 3, which have a flag each. Loan 7 of c alone is in stage 4."""
    start_federation(
        federation,
        "CREATE TABLE loans (id BIGINT NOT NULL, stage INTEGER NOT NULL, is_stage1 INTEGER NOT NULL, "
        "is_stage2 INTEGER NOT NULL, is_stage3 INTEGER NOT NULL, double_flag DOUBLE NOT NULL, "
        "decimal_flag DECIMAL(3,2) NOT NULL, level INTEGER NOT NULL, one INTEGER NOT NULL);",
        '[tables.loans]\nowners = ["b", "c"]\nkeys = [["id"]]\n',
    )
    flags = ", ".join(f"(stage = {stage})::INTEGER AS is_stage{stage}" for stage in (1, 2, 3))
    flags += ", is_stage1::DOUBLE AS double_flag, is_stage2::DECIMAL(3,2) AS decimal_flag"
    flags += ", stage AS level, 1 AS one"
    for index, owner in enumerate("bc"):
        select = f"SELECT 2 * i + {index} AS id, if(id = 7, 4, 1 + i % 3)::INTEGER AS stage, {flags}"
        federation.load_table(owner, "loans", f"{select} FROM range(300) n(i)")


def case_several_flags_mark_single_row(federation: Federation) -> None:
    """Nor does a count beside several summed flags, or a conditional count beside one."""
    start_staged_loans(federation)
    for output in (
        "count(*) - sum(is_stage1) - sum(is_stage2) - sum(is_stage3) FROM loans",
        "count_if(stage NOT IN (2, 3)) - sum(is_stage1) FROM loans",
        "count(*) - count_if(stage IN (2, 3)) - sum(is_stage1) FROM loans",
        "sum(is_stage2) + count(*) - sum(stage) FROM loans WHERE is_stage3 = 0",
    ):
        check_withheld(federation, f"SELECT {output}")
    sql = "SELECT count(*), count_if(stage = 3), sum(is_stage1), sum(is_stage2), sum(is_stage3) FROM loans"
    rows = run_sql(federation, f"{sql} WHERE stage < 4")
    check_condition(rows == [["599", "200", "199", "200", "200"]], "the totals of all stages", rows)


def case_flag_beside_two_counts_marks_single_row(federation: Federation) -> None:
    """Nor does a summed flag beside two conditional counts."""
    start_staged_loans(federation)
    counts = "count(*) - count_if(stage = 2) - count_if(stage = 3)"
    check_withheld(federation, f"SELECT {counts} - sum(is_stage1) FROM loans")


def case_any_flags_beside_any_counts_mark_single_row(federation: Federation) -> None:
    """Nor do several flags beside a condition, flags of other types, or flags under a condition."""
    start_staged_loans(federation)
    for output in (
        "count(*) - count_if(stage = 3) - sum(is_stage1) - sum(is_stage2)",
        "count(*) - sum(double_flag) - sum(decimal_flag) - sum(is_stage3)",
        "count_if(stage <> 2) - count_if(stage = 3) - sum(double_flag)",
        "count(*) + count_if(stage = 2) + 2 * count_if(stage = 3) - sum(level)",
        "count(*) - sum(one) FILTER (stage < 4)",
    ):
        check_withheld(federation, f"SELECT {output} FROM loans")
    counts = "count(*), count_if(stage = 2), count_if(stage = 3)"
    rows = run_sql(federation, f"SELECT {counts}, sum(is_stage1), sum(level) FROM loans WHERE stage < 4")
    check_condition(rows == [["599", "200", "200", "199", "1199"]], "the totals of all stages", rows)
