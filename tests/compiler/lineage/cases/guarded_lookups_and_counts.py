"""The guard on lookups in the recipient's table, on wide sums and on several counts."""

from guarded_cells import get_amount, start_loans
from guarded_flag_among_counts import check_detail
from loan_federation import approve_file, check_hidden, run_sql, start_federation
from support import Federation, check_condition

CUSTOMER_TOTAL = 2 * (get_amount(154) + get_amount(155))


def start_payments(federation: Federation, account_owner: str = "a") -> None:
    """Delivers 400 accounts of 200 customers, and one payment per account at c and d."""
    start_federation(
        federation,
        "CREATE TABLE accounts (account BIGINT NOT NULL, customer BIGINT NOT NULL,"
        " branch VARCHAR NOT NULL);\n"
        "CREATE TABLE payments (account BIGINT NOT NULL, amount INTEGER NOT NULL);",
        f'[tables.accounts]\nowners = ["{account_owner}"]\nunique = [["account"]]\nkeys = [["customer"]]\n'
        '[tables.payments]\nowners = ["c", "d"]\nkeys = [["account"]]\n',
    )
    federation.load_table(
        account_owner,
        "accounts",
        """SELECT i AS account, i // 2 AS customer,
        if(customer = 77, 'Bern', if(customer < 100, 'Zurich', 'Basel')) AS branch FROM range(400) AS n(i)""",
    )
    for owner in ("c", "d"):
        federation.load_table(
            owner,
            "payments",
            "SELECT i AS account, (10000 + i * 7919 % 89989)::INTEGER AS amount FROM range(400) AS n(i)",
        )


def start_large_loans(federation: Federation) -> None:
    """Delivers 900 loans. Only borrower 706 has two loans, and only loan 700 has a penalty."""
    start_federation(
        federation,
        "CREATE TABLE loans (id BIGINT NOT NULL, borrower BIGINT NOT NULL, score INTEGER NOT NULL, "
        "fee DECIMAL(38,2) NOT NULL, principal DECIMAL(38,2) NOT NULL, total DECIMAL(38,2) NOT NULL, "
        "narrow_principal DECIMAL(18,2) NOT NULL, narrow_total DECIMAL(18,2) NOT NULL);",
        '[tables.loans]\nowners = ["b", "c", "d"]\nunique = [["id"]]\nkeys = [["borrower"]]\n',
    )
    for index, owner in enumerate("bcd"):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT id, if(id = 707, 706, id) AS borrower, (300 + borrower * 37 % 100)::INTEGER AS score,
            (1000000 + id)::DECIMAL(38,2) AS fee, (30000000000000 + id * 7919)::DECIMAL(38,2) AS principal,
            (principal + if(id = 700, 43, 0))::DECIMAL(38,2) AS total,
            principal::DECIMAL(18,2) AS narrow_principal, total::DECIMAL(18,2) AS narrow_total
            FROM range({index * 300}, {index * 300 + 300}) AS n(id)""",
        )


def check_customer_total_is_hidden(federation: Federation, source: str) -> None:
    start_payments(federation)
    for clause in ("JOIN accounts USING (account) WHERE branch = 'Bern'", source):  # the first is the control
        rows = run_sql(federation, f"SELECT sum(amount) FROM payments p {clause}")
        check_hidden(rows, [CUSTOMER_TOTAL], f"customer 77's total by `{clause}`")


def case_anti_join_drops_customer_key(federation: Federation) -> None:
    """The total of one declared customer is withheld under NOT EXISTS, as it is under a join."""
    check_customer_total_is_hidden(
        federation,
        "WHERE NOT EXISTS (SELECT 1 FROM accounts a WHERE a.account = p.account AND branch <> 'Bern')",
    )


def case_left_join_drops_customer_key(federation: Federation) -> None:
    """The total of one declared customer is withheld if a left join leaves its rows unmatched."""
    check_customer_total_is_hidden(
        federation, "LEFT JOIN accounts a ON a.account = p.account AND branch <> 'Bern' WHERE branch IS NULL"
    )


def case_distinct_count_marks_repeated_customer(federation: Federation) -> None:
    """`count(*) - count(DISTINCT borrower)` does not mark the score of the only borrower with two loans."""
    start_large_loans(federation)
    rows = run_sql(
        federation, "SELECT score FROM loans GROUP BY 1 HAVING count(*) > count(DISTINCT borrower)"
    )
    check_hidden(rows, [300 + 706 * 37 % 100], "the score of borrower 706")


def case_tolerance_hides_exact_difference(federation: Federation) -> None:
    """A difference of exact sums is withheld if one row has all of it, at any magnitude of the terms."""
    start_large_loans(federation)
    for prefix in ("narrow_", ""):  # the first is the control
        rows = run_sql(federation, f"SELECT sum({prefix}total) - sum({prefix}principal) FROM loans")
        check_hidden(rows, [43], f"the penalty of loan 700 by `{prefix}total`")


def case_advised_minimum_is_refused(federation: Federation) -> None:
    """The minimum count that the withheld error advises releases the groups with several customers."""
    start_payments(federation)
    query_file = federation.write_query(
        "SELECT branch, sum(amount) FROM payments JOIN accounts USING (account) GROUP BY 1 "
        "HAVING count(DISTINCT payments.account) >= 3 AND count(DISTINCT customer) >= 3"
    )
    approve_file(federation, query_file)
    result = federation.run_query(query_file)
    check_condition(result.exit_code == 0 and len(result.parse_rows()) == 2, "2 branches", result)


def case_advised_minimum_of_hidden_key(federation: Federation) -> None:
    """So does that of a key in a bank's table, whose rows the join repeats."""
    start_payments(federation, account_owner="b")
    rows = run_sql(
        federation,
        "SELECT branch, sum(amount) FROM payments JOIN accounts USING (account) WHERE amount > 0 GROUP BY 1 "
        "HAVING count(DISTINCT customer) >= 3",
    )
    check_condition(len(rows) == 2, "2 branches", rows)


