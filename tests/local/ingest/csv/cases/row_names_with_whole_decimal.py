"""A rounding error in a DECIMAL without a scale does not make a row name a value."""

from support import ALLOW_ROWS, Federation, check_condition, is_refusal

PANDAS_OPTIONS = ("--quote", '"', "--escape", '"', "--null-text", "")


def check_refusal(federation: Federation, scale: int, amount: str) -> None:
    schema = f"CREATE TABLE loans (id INTEGER, amount DECIMAL(15,{scale}), fee DOUBLE, note VARCHAR);"
    federation.start_nodes(schema, '[tables.loans]\nowners = ["b"]\n' + ALLOW_ROWS)
    text = f"id,amount,fee,note\n0,17,1100.0,5.5,\n1,205,{amount},6.5,\n"
    result = federation.add_snapshot("b", "loans", federation.write_file("loans.csv", text), *PANDAS_OPTIONS)
    check_condition(is_refusal(result, "name or index"), "a refusal that mentions the index", result)


def case_rounding_error_without_scale(federation: Federation) -> None:
    """pandas writes 3000 * 1.1 as 3300.0000000000005."""
    check_refusal(federation, 0, "3300.0000000000005")


def case_rounding_error_with_scale(federation: Federation) -> None:
    """Control: the same file for a column with a scale."""
    check_refusal(federation, 2, "3300.0000000000005")
