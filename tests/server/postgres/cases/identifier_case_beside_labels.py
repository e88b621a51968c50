"""The letter case of an identifier does not separate the columns of two business dates."""

from changing_answer_tables import DATES, run_report, start_loans
from clients import check_sql, open_connection
from support import Federation

PIVOT_SQL = """SELECT * FROM (SELECT 1 AS {0}, 'EUR' AS currency, amount FROM loans)
               PIVOT (sum(amount) AS {1} FOR currency IN ('EUR')) {2}"""


def check_columns(federation: Federation, texts: list[str], select_list: str, row: tuple[int, ...]) -> None:
    start_loans(federation)
    for business_date, sql in zip(DATES, texts, strict=False):
        run_report(federation, sql, business_date)
    with open_connection(federation) as connection:
        check_sql(connection, f"SELECT {select_list} FROM answers.report", None, [row, row])


def case_alias_of_pivot_aggregate(federation: Federation) -> None:
    """EUR_Total and EUR_total have the same label."""
    texts = [PIVOT_SQL.format("region", alias, "") for alias in ("Total", "total")]
    check_columns(federation, texts, "eur_total", (450,))


def case_subquery_after_pivot(federation: Federation) -> None:
    """An identifier in an IN subquery that follows the PIVOT is no label."""
    condition = "WHERE region IN (SELECT id AS region FROM loans)"
    texts = [PIVOT_SQL.format(name, "total", condition) for name in ("Region", "region")]
    check_columns(federation, texts, "region", (1,))


def case_alias_with_apostrophe(federation: Federation) -> None:
    """The apostrophe of a quoted alias starts no string."""
    texts = [f"""SELECT sum(amount) AS "Bank's {word} (EUR)" FROM loans""" for word in ("Total", "total")]
    check_columns(federation, texts, "#2", (450,))


def case_group_column_of_pivot(federation: Federation) -> None:
    """Control: only the name of the grouping column changes."""
    texts = [PIVOT_SQL.format(name, "total", "") for name in ("Region", "region")]
    check_columns(federation, texts, "region, eur_total", (1, 450))


def case_label_in_name_of_expression(federation: Federation) -> None:
    """sum(Aa) and sum(AA) are the totals of different labels."""
    sql = """SELECT sum("{0}") FROM (SELECT if(id < 5, 'Aa', 'AA') AS grade, amount FROM loans)
             PIVOT (sum(amount) FOR grade IN ('{0}'))"""
    start_loans(federation)
    for business_date, label in zip(DATES, ("Aa", "AA"), strict=False):
        run_report(federation, sql.format(label), business_date)
    with open_connection(federation) as connection:
        check_sql(connection, "SELECT #2 FROM answers.report", None, [(None,), (350,)])


def case_identifier_case_with_equal_labels(federation: Federation) -> None:
    """sum(eur) continues sum(EUR), since both read the label 'EUR'."""
    sql = """SELECT sum({}) FROM (SELECT if(id < 5, 'EUR', 'USD') AS currency, amount FROM loans)
             PIVOT (sum(amount) FOR currency IN ('EUR', 'USD'))"""
    start_loans(federation)
    for business_date, identifier in zip(DATES, ("EUR", "eur"), strict=False):
        run_report(federation, sql.format(identifier), business_date)
    with open_connection(federation) as connection:
        check_sql(connection, "SELECT #2 FROM answers.report", None, [(100,), (100,)])


def case_unquoted_labels(federation: Federation) -> None:
    """DuckDB reads IN (Aa) as the value 'Aa', whose total of 100 does not belong in column AA."""
    sql = """SELECT * FROM (SELECT if(id < 5, 'Aa', 'AA') AS grade, amount FROM loans)
             PIVOT (sum(amount) FOR grade IN ({}))"""
    start_loans(federation)
    for business_date, label in zip(DATES, ("Aa", "AA"), strict=False):
        run_report(federation, sql.format(label), business_date)
    with open_connection(federation) as connection:
        check_sql(connection, 'SELECT "AA" FROM answers.report', None, [(None,), (350,)])
