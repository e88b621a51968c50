"""`tercet snapshot add` with a stated CSV format, and retention."""

import gzip
import json
import re
import subprocess
from contextlib import suppress
from pathlib import Path

from harness import run_dev_federation, wait_until


def has_open_file(process_id, path):
    with suppress(FileNotFoundError):
        return any(link.readlink() == path for link in Path(f"/proc/{process_id}/fd").iterdir())
    return False


def list_versions(tercet, owner):
    snapshots = json.loads(tercet.run("snapshot", "list", "--format=json").stdout)
    return [snapshot["version"] for snapshot in snapshots if snapshot["owner"] == owner]


def test_ambiguous_file_is_added_once_its_format_is_stated(tercet, running_federation, tmp_path):
    path = tmp_path / "export.csv"
    path.write_text(
        "Sales of January\r\nAMOUNT;SALE_ID;REGION;CUSTOMER\r\n1.250;1;EU;007\r\n", encoding="utf-8-sig"
    )
    error = tercet.run("snapshot", "add", "--as=north", "sales", path, expected_exit_code=1).stderr
    assert f"{path}: line 3, column amount: the value 1.250 is ambiguous" in error

    tercet.run("snapshot", "add", "--as=north", "sales", path, "--decimal-separator=,")
    tercet.run("snapshot", "add", "--as=south", "sales", "--empty")
    answer = tercet.run("run", "--format=csv", running_federation.customers_query).stdout
    assert answer == "customer,total\n007,1250.00\n"


def test_dry_run_shows_published_values_and_a_hidden_total_stays_hidden(tercet, federation):
    path = federation.federation_file
    path.write_text(
        path.read_text().replace("unique", 'visible_to.region = ["office", "north", "south"]\nunique')
    )
    with run_dev_federation(tercet, federation):
        arguments = ["snapshot", "add", "--as=north", "sales", federation.get_sales_path("north")]
        manifest = tercet.run(*arguments, "--dry-run").stdout
        assert sorted(re.findall(r"value (\S+) of region", manifest)) == ["'EU'", "'US'", "NULL"]
        assert "total magnitude of sale_id" in manifest
        assert "lists the values of sales.region" in tercet.run("explain", federation.totals_query).stdout
        tercet.run(*arguments, "--hide-small-totals")
        assert "total magnitude" not in tercet.run(*arguments, "--dry-run").stdout


def test_delivery_appends_a_partitioned_directory(tercet, running_federation, tmp_path):
    partition = tmp_path / "delivery" / "sales" / "region=EU"
    partition.mkdir(parents=True)
    (partition / "part-0.csv").write_text("500,NEW,9999999\n")
    (partition.parent / "_SUCCESS").touch()
    arguments = ["snapshot", "add", "--as=north", "--no-header", "--all", tmp_path / "delivery"]
    error = tercet.run(*arguments, "--replace=region=2026-01-01", expected_exit_code=1).stderr
    assert "names no DATE column" in error
    assert "1 rows from 1 files, 501 rows in all" in tercet.run(*arguments, "--append-to=sales").stdout
    answer = tercet.run("run", "--format=csv", running_federation.customers_query).stdout
    assert answer.startswith("customer,total\nNEW,9999999.00\nC")


def test_retention_keeps_the_newest_and_the_pinned_snapshots(tercet, running_federation):
    federation = running_federation
    add_arguments = ["snapshot", "add", "--as=north", "sales", federation.get_sales_path("north")]
    tercet.run("approve", "--as=south", "--pin-all-inputs", federation.totals_query)
    tercet.run(*add_arguments)
    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", "--batch-id=stalled", federation.customers_query)
    tercet.run(*add_arguments)
    tercet.run(*add_arguments)
    approved, running, unpinned, newest = list_versions(tercet, "north")

    assert tercet.run("snapshot", "prune", "--as=north", "--keep-days=1").stdout == ""
    plan = tercet.run("snapshot", "prune", "--as=north", "--keep-last=1", "--dry-run").stdout
    assert plan.splitlines() == [
        f"kept snapshot {approved} of sales: an unfinished batch or an approval pins it",
        f"kept snapshot {running} of sales: an unfinished batch or an approval pins it",
        f"would drop snapshot {unpinned} of sales",
    ]
    tercet.run(*add_arguments, "--keep-last=2")
    assert list_versions(tercet, "north")[:-1] == [approved, running, newest]
    assert len(list_versions(tercet, "south")) == 1
    tercet.run("snapshot", "prune", "--as=north", expected_exit_code=2)


def test_incomplete_files_are_refused(tercet, running_federation, tmp_path):
    content = b"sale_id,customer,region,amount\n" + b"".join(b"%d,C,EU,1\n" % row for row in range(1000))
    versions = list_versions(tercet, "north")
    truncated_path = tmp_path / "truncated.csv.gz"
    truncated_path.write_bytes(gzip.compress(content)[:-100])
    error = tercet.run("snapshot", "add", "--as=north", "sales", truncated_path, expected_exit_code=1).stderr
    assert f"{truncated_path}: the compressed file is truncated or corrupt" in error

    # The paused workers hold the upload at its first chunk, after the client has opened the file.
    growing_path = tmp_path / "growing.csv"
    growing_path.write_bytes(content)
    workers = ["north/worker1", "north/worker2"]
    tercet.run("dev", "pause", *workers)
    with tercet.start(
        "snapshot", "add", "--as=north", "sales", growing_path, stderr=subprocess.PIPE
    ) as process:
        wait_until(lambda: has_open_file(process.pid, growing_path))
        growing_path.write_bytes(content + b"1000,C,EU,1\n")
        tercet.run("dev", "resume", *workers)
        assert f"{growing_path}: the file changed while it was read" in process.communicate()[1]
    assert list_versions(tercet, "north") == versions


def test_unknown_table_and_wrong_recipient_are_reported_once(tercet, running_federation):
    error = tercet.run("snapshot", "list", "nope", expected_exit_code=1).stderr
    assert error == "error: the federation has no table nope; its tables are sales\n"
    tercet.run(
        "submit", "--batch-id=both", running_federation.totals_query, running_federation.customers_query
    )
    error = tercet.run("fetch", "--as=north", "both", expected_exit_code=1).stderr
    assert error == "error: only users of office may fetch the answers of batch both\n"
