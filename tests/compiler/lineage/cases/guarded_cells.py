"""Under default terms, no cell, count or key shows the value of one row or one customer."""

import math

from loan_federation import (
    BANKS,
    OWNERS,
    check_hidden,
    run_sql,
    start_federation,
)
from support import Federation, check_condition

LOAN_COUNT = 900


def get_amount(loan_id: int) -> int:
    return 10_000 + loan_id * 7919 % 89_989


def start_loans(
    federation: Federation,
    columns: dict[str, tuple[str, str]],
    schema: str = "",
    tables: str = "",
    rules: str = "",
) -> None:
    """Delivers 300 loans per bank, each of its own borrower. `columns` maps a name to its type and value."""
    declarations = "".join(f", {name} {sql_type}" for name, (sql_type, _) in columns.items())
    values = "".join(
        f", ({value})::{sql_type.removesuffix(' NOT NULL')} AS {name}"
        for name, (sql_type, value) in columns.items()
    )
    start_federation(
        federation,
        "CREATE TABLE loans (bank INTEGER NOT NULL, id BIGINT NOT NULL, borrower BIGINT NOT NULL, "
        f"lei VARCHAR NOT NULL, amount INTEGER NOT NULL{declarations});\n{schema}",
        f'[tables.loans]\n{OWNERS}unique = [["id"]]\nkeys = [["borrower"], ["lei"]]\n{rules}\n{tables}',
    )
    for bank, owner in enumerate(BANKS, start=1):
        federation.load_table(
            owner,
            "loans",
            f"""
            SELECT {bank} AS bank, id, id AS borrower, 'LEI' || id AS lei,
                   (10000 + id * 7919 % 89989)::INTEGER AS amount{values}
            FROM range({(bank - 1) * 300}, {bank * 300}) AS numbers(id)""",
        )
    rows = run_sql(federation, "SELECT count(*) FROM loans WHERE amount > 0")
    check_condition(rows == [[str(LOAN_COUNT)]], "a harmless count", rows)


STATUS_COLUMNS = {
    "status": ("VARCHAR NOT NULL", "if(id = 700, 'open', 'repaid')"),
    "paid": ("INTEGER NOT NULL", "if(id = 700, 0, amount)"),
}


def case_condition_of_other_column_forms_no_cell(federation: Federation) -> None:
    """`sum(amount) - sum(paid) FILTER (status = 'repaid')` is withheld if only one loan is not repaid."""
    start_loans(federation, STATUS_COLUMNS)
    for output in (
        "sum(amount) - sum(amount) FILTER (status = 'repaid')",  # control
        "sum(amount) - sum(paid)",  # control
        "sum(amount) - sum(paid) FILTER (status = 'repaid')",
    ):
        rows = run_sql(federation, f"SELECT {output} FROM loans")
        check_hidden(rows, [get_amount(700)], f"the amount of the only open loan by `{output}`")


def case_rule_misses_condition_of_other_column(federation: Federation) -> None:
    """Under `min_count = 10`, two sums whose difference is one borrower's amount give no row."""
    start_loans(federation, STATUS_COLUMNS, rules="disclosure_rules.borrower = { min_count = 10 }")
    for output in ("sum(amount) - sum(paid)", "sum(amount) - sum(paid) FILTER (status = 'repaid')"):
        rows = run_sql(federation, f"SELECT {output} FROM loans", "--allow-detail")
        check_hidden(rows, [get_amount(700)], f"the amount of the only open loan by `{output}`")


def case_count_of_column_marks_single_row(federation: Federation) -> None:
    """`count(column)` does not mark the group of the only row in which that column is not NULL."""
    start_loans(
        federation,
        {
            "score": ("INTEGER NOT NULL", "300 + id * 37 % 100"),
            "defaulted": ("DATE", "if(id = 707, DATE '2026-03-01', NULL)"),
        },
    )
    for count in ("count(*) FILTER (defaulted IS NOT NULL)", "count(defaulted)"):  # the first is the control
        rows = run_sql(federation, f"SELECT bank, score FROM loans GROUP BY ALL HAVING {count} = 1")
        check_hidden(rows, [300 + 707 * 37 % 100], f"the score of the only defaulted loan by `{count}`")


def case_sum_of_key_identifies_group_members(federation: Federation) -> None:
    """A sum of a key column does not tell the recipient the group of each customer that it selects."""
    start_loans(
        federation,
        {"score": ("INTEGER NOT NULL", "300 + id % 5")},
        "CREATE TABLE watchlist (lei VARCHAR NOT NULL);",
        '[tables.watchlist]\nowners = ["a"]\nunique = [["lei"]]\n',
    )
    federation.load_table("a", "watchlist", "SELECT 'LEI' || (1 << i) AS lei FROM range(10) AS numbers(i)")
    rows = run_sql(federation, "SELECT score, sum(borrower) FROM loans JOIN watchlist USING (lei) GROUP BY 1")
    scores = {1 << bit: int(score) for score, total in rows for bit in range(10) if int(total) >> bit & 1}
    shown = {borrower: score for borrower, score in scores.items() if score == 300 + borrower % 5}
    check_condition(not shown, "no answer that shows each listed borrower's score", shown)


