"""A weight that is constant in a group hides no contributor's difference from a rule."""

from loan_federation import OWNERS, run_sql, start_federation
from support import Federation, check_condition

RISK_WEIGHT = "CASE product WHEN 'mortgage' THEN 0.35 WHEN 'auto' THEN 0.75 ELSE 1.2 END"


def start_loans(federation: Federation, rule: str, write_off: int) -> None:
    """`amount` equals `paid + due` and `settled`, except for `write_off` in customer 7's auto loan."""
    start_federation(
        federation,
        "CREATE TABLE loans (bank INTEGER NOT NULL, customer BIGINT NOT NULL, product VARCHAR NOT NULL, "
        "amount INTEGER NOT NULL, paid INTEGER NOT NULL, due INTEGER NOT NULL, settled INTEGER NOT NULL, "
        "drawn INTEGER NOT NULL);",
        f'[tables.loans]\n{OWNERS}keys = [["customer"]]\n{rule}\n',
    )
    for bank, owner in enumerate("bcd", start=1):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT {bank} AS bank, i + {400 * (bank - 1)} AS customer,
            ['mortgage', 'auto', 'card'][1 + i % 3] AS product,
            (10000 + customer * 37 % 9973)::INTEGER AS amount,
            (1 + customer * 53 % 4999)::INTEGER AS paid,
            (amount - if(customer = 7, {write_off}, 0))::INTEGER AS settled, (settled - paid)::INTEGER AS due,
            (amount - if(bank < 3 AND i % 10 = 1, {write_off}, 0))::INTEGER AS drawn FROM range(400) n(i)""",
        )


def check_products(federation: Federation, calls: str, expected_products: list[str]) -> None:
    sql = f"SELECT product, {calls} FROM loans GROUP BY 1 ORDER BY 1"
    rows = run_sql(federation, sql, "--allow-detail")
    check_condition([row[0] for row in rows] == expected_products, f"{expected_products} from `{sql}`", rows)


def case_weighted_total_beside_its_two_parts(federation: Federation) -> None:
    """For auto, the first total divided by 0.75, minus the others, is customer 7's 777."""
    start_loans(federation, "disclosure_rules.customer = { min_count = 5 }", 777)
    check_products(federation, "sum(amount), sum(paid), sum(due)", ["card", "mortgage"])
    check_products(federation, f"sum(amount * {RISK_WEIGHT}), sum(paid), sum(due)", ["card", "mortgage"])


def case_two_of_three_banks_differ(federation: Federation) -> None:
    """The first total divided by the weight, minus the second, is the undrawn amount of banks 1 and 2."""
    start_loans(federation, "disclosure_rules.bank = { min_count = 3 }", 777)
    check_products(federation, "sum(amount), sum(drawn)", [])
    check_products(federation, f"sum(amount * {RISK_WEIGHT}), sum(drawn)", [])


def case_control_without_difference(federation: Federation) -> None:
    start_loans(federation, "disclosure_rules.customer = { min_count = 5 }", 0)
    calls = f"sum(amount * {RISK_WEIGHT}), sum(paid), sum(due)"
    check_products(federation, calls, ["auto", "card", "mortgage"])
