"""The markers of an export also apply if a shell has expanded `export/*.csv`."""

from support import Federation, check_condition, is_refusal


def case_unfinished_or_obsolete_parts(federation: Federation) -> None:
    """Obsolete parts and those of an unfinished export are refused, but no other file of the directory."""
    federation.start_nodes("CREATE TABLE t (id BIGINT);", '[tables.t]\nowners = ["b"]\n')
    old_part, new_part, other_file = (
        federation.write_file(f"export/day=1/{name}.csv", f"id\n{index}\n")
        for index, name in enumerate(["part-0", "part-1", "other"])
    )
    for marker, content, cause, valid_file in [
        ("day=1/_committed_2", '{"removed": ["part-0.csv"]}', "part-0.csv is obsolete", new_part),
        ("_temporary/0/part-2.csv", "", "has not finished", other_file),
    ]:
        federation.write_file(f"export/{marker}", content)
        result = federation.add_snapshot("b", "t", old_part, new_part)
        check_condition(is_refusal(result, cause), f"a refusal with {cause!r}", result)
        result = federation.add_snapshot("b", "t", valid_file)
        check_condition(": 1 rows" in result.stdout, f"the row of {valid_file}", result)


def case_part_named_on_workers(federation: Federation) -> None:
    """The pattern of `--on-workers` has no wildcard."""
    federation.start_nodes("CREATE TABLE t (id BIGINT);", '[tables.t]\nowners = ["b"]\n')
    for index in range(2):
        federation.write_file(f"import/export/part-{index}.csv", f"id\n{index}\n")
    federation.write_file("import/export/_committed_2", '{"removed": ["part-0.csv"]}')
    federation.set_import_directory("b/worker1", "import")
    result = federation.add_snapshot("b", "t", "export/part-0.csv", "--on-workers=1")
    check_condition(is_refusal(result, "part-0.csv is obsolete"), "a refusal of the obsolete part", result)
    result = federation.add_snapshot("b", "t", "export/part-1.csv", "--on-workers=1")
    check_condition(": 1 rows" in result.stdout, "the row of the current part", result)
