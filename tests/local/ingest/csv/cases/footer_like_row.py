"""An undeclared footer that is a valid row is not stored."""

from support import Federation, check_condition


def case_mean_with_unknown_label(federation: Federation) -> None:
    """The last line is the mean of the three rows, so it is skipped, or the file is refused."""
    federation.start_nodes("CREATE TABLE t (name VARCHAR, amount INTEGER);", '[tables.t]\nowners = ["b"]\n')
    file_name = federation.write_file("t.csv", "name,amount\nAl,10\nBo,25\nCy,25\nTypical,20\n")
    result = federation.add_snapshot("b", "t", file_name)
    check_condition(": 4 rows" not in result.stdout, "three rows or a refusal", result)
