"""The files of one delivery share their spellings, and each declaration applies only to its own files."""

from support import CommandResult, Federation, check_condition, is_refusal

TABLES = '[tables.t]\nowners = ["b"]\n'


def check_two_rows(result: CommandResult) -> None:
    check_condition(result.exit_code == 0 and ": 2 rows" in result.stdout, "2 rows", result)


def add_parts(federation: Federation, *rows: str, options: tuple[str, ...] = ()):
    names = [
        federation.write_file(f"part{index}.tsv", f"weight\tday\tignored\n{row}\n")
        for index, row in enumerate(rows)
    ]
    return federation.add_snapshot("b", "t", *names, "--dry-run", *options)


def case_parts_with_other_spellings(federation: Federation) -> None:
    """`1.500` is ambiguous beside decimal commas in another part, and opposite spellings are refused."""
    federation.start_nodes("CREATE TABLE t (weight DOUBLE, day DATE);", TABLES)
    for first_row, second_row, cause in [
        ("2.340,75\t\tx", "1.500\t\tx", "part1.tsv: a number such as 1.500 is ambiguous"),
        ("1.500\t\tx", "7\t\t2.340,75", "part0.tsv: a number such as 1.500 is ambiguous"),
        ("7,5\t\tx", "7.5\t\tx", "column weight has a decimal comma"),
        ("7\t31/12/2026\tx", "7\t12/31/2026\tx", "column day has the day first"),
    ]:
        result = add_parts(federation, first_row, second_row)
        check_condition(is_refusal(result, cause), f"a refusal with {cause!r}", result)
    check_two_rows(add_parts(federation, "1.500\t2026-12-31\tx", "7.5\t31.12.2026\tx"))
    result = add_parts(federation, "2.340,75\t\tx", "1.500\t\tx", options=("--decimal-separator", ","))
    check_two_rows(result)


def case_directories_with_other_formats(federation: Federation) -> None:
    """`--all A B` is refused unless the directories with a table's CSV files have one format."""
    federation.start_nodes("CREATE TABLE t (id INTEGER, opened DATE);", TABLES)
    for index, name in enumerate(["paris", "lyon", "ohio", "undeclared"]):
        federation.write_file(f"{name}/t/loans.csv", f"id,opened\n{index},04/03/2026\n")
    for name, date_format in [("paris", "%d/%m/%Y"), ("lyon", "%d/%m/%Y"), ("ohio", "%m/%d/%Y")]:
        federation.write_file(f"{name}/t.format.toml", f'date_format = "{date_format}"\n')
    for name in ["ohio", "undeclared"]:
        result = federation.add_snapshot("b", "--all", "paris", name)
        check_condition(is_refusal(result, "declare different formats"), "a refusal", result)
    check_two_rows(federation.add_snapshot("b", "--all", "paris", "lyon"))


def case_file_beside_table_directory(federation: Federation) -> None:
    """`--all DIRECTORY` does not omit DIRECTORY/t.csv because DIRECTORY/t exists."""
    federation.start_nodes("CREATE TABLE t (id INTEGER);", TABLES)
    federation.write_file("night/t/0.csv", "id\n1\n")
    federation.write_file("night/t.csv", "id\n2\n")
    result = federation.add_snapshot("b", "--all", "night")
    check_condition(is_refusal(result, "t.csv is not read as table t"), "a refusal", result)
