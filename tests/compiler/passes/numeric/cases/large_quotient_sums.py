"""Sums and moments of quotients across a join round each quotient, also above 16,384 padded rows."""

from support import ALLOW_ROWS, Federation, check_rows

SCHEMA = """
CREATE TABLE loans (borrower_id INTEGER, amount DECIMAL(14, 2));
CREATE TABLE borrowers (borrower_id INTEGER NOT NULL, sector VARCHAR, income DECIMAL(14, 2));
"""
TABLES = f"""
[tables.loans]
owners = ["b", "c"]
keys = [["borrower_id"], ["borrower_id", "amount"]]
ranges.amount = [{{}}, 1000000]
{ALLOW_ROWS}
[tables.borrowers]
owners = ["a"]
unique = [["borrower_id"]]
ranges.income = [0, 1000000]
{ALLOW_ROWS}
"""
JOIN = "FROM loans JOIN borrowers USING (borrower_id)"
OWNERS = ["a", "b", "c"]


def load_loans(federation: Federation, second_sign: int) -> None:
    """Each amount / income is 0.1 at the owner b, and `second_sign` * 0.1 at c, in 12,000 rows each."""
    federation.start_nodes(SCHEMA, TABLES.format(min(0, second_sign * 1000000)))
    federation.load_table(
        "a",
        "borrowers",
        """SELECT i::INTEGER AS borrower_id, 'fixed' AS sector, (1000 + 70 * i)::DECIMAL(14, 2) AS income
           FROM range(200) t(i)""",
    )
    for owner, sign, first_id in (("b", 1, 0), ("c", second_sign, 100)):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT borrower_id::INTEGER AS borrower_id,
                       ({sign} * (100 + 7 * borrower_id))::DECIMAL(14, 2) AS amount
                FROM (SELECT {first_id} + i % 100 AS borrower_id FROM range(12000) t(i))""",
        )


def case_deviation_compared_with_zero(federation: Federation) -> None:
    """The standard deviation of equal quotients is not above 0."""
    load_loans(federation, second_sign=1)
    sql = f"SELECT sector, stddev(amount / income) > 0, var_samp(amount / income) = 0 {JOIN} GROUP BY sector"
    check_rows(federation.run_approved_sql(sql, OWNERS), [["fixed", "false", "true"]])


def case_offsetting_quotients(federation: Federation) -> None:
    """Quotients that cancel have the sum 0 as an output, and under a square root."""
    load_loans(federation, second_sign=-1)
    for output in ("sum(amount / income)", "sqrt(sum(amount / income))"):
        check_rows(federation.run_approved_sql(f"SELECT {output} {JOIN}", OWNERS), [["0.0"]])


def case_references_to_one_sum_agree(federation: Federation) -> None:
    """Both references to a common table expression see the same sum."""
    load_loans(federation, second_sign=-1)
    sql = f"""WITH totals AS (SELECT sector, sum(amount / income) AS total {JOIN} GROUP BY sector)
              SELECT total, (SELECT max(total) FROM totals) AS largest_total FROM totals ORDER BY total"""
    check_rows(federation.run_approved_sql(sql, OWNERS), [["0.0", "0.0"]])
