"""An undeclared CSV file is refused, or exactly its data rows are stored."""

from declared_formats import check_added_rows
from support import Federation, check_condition

HEADER = "name,amount\n"
AMOUNTS = [500017 - index * 31100 + index * index for index in range(12)]  # in cents


def format_row(name: str, cents: int) -> str:
    return f"{name},{cents / 100:.2f}\n"


def format_rows(amounts: list[int]) -> str:
    return "".join(format_row(f"Town {index}", cents) for index, cents in enumerate(amounts))


ROWS = format_rows(AMOUNTS)


def check_row_count_or_refusal(federation: Federation, content: str, expected_row_count: int) -> None:
    schema = "CREATE TABLE t (name VARCHAR, amount DECIMAL(14,2));"
    federation.start_nodes(schema, '[tables.t]\nowners = ["b"]\n')
    control_file = federation.write_file("control.csv", HEADER + ROWS)
    check_added_rows(federation.add_snapshot("b", "t", control_file), 12, "of an ordinary file")
    result = federation.add_snapshot("b", "t", federation.write_file("t.csv", content))
    is_correct = result.exit_code == 1 or f": {expected_row_count} rows" in result.stdout
    check_condition(is_correct, f"{expected_row_count} rows or a refusal", result)


def case_subtotal_of_signed_amounts(federation: Federation) -> None:
    """The subtotal has no known label, and its summands cancel."""
    amounts = [-cents if index % 3 == 1 else cents for index, cents in enumerate(AMOUNTS)]
    subtotal = format_row("North", sum(amounts))
    check_row_count_or_refusal(federation, HEADER + format_rows(amounts) + subtotal + ROWS, 24)


def case_subtotal_of_few_small_numbers(federation: Federation) -> None:
    """The subtotal has no known label, and three summands of one digit."""
    check_row_count_or_refusal(federation, HEADER + "Alton,3\nBath,4\nYork,2\nNorth,9\n" + ROWS, 15)


def case_rounded_subtotal_above_group(federation: Federation) -> None:
    """The subtotal has no known label, and differs from the sum of the rows below it by two cents."""
    subtotal = format_row("North", sum(AMOUNTS) + 2)
    check_row_count_or_refusal(federation, HEADER + subtotal + ROWS + format_rows(AMOUNTS[3:]), 21)


def case_mean_between_groups(federation: Federation) -> None:
    """The row `North Average` is above the last 8 rows."""
    mean = format_row("North Average", sum(AMOUNTS) // len(AMOUNTS))
    check_row_count_or_refusal(federation, HEADER + ROWS + mean + ROWS, 24)


def case_total_in_ignored_column(federation: Federation) -> None:
    """Only the column `balance`, which the table lacks, has a sum."""
    rows = "".join(f"Town {index},1.{index * 7 % 10}5,{cents}\n" for index, cents in enumerate(AMOUNTS))
    check_row_count_or_refusal(federation, f"name,amount,balance\nBank,1.41,{sum(AMOUNTS)}\n{rows}", 12)


def case_short_earlier_export(federation: Federation) -> None:
    """An export of two columns with other names and three rows precedes the header."""
    earlier_export = "Kunde;Betrag\nAlder;1.5\nBirch;2.5\nCedar;7.5\n"
    check_row_count_or_refusal(federation, earlier_export + HEADER + ROWS, 15)


def case_two_quote_pairs_around_few_rows(federation: Federation) -> None:
    """Each pair of stray quotes opens in a value with a comma, and encloses two further rows."""
    quoted_rows = f'"Alder, Inc,1.50\n{format_rows(AMOUNTS[:2])}Birch",2.50\n'
    check_row_count_or_refusal(federation, HEADER + 2 * quoted_rows + ROWS, 20)


def case_subtotal_in_ignored_column(federation: Federation) -> None:
    """Only the column `balance`, which the table lacks, has the sum of the first group."""
    rows = "".join(f"Town {index},1.{index * 7 % 10}5,{cents}\n" for index, cents in enumerate(AMOUNTS))
    content = f"name,amount,balance\n{rows}North,1.41,{sum(AMOUNTS)}\n{rows}Elm,1.15,77\n"
    check_row_count_or_refusal(federation, content, 25)


def case_stray_quotes_beside_proper_quotes(federation: Federation) -> None:
    """A pair of stray quotes merges two rows, and another value of the column has a doubled quote."""
    content = HEADER + '"Alder,1.50\nBirch",2.50\n"5"" pipe",3.10\n' + ROWS
    check_row_count_or_refusal(federation, content, 15)


def case_subtotal_above_large_group(federation: Federation) -> None:
    """The group of the first row ends beyond the first 2 MB."""
    rows = ROWS * 20_001
    content = HEADER + format_row("North", 20_001 * sum(AMOUNTS)) + rows + ROWS * 7_000
    check_row_count_or_refusal(federation, content, 324_012)
