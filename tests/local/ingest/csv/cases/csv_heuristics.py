"""A data row is not taken for a total, nor a trailing separator for a split value."""

from declared_formats import add_declared
from support import Federation, check_condition, check_rows, check_success, is_refusal

SCHEMA = "CREATE TABLE t (id INTEGER NOT NULL, position INTEGER, closed_day INTEGER);"
ROWS = "".join(f"{index},{(-1) ** index * 50},1\n" for index in range(100))


def check_last_row(federation: Federation, last_row: str) -> None:
    federation.start_nodes(SCHEMA, '[tables.t]\nowners = ["b"]\n')
    file_name = federation.write_file("t.csv", "id,position,closed_day\n" + ROWS + last_row)
    result = federation.add_snapshot("b", "t", file_name, "--total-row", "skip")
    if not is_refusal(result, "line 102 may be data"):
        check_success(result, "`snapshot add`")
        check_rows(federation.run_approved_sql("SELECT count(*), max(id) FROM t", ["b"]), [["101", "100"]])


def case_last_row_with_only_null(federation: Federation) -> None:
    """The row `100,7,` has its own ID and no exact sum, so it is stored or the file is refused."""
    check_last_row(federation, "100,7,\n")


def case_last_row_without_null(federation: Federation) -> None:
    """A complete last row is not skipped."""
    check_last_row(federation, "100,7,1\n")


LEDGER_COLUMNS = "name VARCHAR, direction INTEGER, amount DECIMAL(12,2)"


def check_row_count(
    federation: Federation, columns: str, content: str, row_count: int, *options: str
) -> None:
    federation.start_nodes(f"CREATE TABLE t ({columns});", '[tables.t]\nowners = ["b"]\n')
    result = federation.add_snapshot("b", "t", federation.write_file("t.csv", content), *options)
    check_success(result, "`snapshot add`")
    check_rows(federation.run_approved_sql("SELECT count(*) FROM t", ["b"]), [[str(row_count)]])


def format_ledger(name: str) -> str:
    rows = (f"{name if index == 7 else 'Acme'},{(-1) ** index},{100 + index}.25\n" for index in range(200))
    return "name,direction,amount\n" + "".join(rows)


def case_name_with_total_beside_signed_column(federation: Federation) -> None:
    """One trade with Total Energies in the middle of a file is no total."""
    check_row_count(federation, LEDGER_COLUMNS, format_ledger("Total Energies"), 200)


def case_name_with_total_above_real_total(federation: Federation) -> None:
    """`--total-row skip` removes the real total and keeps that trade."""
    content = format_ledger("Total Energies") + "Total,0,39950.00\n"
    check_row_count(federation, LEDGER_COLUMNS, content, 200, "--total-row", "skip")


def case_trailing_separator_after_date_and_integer(federation: Federation) -> None:
    """`2026-12-30,10` is no split number, so the separator at the end of every row is accepted."""
    check_row_count(
        federation, "day DATE, quantity INTEGER", "day,quantity\n2026-12-30,10,\n2026-12-31,7,\n", 2
    )


def case_trailing_separator_after_decimal_and_integer(federation: Federation) -> None:
    """`5.25,10` is no split number either, unlike `5,10`. The column `day` excludes an index."""
    content = "day,price,quantity\n2026-12-30,5.25,10,\n2026-12-31,6.75,7,\n"
    check_row_count(federation, "day DATE, price DECIMAL(9,2), quantity INTEGER", content, 2)
    file_name = federation.write_file("split.csv", "day,price,quantity\n2026-12-30,5,10,\n2026-12-31,6,7,\n")
    result = federation.add_snapshot("b", "t", file_name)
    check_condition(is_refusal(result, "quote each value"), "a refusal of the split number", result)


def case_quoted_null_text_in_boolean(federation: Federation) -> None:
    """A quoted NULL text is no BOOLEAN, so it is NULL, as in a number column."""
    content = '"id","flag"\n"1","NULL"\n"2","true"\n'
    check_row_count(
        federation, "id INTEGER, flag BOOLEAN", content, 2, "--null-text", "NULL", "--quoted-empty", "null"
    )


def case_other_name(federation: Federation) -> None:
    """A ledger without the word Total loads."""
    check_row_count(federation, LEDGER_COLUMNS, format_ledger("Shell"), 200)


def case_trailing_separator_after_text(federation: Federation) -> None:
    """A separator at the end of every row is accepted once it is declared, because `x,10` may be a name."""
    federation.start_nodes("CREATE TABLE t (name VARCHAR, quantity INTEGER);", '[tables.t]\nowners = ["b"]\n')
    add_declared(
        federation, federation.write_file("t.csv", "name,quantity\nx,10,\ny,7,\n"), "--trailing-separator"
    )
    check_rows(federation.run_approved_sql("SELECT count(*), sum(quantity) FROM t", ["b"]), [["2", "17"]])
