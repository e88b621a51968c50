"""The parts of a Databricks transaction that has `_started_ID` but no `_committed_ID` are not stored."""

from support import Federation, check_condition, is_refusal


def check_export(
    federation: Federation, transaction_ids: list[int], cause: str = "_started_11|tid-11"
) -> None:
    federation.start_nodes("CREATE TABLE t (k BIGINT);", '[tables.t]\nowners = ["b"]\n')
    for transaction_id in transaction_ids:
        federation.write_file(f"export/_started_{transaction_id}", "")
        federation.write_file(f"export/part-00000-tid-{transaction_id}-a-c000.csv", f"k\n{transaction_id}\n")
    federation.write_file("export/_committed_22", '{"added":["part-00000-tid-22-a-c000.csv"],"removed":[]}')
    result = federation.add_snapshot("b", "t", "export")
    is_omitted = is_refusal(result, cause) or ": 1 row" in result.stdout
    check_condition(is_omitted, "1 row or a refusal", result)


def case_failed_transaction(federation: Federation) -> None:
    """Transaction 11 failed after its first part, and transaction 22 repeated the export."""
    check_export(federation, [11, 22])


def case_control_committed_transaction(federation: Federation) -> None:
    """The only transaction is committed."""
    check_export(federation, [22])


def case_failed_task_attempt(federation: Federation) -> None:
    """The commit lists only one of the two attempts that wrote the part."""
    federation.write_file("export/part-00000-tid-22-b-c000.csv", "k\n22\n")
    check_export(federation, [22], "not listed in _committed_22")


def case_missing_part(federation: Federation) -> None:
    """The copy of the export lacks the part of an earlier append."""
    federation.start_nodes("CREATE TABLE t (k BIGINT);", '[tables.t]\nowners = ["b"]\n')
    for transaction_id in [11, 22]:
        commit = f'{{"added":["part-00000-tid-{transaction_id}-a-c000.csv"],"removed":[]}}'
        federation.write_file(f"export/_committed_{transaction_id}", commit)
    federation.write_file("export/part-00000-tid-22-a-c000.csv", "k\n22\n")
    result = federation.add_snapshot("b", "t", "export")
    check_condition(is_refusal(result, "tid-11-a-c000.csv is missing"), "a refusal", result)
