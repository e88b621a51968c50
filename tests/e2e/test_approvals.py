"""What an approval covers, and what owners and analysts are told."""

import json
from typing import Any

from harness import OWNERS, SmallFederation, Tercet, run_dev_federation, wait_until

TEMPLATE = (
    "-- param $minimum INTEGER BETWEEN 0 AND 500\nSELECT count(*) AS n FROM sales WHERE amount > $minimum"
)


def list_approvals(tercet: Tercet, owner: str, state: str) -> dict[str, Any]:
    approvals = json.loads(tercet.run("approvals", f"--as={owner}", "--format=json").stdout)
    return {approval["name"]: approval for approval in approvals if approval["state"] == state}


def test_a_template_is_requested_approved_and_revoked_by_id(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    run = ["run", running_federation.write_query("large", TEMPLATE), "--format=csv"]
    assert (
        "not approved by north, south" in tercet.run(*run, "--param=minimum=7", expected_exit_code=1).stderr
    )
    query_id = list_approvals(tercet, "north", "requested")["large"]["id"]
    for owner in OWNERS:
        report = tercet.run("approve", f"--as={owner}", f"--id={query_id}", "--until=2999-12-31").stdout
        assert "$minimum is INTEGER between 0 and 500; until 3000-01-01" in report
        assert not list_approvals(tercet, owner, "requested")
    bound_query = running_federation.write_query("bound", TEMPLATE.replace("> $minimum", "> 7"))
    assert tercet.run(*run, "--param=minimum=7").stdout == running_federation.compute_expected_csv(
        bound_query
    )
    assert "other arguments" in tercet.run(*run, "--param=minimum=8", expected_exit_code=1).stderr
    assert "second answer" in tercet.run("approve", "--as=north", "--dry-run", f"--id={query_id}").stdout
    assert "--param minimum=" in tercet.run(*run, expected_exit_code=1).stderr
    assert "$typo" in tercet.run(*run, "--param=minimum=7", "--param=typo=1", expected_exit_code=1).stderr

    for owner in OWNERS:
        tercet.run("snapshot", "add", f"--as={owner}", "sales", running_federation.get_sales_path(owner))
    assert "same rows" in tercet.run(*run, "--param=minimum=8", expected_exit_code=1).stderr
    for owner in OWNERS:
        tercet.run("approve", f"--as={owner}", f"--id={query_id}")
    tercet.run(*run, "--param=minimum=8")
    wait_until(lambda: "$minimum (7 to 8)" in tercet.run("audit", "--as=south").stdout)
    first, second = json.loads(tercet.run("audit", "--as=south", "--format=json").stdout)["releases"]
    assert second["previous_batch_id"] == first["batch_id"] and len(second["changed_inputs"]) == 3

    tercet.run("revoke", "--as=south", f"--id={query_id}")
    assert set(list_approvals(tercet, "south", "approved")) == {"totals", "customers"}
    assert "not approved by south" in tercet.run(*run, "--param=minimum=8", expected_exit_code=1).stderr


def test_approve_shows_the_sql_and_its_sources_safely(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    controls = "\x1b\r\x9b\u202e"
    sql = f'SELECT customer, sum(amount) AS "a\n  - b{controls}c" FROM sales GROUP BY 1'
    query = running_federation.write_query("hostile", sql)
    report = tercet.run("approve", "--as=north", "--dry-run", query).stdout
    assert report.startswith("hostile: needs approval") and "\n  - b" not in report
    for phrase in ["| SELECT customer", "aggregates of sales.amount", "rows per sales.customer", "cost: "]:
        assert phrase in report
    invalid_query = running_federation.write_query("invalid", f'SELECT "{controls}" FROM sales')
    error = tercet.run("run", invalid_query, expected_exit_code=1).stderr
    explanation = tercet.run("explain", query, invalid_query, expected_exit_code=1).stdout
    assert not set(controls) & set(report + error + explanation)
    assert (
        "totals: approved"
        in tercet.run("approve", "--as=north", "--dry-run", running_federation.totals_query).stdout
    )


def test_revoke_covers_every_layout_and_leaves_no_stale_answer(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    variant = running_federation.write_query(
        "variant", "-- A comment\n" + running_federation.totals_query.read_text()
    )
    for owner in OWNERS:
        tercet.run("approve", f"--as={owner}", variant)
    tercet.run("run", variant, "--batch-id=first", "--output-directory=answers")
    with open("/dev/full", "w") as full_device:
        assert tercet.start("fetch", "first", stdout=full_device).wait() == 3
    tercet.run("revoke", "--as=north", running_federation.totals_query)
    tercet.run("run", variant, "--output-directory=answers", expected_exit_code=1)
    assert not (tercet.directory / "answers" / "variant.csv").exists()


def test_a_batch_id_is_neither_stolen_nor_repeated_silently(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    query = running_federation.totals_query
    tercet.run("submit", "--as=south", "--batch-id=night", running_federation.customers_query)
    run = ["run", query, "--batch-id=night", "--format=csv"]
    first = tercet.run(*run)
    assert first.stdout == running_federation.compute_expected_csv(query) and "warning" not in first.stderr
    assert tercet.run("fetch", "night", "--format=csv").stdout == first.stdout
    tercet.run("snapshot", "add", "--as=north", "sales", running_federation.get_sales_path("north"))
    repetition = tercet.run(*run)
    assert repetition.stdout == first.stdout and "predate sales of north" in repetition.stderr


def test_audit_names_each_missing_ledger(tercet: Tercet, running_federation: SmallFederation) -> None:
    def get_audit_error() -> str:
        return tercet.run("audit", "--as=north", expected_exit_code=None).stderr

    tercet.run("run", running_federation.totals_query)
    tercet.run("audit", "--as=north")
    tercet.run("dev", "kill", "north/worker1")
    tercet.run("dev", "restart", "north/coordinator")
    # The report does not wait until the end of a long timeout.
    result = tercet.run("audit", "--as=north", "--timeout=86400", expected_exit_code=3)
    assert "worker1 is unreachable" in result.stderr and "these counts are incomplete" in result.stdout
    tercet.run("dev", "wipe", "north/worker1")
    tercet.run("dev", "restart", "north/worker1")
    wait_until(lambda: "worker1 has lost its disk" in get_audit_error())
    tercet.run("dev", "wipe", "north/coordinator")
    wait_until(lambda: "coordinator has lost its disk" in get_audit_error())
    tercet.run("run", running_federation.totals_query, "--batch-id=later")
    tercet.run("audit", "--as=north", "later")


def test_the_computing_parties_cannot_change(tercet: Tercet, running_federation: SmallFederation) -> None:
    tercet.run("dev", "down")
    path = running_federation.federation_file
    path.write_text(path.read_text().replace('["office", "north", "south"]', '["north", "office", "south"]'))
    result = tercet.run("dev", "up", f"--federation={path}", expected_exit_code=None)
    assert result.returncode != 0 and "computing_parties cannot change" in result.stderr


def test_a_run_without_an_owner_needs_none_of_its_nodes(tercet: Tercet, federation: SmallFederation) -> None:
    path = federation.federation_file
    path.write_text(
        path.read_text().replace('"north", "south"]', '"north", "west"]', 1) + "[organizations.west]\n"
    )
    query = federation.totals_query
    with run_dev_federation(tercet, federation):
        tercet.run("dev", "kill", "south/coordinator", "south/worker1", "south/worker2")
        assert "--allow-absent" in tercet.run("run", query, "--without=south", expected_exit_code=1).stderr
        tercet.run("approve", query, "--as=north", "--allow-absent=south")
        answer = tercet.run("run", query, "--without=south", "--format=csv").stdout
    assert answer == federation.compute_expected_csv(query, ["north"])
