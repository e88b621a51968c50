"""A delivery ends after its timeout while each read of some file fails with EINTR."""

from pathlib import Path

from disk_faults import ONE_OWNER, SCHEMA, select_amounts
from hung_disks import inject_fault
from outage_errors import wait_for_outage_error
from support import Federation, check_success


def check_timeout(federation: Federation, call: str, path: Path, *options: str) -> None:
    arguments = ["snapshot", "add", "t", *options]
    with inject_fault(federation, "b/worker1", call, "error=EINTR", "-P", path, "--successful-only"):
        pattern = "cannot read|lost a connection or a file"
        wait_for_outage_error(federation, pattern, *arguments, "--timeout=5", organization="b")
    check_success(federation.run_command(*arguments, organization="b"), "`snapshot add` after the fault")


def check_source(federation: Federation, call: str) -> None:
    federation.start_nodes(SCHEMA, ONE_OWNER)
    path = federation.directory / federation.write_file("import/t.csv", "id,amount\n1,1\n")
    federation.set_import_directory("b/worker1", "import")
    check_timeout(federation, call, path, "t.csv", "--on-workers", "1")


def case_interrupted_csv_read(federation: Federation) -> None:
    """The worker inspects the file."""
    check_source(federation, "read")


def case_interrupted_listing(federation: Federation) -> None:
    """The worker hashes the ends of the files that match the pattern."""
    check_source(federation, "pread64")


def case_interrupted_segment_read(federation: Federation) -> None:
    """An append reads the kept rows."""
    federation.start_nodes(SCHEMA, ONE_OWNER)
    federation.load_table("b", "t", select_amounts(1))
    (segment,) = (federation.state_directory / "b/state/worker1/segments").glob("*.parquet")
    check_timeout(
        federation, "read", segment, federation.write_parquet("new.parquet", select_amounts(2)), "--append"
    )
