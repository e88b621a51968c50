"""An owner declares a table's CSV format once, and every command that reads its files uses it."""

import re
import shlex

from support import CommandResult, Federation, check_condition, check_rows, check_success, is_refusal

SCHEMA = "CREATE TABLE t (id INTEGER, note VARCHAR);"
TABLES = '[tables.t]\nowners = ["b"]\n'
EXPORT = "id\tnote\n1\ta\\tb\n2\t\\N\n(2 rows)\n"
DECLARATION = 'escape = "sequences"\nfooter_lines = 1\n'
SQL = "SELECT count(*) AS row_count, max(length(note)) AS max_length FROM t"


def check_added_rows(result: CommandResult, row_count: int, description: str) -> None:
    """Checks that `snapshot add` exited with 0 and reported `row_count` rows."""
    is_added = result.exit_code == 0 and f": {row_count} rows" in result.stdout
    check_condition(is_added, f"exit code 0 and {row_count} rows {description}", result)


def add_declared(federation: Federation, file_name: str, declaration: str, *options: str) -> CommandResult:
    """Checks that the file is refused by a message that prints `declaration`, and adds it with that."""
    result = federation.add_snapshot("b", "t", file_name, *options)
    check_condition(
        is_refusal(result, re.escape(declaration)), f"a refusal that prints {declaration}", result
    )
    result = federation.add_snapshot("b", "t", file_name, *options, *shlex.split(declaration))
    return check_success(result, f"`snapshot add {declaration}`")


def case_saved_format(federation: Federation) -> None:
    """After `--save-format`, a delivery needs no option. A refused file saves nothing."""
    federation.start_nodes(SCHEMA, TABLES)
    file_name = federation.write_file("night/t/t.tsv", EXPORT)
    options = ["--escape", "sequences", "--save-format"]
    result = federation.add_snapshot("b", "t", file_name, *options)
    is_saved = (federation.state_directory / "b/t.format.toml").exists()
    check_condition(is_refusal(result, "line 4") and not is_saved, "a refusal, and no format file", result)
    add_declared(federation, file_name, "--footer-lines 1", *options)
    for arguments in (["t", file_name], ["--all", "night"]):
        check_added_rows(federation.add_snapshot("b", *arguments), 2, "without an option")
    check_rows(federation.run_approved_sql(SQL, ["b"]), [["2", "3"]])
    result = federation.add_snapshot("b", "t", file_name, "--footer-lines", 0)
    check_condition(is_refusal(result, "line 4"), "an option to override the saved format", result)


def case_format_file_option(federation: Federation) -> None:
    """`--format-file` names another file, whose unknown keys are refused."""
    federation.start_nodes(SCHEMA, TABLES)
    arguments = ["t", federation.write_file("t.tsv", EXPORT), "--format-file"]
    result = federation.add_snapshot("b", *arguments, federation.write_file("f.toml", DECLARATION))
    check_added_rows(result, 2, "with --format-file")
    result = federation.add_snapshot("b", *arguments, federation.write_file("f.toml", "footer = 1\n"))
    check_condition(is_refusal(result, r"f\.toml:1.*footer is not a CSV option"), "a refusal", result)


def case_dev_run(federation: Federation) -> None:
    """`dev run` reads DATA/OWNER/TABLE.format.toml."""
    federation.write_file("data/b/t/t.tsv", EXPORT)
    federation.write_file("data/b/t.format.toml", DECLARATION)
    policy_file = federation.write_policy(SCHEMA, TABLES, "abc")
    options = f"--federation {policy_file} --data data --output-directory answers".split()
    check_success(
        federation.run_command("dev", "run", *options, federation.write_file("q.sql", SQL)), "`dev run`"
    )
    answer = (federation.directory / "answers/q.csv").read_text()
    check_condition(answer == "row_count,max_length\n2,3\n", "2 rows, and a text of 3 characters", answer)