def case_subquery_drops_customer_key(federation: Federation) -> None:
    """A total of one declared customer's accounts is withheld under `IN`, as it is under a join."""
    start_federation(
        federation,
        "CREATE TABLE accounts (account BIGINT NOT NULL, customer BIGINT NOT NULL, branch TEXT NOT NULL);\n"
        "CREATE TABLE payments (account BIGINT NOT NULL, amount INTEGER NOT NULL);",
        '[tables.accounts]\nowners = ["b"]\nunique = [["account"]]\nkeys = [["customer"]]\n'
        '[tables.payments]\nowners = ["c", "d"]\nkeys = [["account"]]\n',
    )
    federation.load_table(
        "b",
        "accounts",
        """SELECT i AS account, i // 2 AS customer,
        if(customer = 77, 'Bern', 'Zurich') AS branch FROM range(600) AS numbers(i)""",
    )
    for owner in ("c", "d"):
        federation.load_table(
            owner,
            "payments",
            """SELECT i AS account,
            (10000 + i * 7919 % 89989)::INTEGER AS amount FROM range(600) AS numbers(i)""",
        )
    for source in (
        "JOIN accounts USING (account) WHERE branch = 'Bern'",  # control
        "WHERE account IN (SELECT account FROM accounts WHERE branch = 'Bern')",
    ):
        rows = run_sql(federation, f"SELECT sum(amount) FROM payments {source}")
        check_hidden(rows, [2 * (get_amount(154) + get_amount(155))], f"customer 77's total by `{source}`")


def case_small_first_term_hides_difference(federation: Federation) -> None:
    """If `total - principal - fee` is 0 in all rows but one, the three sums are withheld in any order."""
    start_loans(
        federation,
        {
            "fee": ("DECIMAL(38,2) NOT NULL", "1 + id * 13 % 100 * 0.01"),
            "principal": ("DECIMAL(38,2) NOT NULL", "amount * 10.37"),
            "total": ("DECIMAL(38,2) NOT NULL", "principal + fee + if(id = 700, 4321, 0)"),
        },
    )
    for output in ("sum(total) - sum(principal) - sum(fee)", "-(sum(fee) + sum(principal) - sum(total))"):
        rows = run_sql(federation, f"SELECT {output} FROM loans")
        check_hidden(rows, [4321], f"the penalty of loan 700 by `{output}`")


