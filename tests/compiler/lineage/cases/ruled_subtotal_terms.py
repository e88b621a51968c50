"""A rule judges the terms of a subtotal as it judges those of the last aggregate's argument."""

from loan_federation import run_sql
from ruled_reports import SUBTOTALS, check_banks, start_ruled_loans
from support import Federation, check_condition


def check_single_arrears_are_hidden(federation: Federation, first: str, second: str) -> None:
    """Bank 3 has one borrower in arrears, so it has no row, with or without subtotals."""
    start_ruled_loans(federation)
    for sql, is_control in (
        (f"SELECT bank, {first}, {second} FROM loans GROUP BY 1", True),
        (SUBTOTALS.format(first, second) + "GROUP BY 1", False),
    ):
        rows = run_sql(federation, sql, "--allow-detail")
        banks = sorted(row[0] for row in rows)
        is_refused = not rows and not is_control
        check_condition(banks == ["1", "2"] or is_refused, f"no row of bank 3 from `{sql}`", rows)


def case_terms_with_factors(federation: Federation) -> None:
    """The first total minus 3 times the second is twice the arrears."""
    check_single_arrears_are_hidden(federation, "sum(amount * 5 - paid * 2)", "sum(amount)")


def case_factors_that_add_up(federation: Federation) -> None:
    """The second total minus 20 times the first is the arrears."""
    check_single_arrears_are_hidden(federation, "sum(paid * 0.02 + paid * 0.03)", "sum(amount)")


def case_factors_in_opposite_order(federation: Federation) -> None:
    """Bank 3 has the smaller factor of one subtotal, and the larger factor of the other."""
    check_single_arrears_are_hidden(
        federation,
        "sum(if(bank = 3, paid * 0.5, paid * 0.9))",
        "sum(if(bank = 3, amount * 0.8, amount * 0.2))",
    )


def case_terms_without_factors(federation: Federation) -> None:
    """Twice the second total minus the first is the arrears."""
    check_single_arrears_are_hidden(federation, "sum(amount + paid)", "sum(amount)")


def case_terms_below_several_operators(federation: Federation) -> None:
    """Terms count through nested subtotals, averages and a union. Harmless ones remove no row."""
    start_ruled_loans(federation)
    for subtotals in (
        "SELECT borrower, bank, sum(x * 3) x, sum(y) y FROM (SELECT borrower, bank, a, sum({}) x, "
        "sum(amount) y FROM loans GROUP BY ALL) GROUP BY ALL",
        "SELECT borrower, bank, avg({}) x, avg(amount) y FROM loans GROUP BY ALL HAVING count(*) > 0",
        "SELECT borrower, bank, {} x, amount y FROM loans UNION ALL SELECT -1, 1, 0, 0",
    ):
        for argument, expected_banks in (("amount * 5 - paid * 2", "12"), ("amount * 5 - n0 * 2", "123")):
            sql = f"SELECT bank, sum(x), sum(y) FROM ({subtotals.format(argument)})"
            check_banks(federation, sql, expected_banks)


def case_operand_of_product(federation: Federation) -> None:
    """The first total minus twice the second is a multiple of the arrears."""
    check_single_arrears_are_hidden(federation, "sum(2 * amount * (1 + (amount - paid)))", "sum(amount)")
