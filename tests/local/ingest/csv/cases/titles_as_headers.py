"""Title lines that mention columns are skipped if no row follows them."""

from declared_formats import check_added_rows
from support import Federation

SCHEMA = """CREATE TABLE t (customer BIGINT NOT NULL, amount DECIMAL(12,2));
CREATE TABLE u (id BIGINT NOT NULL, name VARCHAR, amount DECIMAL(12,2), memo VARCHAR);"""
FILES = [
    ("t", "Customer\nExported by SAP\n\ncustomer,amount\n1,2\n"),
    ("u", "Report\nSorted by,name,amount\nUser,ann\n\nid,name,amount,memo\n1,a,2,x\n"),
    ("u", "Columns: id, name, amount, memo\nRows: 1\n\nid,name,amount,memo\n1,a,2,x\n"),
    ("u", "Payments by id, name, amount\nExported by SAP\n\nid;name;amount;memo\n1;a;2;x\n"),
]


def case_titles_with_column_names(federation: Federation) -> None:
    """None of these titles has a line that could be a row of the table."""
    federation.start_nodes(SCHEMA, '[tables.t]\nowners = ["b"]\n[tables.u]\nowners = ["b"]\n')
    for table, text in FILES:
        result = federation.add_snapshot("b", table, federation.write_file("t.csv", text))
        check_added_rows(result, 1, f"of {text!r}")
