"""Values that compare equal but differ, such as 1 month and 30 days, do not replace each other."""

from support import Federation, Rows, check_rows, check_success

OWNERS = ("b", "c")
BANKS = 'owners = ["b", "c"]\nowner_column = { name = "bank", values = { b = 1, c = 2 } }\n'


def load_csv_at_banks(federation: Federation, table: str, header: str, rows: list[str]) -> None:
    """Adds `rows` at each bank, after its `bank` value. DuckDB's Parquet writer would merge equal values."""
    for bank, owner in enumerate(OWNERS, 1):
        text = f"bank,{header}\n" + "".join(f"{bank},{row}\n" for row in rows)
        file_name = federation.write_file(f"{table}_{owner}.csv", text)
        check_success(federation.add_snapshot(owner, table, file_name), f"`snapshot add {table}`")


def start_loans_and_payments(federation: Federation) -> None:
    """Each bank has one customer with a loan of 1 month, a loan of 30 days, and two payments."""
    federation.start_nodes(
        "CREATE TABLE loans (bank INTEGER, customer INTEGER, term INTEGER, tenor INTERVAL, rate FLOAT);"
        "CREATE TABLE payments (bank INTEGER, customer INTEGER, day DATE, amount INTEGER, rate FLOAT);",
        f"[tables.loans]\n{BANKS}[tables.payments]\n{BANKS}",
    )
    loans = ["7,1,1 month,0.0", "7,30,30 days,-0.0"]
    load_csv_at_banks(federation, "loans", "customer,term,tenor,rate", loans)
    payments = ["7,2023-02-01,10,-0.0", "7,2023-02-02,20,-0.0"]
    load_csv_at_banks(federation, "payments", "customer,day,amount,rate", payments)


def check_joined_rows(federation: Federation, select: str, clauses: str, expected_rows: Rows) -> None:
    sql = f"SELECT {select} FROM loans l JOIN payments p USING (bank, customer) {clauses}"
    check_rows(federation.run_approved_sql(sql, OWNERS), expected_rows)


def case_intervals_in_local_join(federation: Federation) -> None:
    """Each loan adds its own interval to a date of the other table, also if a CASE yields it."""
    start_loans_and_payments(federation)
    expected_rows = [["2023-03-01", "20"], ["2023-03-02", "40"], ["2023-03-03", "20"], ["2023-03-04", "40"]]
    for tenor in ("l.tenor", "CASE l.term WHEN 1 THEN INTERVAL 1 MONTH ELSE INTERVAL 30 DAY END"):
        select = f"(p.day + {tenor})::DATE AS due, sum(p.amount)"
        check_joined_rows(federation, select, "GROUP BY due ORDER BY due", expected_rows)


def case_intervals_in_constant_list(federation: Federation) -> None:
    """Both rows of a VALUES list apply to the pairs of a join across owners."""
    start_loans_and_payments(federation)
    sql = """SELECT count(*) FROM loans l, (VALUES (INTERVAL 1 MONTH), (INTERVAL 30 DAY)) v(delay), payments p
             WHERE p.customer = l.customer AND p.day + delay > DATE '2023-03-01' + l.term"""
    check_rows(federation.run_approved_sql(sql, OWNERS), [["8"]])


def case_float_zeros_in_local_join(federation: Federation) -> None:
    """A FLOAT divisor of -0.0 gives a negative quotient, also beside a divisor of 0.0."""
    start_loans_and_payments(federation)
    check_joined_rows(federation, "count(*)", "WHERE p.amount / l.rate > 0", [["4"]])


def case_filter_on_float_join_key(federation: Federation) -> None:
    """A key of -0.0 joins a key of 0.0, also under a filter that tells the two apart."""
    start_loans_and_payments(federation)
    check_joined_rows(federation, "count(*)", "WHERE l.rate = p.rate AND 1 / l.rate > 0", [["4"]])


def start_trades(federation: Federation) -> None:
    """Each bank has 1,500 trades with a profit of 0.0 on side 0, and as many with -0.0 on side 1."""
    federation.start_nodes(
        "CREATE TABLE trades (bank INTEGER NOT NULL, profit DOUBLE NOT NULL, side INTEGER NOT NULL);"
        "CREATE TABLE sides (side INTEGER NOT NULL, fee INTEGER NOT NULL);",
        f'[tables.trades]\n{BANKS}[tables.sides]\nowners = ["b"]\nunique = [["side"]]\n',
    )
    load_csv_at_banks(federation, "trades", "profit,side", ["0.0,0", "-0.0,1"] * 1500)
    federation.load_table("b", "sides", "SELECT i::INTEGER AS side, 5 + i::INTEGER AS fee FROM range(2) t(i)")


