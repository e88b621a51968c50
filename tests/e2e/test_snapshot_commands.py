"""`tercet snapshot add` with a stated CSV format, and retention."""

import json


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


def test_retention_keeps_the_newest_and_the_pinned_snapshots(tercet, running_federation):
    federation = running_federation
    add_arguments = ["snapshot", "add", "--as=north", "sales", federation.get_sales_path("north")]
    tercet.run("approve", "--as=south", "--pin-inputs", federation.totals_query)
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
