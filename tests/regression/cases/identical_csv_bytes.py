"""Faulty CSV files that have exactly the bytes of an ordinary valid one."""

import csv
import io

from ambiguous_csv_rows import COLUMNS, TABLES, check_exact_or_refused
from support import Federation, check_condition

# The rows (7, '"Big', 5), (2, 'pipe 12"', 7) and (9, 'x', 1), written without quoting.
UNORDERED_ROWS = 'id,name,amount\n7,"Big,5\n2,pipe 12",7\n9,x,1\n'
# The row ('Ann', NULL, NULL) above the header.
DISPLACED_ROW = "Ann,,\nname,id,amount\nBo,1,5\n"


def check_warning(federation: Federation, records: list[list[str]], content: str, warning: str) -> None:
    output = io.StringIO()
    csv.writer(output, lineterminator="\n").writerows(records)
    check_condition(output.getvalue() == content, content, output.getvalue())
    result = federation.add_snapshot("b", "t", federation.write_file("t.csv", content))
    check_condition(not result.exit_code and f"t.csv: {warning}" in result.stderr, warning, result)


def case_valid_files_load_with_warnings(federation: Federation) -> None:
    """`csv.writer` writes the same bytes for a value of two lines, and for a title."""
    federation.start_nodes(f"CREATE TABLE t ({COLUMNS});", TABLES)
    records = [["id", "name", "amount"], ["7", "Big,5\n2,pipe 12", "7"], ["9", "x", "1"]]
    check_warning(federation, records, UNORDERED_ROWS, "line 2 opens a quote")
    records = [["Ann", "", ""], ["name", "id", "amount"], ["Bo", "1", "5"]]
    check_warning(federation, records, DISPLACED_ROW, "line 1 was skipped as a title")


def case_stray_quotes_around_unordered_integers(federation: Federation) -> None:
    """Two stray quotes do not merge two rows whose IDs are in no order."""
    check_exact_or_refused(federation, COLUMNS, UNORDERED_ROWS, "count(*)", 3)


def case_one_text_above_three_columns(federation: Federation) -> None:
    """A row with one text and two NULLs is not skipped as a title."""
    check_exact_or_refused(federation, COLUMNS, DISPLACED_ROW, "count(*)", 2)
