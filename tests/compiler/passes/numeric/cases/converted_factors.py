"""The casts and CASEs in the factors of a DOUBLE sum apply to each row."""

from support import ALLOW_ROWS, Federation, check_rows

SCHEMA = """
CREATE TABLE accounts (customer BIGINT NOT NULL, debt DECIMAL(15, 2) NOT NULL, is_active BOOLEAN NOT NULL);
CREATE TABLE register (customer BIGINT NOT NULL, district INTEGER NOT NULL, weight DOUBLE NOT NULL);
"""
TABLES = (
    f'[tables.accounts]\nowners = ["b", "c"]\nunique = [["customer"]]\n{ALLOW_ROWS}'
    '[tables.register]\nowners = ["a"]\nunique = [["customer"]]\n'
    f"magnitudes.weight = [0.01, 100]\n{ALLOW_ROWS}"
)


def load_accounts(federation: Federation) -> None:
    """Each of two districts has 75 customers of weight 0.5, with the debt 1.25 at both b and c."""
    federation.start_nodes(SCHEMA, TABLES)
    register = (
        "SELECT i AS customer, (i % 2)::INTEGER AS district, 0.5::DOUBLE AS weight FROM range(150) t(i)"
    )
    federation.load_table("a", "register", register)
    for owner in "bc":
        accounts = "SELECT i AS customer, 1.25 AS debt, i < 73 AS is_active FROM range(150) t(i)"
        federation.load_table(owner, "accounts", accounts)


def case_cast_factor_of_weighted_sum(federation: Federation) -> None:
    """A cast that changes the scale of a factor also applies below a lookup."""
    load_accounts(federation)
    for factor, total in (
        ("debt", "93.75"),
        ("debt::DECIMAL(20, 4)", "93.75"),
        ("debt::BIGINT", "75.0"),
        ("TRY_CAST(debt AS DECIMAL(4, 1))", "97.5"),
    ):
        sql = f"""SELECT district, sum({factor} * weight) FROM accounts JOIN register USING (customer)
                  GROUP BY district ORDER BY district"""
        check_rows(federation.run_approved_sql(sql, ["a", "b", "c"]), [["0", total], ["1", total]])


def case_decimal_case_in_double_sum(federation: Federation) -> None:
    """A constant that is no power of two scales a CASE of type DECIMAL, with or without an ELSE."""
    load_accounts(federation)
    sql = """SELECT sum(CASE WHEN is_active THEN debt ELSE 0 END / 365 * 30),
                    avg(CASE WHEN is_active THEN debt END * 3::DOUBLE) FROM accounts"""
    check_rows(federation.run_approved_sql(sql, ["b", "c"]), [["15.0", "3.75"]])
