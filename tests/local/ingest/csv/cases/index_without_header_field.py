"""pandas' `index_label=False` starts each row with an index that the header lacks."""

from support import Federation, check_condition, is_refusal


def case_text_index_under_declared_escape(federation: Federation) -> None:
    """The index is a text, and the last column is NULL in all rows. The file is refused, and not shifted."""
    federation.start_nodes("CREATE TABLE t (name VARCHAR, note VARCHAR);", '[tables.t]\nowners = ["b"]\n')
    file_name = federation.write_file("t.csv", "name,note\nK1,Alder,\nK2,Birch,\n")
    result = federation.add_snapshot("b", "t", file_name, "--quote", '"', "--escape", '"', "--null-text", "")
    check_condition(is_refusal(result, "has 3 fields"), "a refusal of the surplus field", result)


def case_float_index(federation: Federation) -> None:
    """The file needs `--trailing-separator`, since 5.25 may be an index."""
    schema = "CREATE TABLE t (price DECIMAL(9,2), quantity INTEGER);"
    federation.start_nodes(schema, '[tables.t]\nowners = ["b"]\n')
    file_name = federation.write_file("t.csv", "price,quantity\n5.25,10,\n6.75,7,\n")
    result = federation.add_snapshot("b", "t", file_name)
    check_condition(is_refusal(result, "name or index"), "a refusal that mentions the index", result)
    result = federation.add_snapshot("b", "t", file_name, "--trailing-separator")
    check_condition(": 2 rows" in result.stdout, "2 rows", result)


def case_null_text_in_first_row(federation: Federation) -> None:
    """The undeclared NULL text does not exclude an index."""
    schema = "CREATE TABLE t (id INTEGER, amount DECIMAL(9,2), note VARCHAR);"
    federation.start_nodes(schema, '[tables.t]\nowners = ["b"]\n')
    file_name = federation.write_file("t.csv", "id,amount,note\n0,17,NA,\n1,18,1200.5,\n")
    result = federation.add_snapshot("b", "t", file_name, "--escape", '"')
    check_condition(is_refusal(result, "name or index"), "a refusal that mentions the index", result)


def case_unlisted_null_text_in_most_rows(federation: Federation) -> None:
    """pandas with index_label=False and na_rep="missing"; the last column has only empty texts."""
    schema = "CREATE TABLE t (id INTEGER, amount DECIMAL(9,2), note VARCHAR);"
    federation.start_nodes(schema, '[tables.t]\nowners = ["b"]\n')
    content = "id,amount,note\n0,17,1200.5,\n1,18,missing,\n2,19,missing,\n"
    file_name = federation.write_file("t.csv", content)
    result = federation.add_snapshot("b", "t", file_name, "--quote", '"', "--escape", '"', "--null-text", "")
    check_condition(is_refusal(result, "name or index"), "a refusal that mentions the index", result)
