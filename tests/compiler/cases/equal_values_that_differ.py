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
