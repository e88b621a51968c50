"""`doctor` verifies the stored data that only a later fault needs."""

from disk_faults import get_node_directory, start_with_answer
from standby_party import RATES_SCHEMA, RATES_TABLES, STANDBY_KEYS, list_segments, start_federation
from support import Federation, check_condition, check_success, wait_until


def case_public_table_at_standby_party(federation: Federation) -> None:
    """It repairs the standby party's copy of a large public table, and fails if it cannot."""
    start_federation(federation, RATES_SCHEMA, RATES_TABLES, "abcd", STANDBY_KEYS)
    federation.load_table("a", "rates", "SELECT range AS id, 2 AS rate FROM range(5000)")
    names = list_segments(federation, "a")
    has_copies = wait_until(lambda: all(names <= list_segments(federation, name) for name in "bcd"), 90)
    check_condition(has_copies, "copies of rates at the owners and the standby party", "a timeout")
    paths = {
        name: get_node_directory(federation, f"{name}/worker1") / "segments" / min(names) for name in "abcd"
    }
    paths["d"].write_bytes(b"corrupt")
    check_success(federation.run_command("doctor", organization="d"), "`doctor`")
    check_condition(paths["d"].read_bytes() == paths["a"].read_bytes(), "a repaired copy", "another content")

    for path in paths.values():
        path.write_bytes(b"corrupt")
    result = federation.run_command("doctor", organization="d")
    check_condition("copy of rates of a is incomplete" in result.output, "a failed check", result)


def case_error_class_of_purged_output(federation: Federation) -> None:
    """It repairs a party's shares of the error class of a purged output."""
    start_with_answer(federation)
    check_success(federation.run_command("purge", "first"), "`purge`")
    directory = get_node_directory(federation, "b/coordinator")
    is_purged = wait_until(lambda: not list(directory.glob("outputs/*.value")), 60)
    check_condition(is_purged, "the removal of the output", "a timeout")
    (path,) = directory.glob("error_classes/*.value")
    path.write_bytes(b"corrupt")
    check_success(federation.run_command("doctor", organization="b"), "`doctor`")
    check_condition(path.read_bytes().startswith(b"tercet value"), f"the repair of {path}", "a corrupt file")