def case_minimum_of_own_key_marks_chosen_row(federation: Federation) -> None:
    """A minimum of the recipient's own keys does not show the hidden label of the row with a third key."""
    start_loans(
        federation,
        {"score": ("INTEGER NOT NULL", "300 + id % 5")},
        "CREATE TABLE register (lei VARCHAR NOT NULL, parent BIGINT NOT NULL);",
        '[tables.register]\nowners = ["a"]\nunique = [["lei"]]\nkeys = [["parent"]]\n',
    )
    select = "SELECT 'LEI' || i AS lei, if(i = 707, 2, i % 2) AS parent FROM range(900) AS n(i)"
    federation.load_table("a", "register", select)
    for clauses in ("GROUP BY score HAVING", "WHERE score = 302 HAVING"):
        sql = f"SELECT count(*) FROM loans JOIN register USING (lei) {clauses} count(DISTINCT parent) >= 3"
        check_condition(not approve_file(federation, federation.write_query(sql)), "a refusal", sql)


def case_tolerance_hides_difference_of_widest_types(federation: Federation) -> None:
    """Nor is the difference of HUGEINT sums, or of those with over 18 decimal digits, ever rounded to 0."""
    columns = {}
    for prefix, sql_type in (("huge", "HUGEINT"), ("fine", "DECIMAL(38,20)")):
        columns[f"{prefix}_principal"] = (f"{sql_type} NOT NULL", "300000000000000 + id * 7919")
        columns[f"{prefix}_total"] = (
            f"{sql_type} NOT NULL",
            "300000000000000 + id * 7919 + if(id = 700, 43, 0)",
        )
    start_loans(federation, columns)
    for prefix in ("huge", "fine"):
        sql = f"SELECT sum({prefix}_total) - sum({prefix}_principal) FROM loans"
        check_hidden(run_sql(federation, sql), [43], f"the penalty of loan 700 by `{prefix}_total`")
        rows = run_sql(federation, f"{sql} WHERE bank < 3")
        check_condition(rows and float(rows[0][0]) == 0, "a difference of 0", rows)


def check_report_is_released(federation: Federation, control: str, output: str) -> None:
    """Checks two select lists on loans whose columns n0 to n4 are each NULL in about 10% of the rows.

    Those have at most 256 values at each bank. m0 to m2 are NULL in the same rows, and have more values.
    """
    columns = {
        f"n{index}": ("INTEGER", f"if(hash(id, {index}) % 10 = 0, NULL, 1 + hash(id, {index}, 1) % 1000)")
        for index in range(5)
    }
    for index in range(3):
        value = f"if(hash(id, {index}) % 10 = 0, NULL, 1 + hash(id, {index}, 1) % 1000000)"
        columns[f"m{index}"] = ("INTEGER", value)
    start_loans(federation, {**columns, "kind": ("VARCHAR NOT NULL", "'k' || id % 5")})
    for select_list in (control, output):
        rows = run_sql(federation, f"SELECT {select_list} FROM loans GROUP BY ALL")
        check_condition(rows, f"an answer to `{select_list}`", rows)


def case_completeness_report_is_withheld(federation: Federation) -> None:
    """Counts of three nullable columns per bank are released if each has dozens of NULLs."""
    check_report_is_released(
        federation, "bank, count(*), count(n0)", "bank, count(*), count(n0), count(n1), count(n2)"
    )


def case_five_counts_are_an_aggregate(federation: Federation) -> None:
    """So are counts of five nullable columns, and averages of three."""
    counts = ", ".join(f"count(n{index})" for index in range(5))
    check_report_is_released(
        federation, "bank, count(*), avg(n0), avg(n1), avg(n2)", f"bank, count(*), {counts}"
    )


def case_distinct_count_among_five_counts(federation: Federation) -> None:
    """So is a distinct count beside four other counts and averages, unless their flags exceed the limit."""
    sql = "bank, count(*), {}, count(DISTINCT borrower)"
    check_report_is_released(
        federation, sql.format("avg(m0), avg(m1), avg(m2)"), sql.format("avg(n0), avg(m1)")
    )
    query = "SELECT bank, count(*), {} FROM loans GROUP BY 1 ORDER BY 1"
    for averages in ("avg(n0), avg(n1), avg(n2)", "avg(n0), avg(n1)"):
        rows = run_sql(federation, query.format(averages))
        check_condition(len(rows) == 3, f"3 banks with {averages} and no distinct count", rows)
        expected_rows = [[*row, "300"] for row in rows]
        check_detail(federation, query.format(f"{averages}, count(DISTINCT borrower)"), expected_rows)


def case_distinct_count_among_six_counts(federation: Federation) -> None:
    """So is a distinct count beside five other counts."""
    counts = "bank, count(*), " + ", ".join(f"count_if(kind = 'k{index}')" for index in range(4))
    check_report_is_released(federation, counts, f"{counts}, count(DISTINCT borrower)")


def case_exclusive_filters_exceed_cell_limit(federation: Federation) -> None:
    """Four sums under three mutually exclusive conditions are an aggregate."""
    control = "sum(amount), sum(n0) FILTER (kind = 'k0'), sum(n1) FILTER (kind = 'k1')"
    check_report_is_released(federation, control, f"{control}, sum(n2) FILTER (kind = 'k2')")