def case_equality_with_sign_of_zero(federation: Federation) -> None:
    """The group of 0.0 and -0.0 keeps all its rows under a filter or a join that tells the two apart."""
    start_trades(federation)
    for value, clauses, extremes in (
        ("side", "WHERE side = signbit(profit)::INTEGER", ["0", "1"]),
        ("side", "WHERE side = signbit(profit::FLOAT)::INTEGER", ["0", "1"]),
        ("signbit(profit::FLOAT)::INTEGER", "", ["0", "1"]),
        ("fee", "JOIN sides s ON s.side = signbit(profit)::INTEGER", ["5", "6"]),
        ("coalesce(fee, 0)", "LEFT JOIN sides s ON s.side = (1 / profit < 0)::INTEGER + 1", ["0", "6"]),
        ("coalesce(fee, 0)", "LEFT JOIN sides s ON s.side = 1 AND signbit(profit)", ["0", "6"]),
    ):
        sql = f"SELECT count(*), min({value}), max({value}) FROM trades {clauses} GROUP BY profit"
        check_rows(federation.run_approved_sql(sql, OWNERS), [["6000", *extremes]])


def case_extremes_of_sign_of_zero(federation: Federation) -> None:
    """An aggregate of a function of its group key sees both zeros."""
    start_trades(federation)
    for calls, extremes in (
        ("min(signbit(profit)::INTEGER), max(signbit(profit)::INTEGER)", ["0", "1"]),
        ("bool_and(signbit(profit)), bool_or(signbit(profit))", ["false", "true"]),
        ("min(1 / profit), max(1 / profit)", ["-inf", "inf"]),
        ("min(profit::VARCHAR), max(profit::VARCHAR)", ["-0.0", "0.0"]),
    ):
        sql = f"SELECT count(*), {calls} FROM trades GROUP BY profit"
        check_rows(federation.run_approved_sql(sql, OWNERS), [["6000", *extremes]])


def case_ordered_sign_of_zero(federation: Federation) -> None:
    """The order of a subquery decides which of the zeros in a group is first."""
    start_trades(federation)
    for direction, is_negative in (("ASC", "false"), ("DESC", "true")):
        sql = f"SELECT first(signbit(profit)) FROM (FROM trades ORDER BY side {direction}) GROUP BY profit"
        check_rows(federation.run_approved_sql(sql, OWNERS), [[is_negative]])


def case_tie_breaker_between_zeros(federation: Federation) -> None:
    """A window's last sort key decides between 0.0 and -0.0, although nothing else reads it."""
    federation.start_nodes(
        "CREATE TABLE trades (bank INTEGER NOT NULL, id INTEGER NOT NULL, profit DOUBLE NOT NULL);",
        f'[tables.trades]\n{BANKS}unique = [["id"]]\n',
    )
    load_csv_at_banks(federation, "trades", "id,profit", ["1,0.0", "2,-0.0", "3,-0.0", "4,0.0", "5,-0.0"])
    for direction, positions in (("ASC", "35"), ("DESC", "31")):
        sql = f"""SELECT sum(n) FILTER (n / profit < 0) FROM (
                    SELECT profit, row_number() OVER (ORDER BY profit, bank, id {direction}) AS n
                    FROM trades)"""
        check_rows(federation.run_approved_sql(sql, OWNERS), [[positions]])


def case_repeated_limit_between_zeros(federation: Federation) -> None:
    """Two readers of a LIMIT whose rows tie on 0.0 and -0.0 see the same rows."""
    start_trades(federation)
    terms = ", ".join(
        f"(SELECT count(*) FROM r WHERE {condition})"
        for condition in ("signbit(profit)", "NOT signbit(profit)", "1 / profit < 0", "1 / profit > 0")
    )
    sql = f"""WITH r AS (SELECT profit FROM trades ORDER BY profit LIMIT 1001)
              SELECT a + b, c + d, a - c FROM (SELECT {terms}) t(a, b, c, d)"""
    check_rows(federation.run_approved_sql(sql, OWNERS), [["1001", "1001", "0"]])


def case_repeated_window_between_zeros(federation: Federation) -> None:
    """Two readers of a window whose rows tie on 0.0 and -0.0 see the same positions."""
    start_trades(federation)
    sql = """WITH r AS (SELECT profit, row_number() OVER (ORDER BY profit) AS n FROM trades)
             SELECT (SELECT sum(n) FROM r WHERE signbit(profit))
                  + (SELECT sum(n) FROM r WHERE NOT signbit(profit))"""
    check_rows(federation.run_approved_sql(sql, OWNERS), [[str(6000 * 6001 // 2)]])