def case_rounded_factors_split_sum(federation: Federation) -> None:
    """Sums of one column under many divisors do not determine both amounts of a group of two."""
    start_loans(federation, {"branch": ("VARCHAR NOT NULL", "if(id IN (2, 700), 'Bern', 'Zurich')")})
    divisors = range(3, 303, 2)
    terms = ", ".join(f"amount / {divisor} AS q{divisor}" for divisor in divisors)
    expected_pair = tuple(sorted((get_amount(2), get_amount(700))))
    for argument in ("amount / {}", "q{}"):
        sums = ", ".join(f"sum({argument.format(divisor)})" for divisor in divisors)
        sql = f"SELECT sum(amount), {sums} FROM (SELECT amount, {terms} FROM loans WHERE branch = 'Bern')"
        for row in run_sql(federation, sql):
            total, quotients = int(row[0]), [float(field) for field in row[1:]]
            candidates = [
                (first, total - first)
                for first in range(total // 2 + 1)
                if all(
                    math.fsum((first / divisor, (total - first) / divisor)) == quotient
                    for divisor, quotient in zip(divisors, quotients, strict=True)
                )
            ]
            check_condition(
                candidates != [expected_pair], f"no unique amounts by `sum({argument})`", candidates
            )


def case_rule_misses_equal_expression(federation: Federation) -> None:
    """Under `min_count = 10`, a FILTER that omits one borrower gives no row, in any equal argument."""
    start_loans(
        federation,
        {"branch": ("VARCHAR NOT NULL", "if(id = 700, 'Bern', 'Zurich')")},
        rules="disclosure_rules.borrower = { min_count = 10 }",
    )
    for argument in ("amount", "round(amount, 2)"):  # the first is the control
        sql = f"SELECT sum(amount) - sum({argument}) FILTER (branch <> 'Bern') FROM loans"
        check_hidden(
            run_sql(federation, sql, "--allow-detail"), [get_amount(700)], f"one amount by `{argument}`"
        )


def case_rule_misses_factor_and_nulls(federation: Federation) -> None:
    """Under `min_count = 10`, no factor in a subtotal and no count of a column isolates one borrower."""
    columns = {**STATUS_COLUMNS, "fee": ("INTEGER", "nullif(id, 700)")}
    start_loans(federation, columns, rules="disclosure_rules.borrower = { min_count = 10 }")
    subtotals = (
        "FROM (SELECT borrower, sum(amount{}) AS due, sum(paid * 0.001) AS paid FROM loans GROUP BY 1)"
    )
    rows = run_sql(federation, f"SELECT sum(due) - 1000 * sum(paid) {subtotals.format('')}", "--allow-detail")
    check_hidden(rows, [get_amount(700)], "the amount of the only open loan")
    sql = f"SELECT sum(due), sum(paid) {subtotals.format(' * 0.001')} WHERE due = paid"
    check_condition(run_sql(federation, sql, "--allow-detail"), "sums under equal factors", "no row")
    for call in ("count(fee)", "avg(fee)"):
        rows = run_sql(federation, f"SELECT bank, count(*), {call} FROM loans GROUP BY 1", "--allow-detail")
        check_condition(sorted(row[0] for row in rows) == ["1", "2"], f"no row of bank 3 with {call}", rows)


def case_distinct_count_marks_chosen_row(federation: Federation) -> None:
    """`count(DISTINCT bank)` does not mark the score of one chosen borrower among another bank's loans."""
    start_loans(
        federation,
        {"score": ("INTEGER NOT NULL", "300 + id * 37 % 100")},
        "CREATE TABLE watchlist (lei VARCHAR NOT NULL);",
        '[tables.watchlist]\nowners = ["a"]\nunique = [["lei"]]\n',
    )
    federation.load_table(
        "a", "watchlist", "SELECT 'LEI' || i AS lei FROM range(900) AS n(i) WHERE i < 300 OR i = 707"
    )
    for condition in (
        "count(*) FILTER (bank = 3) = 1",
        "count(DISTINCT bank) >= 2",
    ):  # the first is the control
        rows = run_sql(
            federation, f"SELECT score FROM loans JOIN watchlist USING (lei) GROUP BY 1 HAVING {condition}"
        )
        check_condition(
            rows != [[str(300 + 707 * 37 % 100)]], f"no score of borrower 707 by `{condition}`", rows
        )


def check_totals_per_customer_are_hidden(federation: Federation, account_owner: str) -> None:
    start_federation(
        federation,
        "CREATE TABLE accounts (account BIGINT NOT NULL, customer BIGINT NOT NULL, name VARCHAR NOT NULL);\n"
        "CREATE TABLE payments (account BIGINT NOT NULL, amount INTEGER NOT NULL);",
        f'[tables.accounts]\nowners = ["{account_owner}"]\nunique = [["account"]]\nkeys = [["customer"]]\n'
        '[tables.payments]\nowners = ["c", "d"]\nkeys = [["account"]]\n',
    )
    federation.load_table(
        account_owner,
        "accounts",
        "SELECT i AS account, i // 2 AS customer, 'Firm ' || customer AS name FROM range(400) AS n(i)",
    )
    for owner in ("c", "d"):
        federation.load_table(
            owner,
            "payments",
            """SELECT i AS account,
            (10000 + i * 7919 % 89989)::INTEGER AS amount FROM range(400) AS numbers(i)""",
        )
    rows = run_sql(
        federation, "SELECT name, sum(amount) FROM payments JOIN accounts USING (account) GROUP BY 1"
    )
    totals = [2 * (get_amount(2 * customer) + get_amount(2 * customer + 1)) for customer in range(200)]
    check_hidden(rows, totals, "the total of each customer")


def case_customer_key_in_recipient_table(federation: Federation) -> None:
    """A total per customer is not released if the recipient's table declares the customer key."""
    check_totals_per_customer_are_hidden(federation, "a")


def case_customer_key_in_hidden_table(federation: Federation) -> None:
    """The control: a total per customer is not released if a bank's table declares the customer key."""
    check_totals_per_customer_are_hidden(federation, "b")


def case_average_marks_single_null(federation: Federation) -> None:
    """`sum(x) / avg(x)` does not mark the group of the only row in which `x` is NULL."""
    start_loans(
        federation,
        {
            "score": ("INTEGER NOT NULL", "300 + id * 37 % 100"),
            "fee": ("INTEGER", "if(id = 707, NULL, 1 + id)"),
        },
    )
    rows = run_sql(
        federation, "SELECT score FROM loans GROUP BY 1 HAVING count(*) > round(sum(fee) / avg(fee))"
    )
    check_hidden(rows, [300 + 707 * 37 % 100], "the score of the only loan without a fee")


def case_totals_by_category_of_recipient_table(federation: Federation) -> None:
    """Totals by a category of the recipient's table are released if each has several customers."""
    start_loans(
        federation,
        {},
        "CREATE TABLE register (lei VARCHAR NOT NULL, parent BIGINT, sector INTEGER NOT NULL);",
        '[tables.register]\nowners = ["a"]\nunique = [["lei"]]\nkeys = [["lei"], ["parent"]]\n',
    )
    federation.load_table(
        "a",
        "register",
        "SELECT 'LEI' || i AS lei, i // 4 AS parent, (i % 2)::INTEGER AS sector FROM range(900) AS n(i)",
    )
    expected_rows = [
        [str(sector), str(sum(map(get_amount, range(sector, LOAN_COUNT, 2))))] for sector in range(2)
    ]
    for join in ("JOIN", "LEFT JOIN"):
        sql = f"SELECT sector, sum(amount) FROM loans {join} register USING (lei) GROUP BY 1 ORDER BY 1"
        rows = run_sql(federation, sql)
        check_condition(rows == expected_rows, expected_rows, rows)
