"""After `revoke FILE` has succeeded, no version of that report runs."""

import json

from support import EXIT_INVALID, Federation, check_condition, check_rows, check_success, is_refusal

SQL = "SELECT sum(scaled(x)) AS total FROM t"
VIEW_FILES = ("views2.sql", "views3.sql")


def approve_file(federation, *arguments):
    result = federation.run_command("approve", *arguments, "--format=json", organization="b")
    return json.loads(check_success(result, "`approve`").stdout)[0]["id"]


def approve_two_versions(federation):
    federation.start_nodes("CREATE TABLE t (x INTEGER);", '[tables.t]\nowners = ["b"]\n')
    federation.load_table("b", "t", "SELECT 7 AS x FROM range(10)")
    for factor in (2, 3):
        federation.write_file(f"views{factor}.sql", f"CREATE OR REPLACE MACRO scaled(x) AS x * {factor};")
    federation.write_file("report.sql", SQL)
    return [approve_file(federation, "report.sql", "--views", name) for name in VIEW_FILES]


def check_revocation(federation, query_file):
    check_success(federation.run_command("revoke", query_file, organization="b"), "`revoke`")
    for view_file in VIEW_FILES:
        result = federation.run_query("report.sql", "--views", view_file)
        check_condition(is_refusal(result, "not approved by b"), f"a refusal under {view_file}", result)


def case_every_expansion_ends(federation: Federation) -> None:
    """That holds for a renamed file too, and after a further approval by ID."""
    approve_file(federation, "--id", approve_two_versions(federation)[0])
    check_success(federation.run_command("views", "apply", VIEW_FILES[1]), "`views apply`")
    check_revocation(federation, federation.write_file("renamed.sql", SQL))


def case_definitions_do_not_match_file(federation: Federation) -> None:
    """Stored definitions under which the file is invalid do not prevent its revocation."""
    approve_two_versions(federation)
    view_file = federation.write_file("views.sql", "CREATE MACRO scaled(x, y) AS x * y;")
    check_success(federation.run_command("views", "apply", view_file), "`views apply`")
    check_revocation(federation, "report.sql")


def case_other_reports_stay(federation: Federation) -> None:
    """Another report that uses the same macro stays approved."""
    approve_two_versions(federation)
    other_file = federation.write_file("other.sql", "SELECT sum(scaled(x)) + 1 FROM t")
    approve_file(federation, other_file, "--views", VIEW_FILES[0])
    check_revocation(federation, "report.sql")
    check_rows(federation.run_query(other_file, "--views", VIEW_FILES[0]), [["141"]])


def case_earlier_text_of_file(federation: Federation) -> None:
    """If another text stays approved under the file's name, `revoke` fails and gives its ID."""
    earlier_ids = approve_two_versions(federation)
    approve_file(federation, federation.write_file("report.sql", "SELECT sum(x) AS total FROM t"))
    result = federation.run_command("revoke", "report.sql", organization="b")
    names_all = all(f"--id {query_id}" in result.stdout for query_id in earlier_ids)
    check_condition(result.exit_code == EXIT_INVALID and names_all, "the remaining IDs", result)
    result = federation.run_query("report.sql")
    check_condition(is_refusal(result, "not approved by b"), "a refusal of the revoked text", result)
