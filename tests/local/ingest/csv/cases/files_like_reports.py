"""Ordinary CSV files that resemble totals, earlier exports or stray quotes are stored."""

import random

from declared_formats import check_added_rows
from support import Federation

TABLES = '[tables.t]\nowners = ["b"]\n'
SCHEMA = "CREATE TABLE t (name VARCHAR, amount DECIMAL(14,2));"
HEADER = "name,amount\n"
AMOUNTS = [500017 - index * 31100 + index * index for index in range(12)]  # in cents


def format_rows(amounts: list[int]) -> str:
    return "".join(f"K{index},{cents / 100:.2f}\n" for index, cents in enumerate(amounts))


def check_files_stored(
    federation: Federation, contents: dict[str, str], controls: dict[str, str], row_count: int
) -> None:
    federation.start_nodes(SCHEMA, TABLES)
    for prefix, files in [("control_", controls), ("", contents)]:
        for name, content in files.items():
            result = federation.add_snapshot("b", "t", federation.write_file(f"{prefix}{name}.csv", content))
            check_added_rows(result, row_count, f"of {prefix}{name}.csv")


def case_journal_with_paired_amounts(federation: Federation) -> None:
    """A journal with each amount in a debit row and a credit row is stored. The control is shuffled."""
    contents, controls = {}, {}
    for seed in (100, 102):
        generator = random.Random(seed)
        amounts = [int(generator.lognormvariate(8.3, 1.1)) + 1 for _ in range(50000)]
        postings = [cents for cents in amounts for _ in range(2)]
        contents[f"journal{seed}"] = HEADER + format_rows(postings)
        generator.shuffle(postings)
        controls[f"journal{seed}"] = HEADER + format_rows(postings)
    check_files_stored(federation, contents, controls, 100000)


def case_statement_title_with_units(federation: Federation) -> None:
    """A title of five keys whose values start with a number is skipped."""
    title = (
        "Account,1234 5678 90\nPeriod,01.01.2026 - 31.01.2026\nCreated,01.02.2026 08:15\n"
        "Opening balance,1200.50 EUR\nClosing balance,1800.10 EUR\n\n"
    )
    body = HEADER + format_rows(AMOUNTS)
    check_files_stored(
        federation, {"statement": title + body}, {"statement": title.replace(",1234", ",DE1234") + body}, 12
    )


def case_quoted_item_lists(federation: Federation) -> None:
    """Valid CSV is stored if some quoted values list five items with quantities and have doubled quotes."""

    def format_file(item_count: int) -> str:
        items = "".join(f"Part {index}, {index + 1}\n" for index in range(item_count))
        return HEADER + 3 * f'"Basket\n{items}He said ""ok""",12.37\n' + format_rows(AMOUNTS)

    check_files_stored(federation, {"lists": format_file(5)}, {"lists": format_file(3)}, 15)


def case_name_with_all_beside_small_sum(federation: Federation) -> None:
    """`All Risks` is a product, and its number is the sum of the two above by chance."""
    content = HEADER + "Fire,3\nTheft,4\nAll Risks,7\n" + format_rows(AMOUNTS)
    check_files_stored(federation, {"risks": content}, {"risks": content.replace("All", "War")}, 15)


def case_last_price_equal_to_mean(federation: Federation) -> None:
    """The last price also occurs in the first row, and is the mean of the others by chance."""
    prices = [2999, 998, 5000, 1997, 4001, 499, 5499, 2499, 3499]
    contents, controls = ({"prices": HEADER + format_rows([*prices, last])} for last in (2999, 1997))
    check_files_stored(federation, contents, controls, 10)
