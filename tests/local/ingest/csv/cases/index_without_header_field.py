"""pandas' `index_label=False` starts each row with an index that the header lacks."""

from support import Federation, check_condition, is_refusal


def case_text_index_under_declared_escape(federation: Federation) -> None:
    """The index is a text, and the last column is NULL in all rows. The file is refused, and not shifted."""
    federation.start_nodes("CREATE TABLE t (name VARCHAR, note VARCHAR);", '[tables.t]\nowners = ["b"]\n')
    file_name = federation.write_file("t.csv", "name,note\nK1,Alder,\nK2,Birch,\n")
    result = federation.add_snapshot("b", "t", file_name, "--quote", '"', "--escape", '"', "--null-text", "")
    check_condition(is_refusal(result, "has 3 fields"), "a refusal of the surplus field", result)
