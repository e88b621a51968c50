"""Changes of the policy: votes, running batches, and what stays valid. month.py has the routine ones."""

import json
from pathlib import Path
from typing import Any

from harness import OWNERS, SCHEMA, SmallFederation, Tercet, run_dev_federation, wait_until


def run_json(tercet: Tercet, *arguments: object) -> Any:
    return json.loads(tercet.run(*arguments, "--format=json").stdout)


def edit_policy(federation: SmallFederation, old_text: str, new_text: str) -> None:
    path = federation.federation_file
    path.write_text(path.read_text().replace(old_text, new_text))


def test_a_change_needs_every_vote_and_waits_for_running_batches(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    query = running_federation.totals_query
    star_query = running_federation.write_query("star", "SELECT count(*) FROM (SELECT DISTINCT * FROM sales)")
    for owner in OWNERS:
        tercet.run("approve", f"--as={owner}", star_query)
    (running_federation.directory / "schema.sql").write_text(SCHEMA.replace(");", ", note VARCHAR);"))
    change = run_json(tercet, "policy", "accept", running_federation.federation_file)
    assert change["differences"] == ["+ column 5 of sales: note VARCHAR"]
    accept = ["policy", "accept", f"--id={change['id']}"]
    tercet.run(*accept, "--as=north")
    tercet.run("policy", "withdraw", "--as=north")
    assert "waiting for north" in tercet.run(*accept, "--as=south").stdout

    tercet.run("dev", "kill", "south/worker1", "south/worker2")
    tercet.run("submit", query, "--batch-id=before")
    assert "adopted" in tercet.run(*accept, "--as=north").stdout
    tercet.wait_for_outage_error("batch before", "run", query, "--timeout=1")
    tercet.run("dev", "restart", "south/worker1", "south/worker2")
    expected_csv = running_federation.compute_expected_csv(query)
    assert tercet.run("run", query, "--format=csv", "--timeout=600").stdout == expected_csv
    assert tercet.run("fetch", "before", "--format=csv").stdout == expected_csv

    states = {approval["name"]: approval["state"] for approval in run_json(tercet, "approvals", "--as=north")}
    assert states == {"totals": "approved", "customers": "approved", "star": "outdated"}
    tercet.run("dev", "wipe", "north/worker1")
    assert tercet.run("run", query, "--format=csv").stdout == expected_csv
    wait_until(lambda: tercet.run("doctor", "--as=north", expected_exit_code=None).returncode == 0)

    edit_policy(running_federation, '["office", "north", "south"]', '["north", "office", "south"]')
    result = tercet.run("policy", "accept", running_federation.federation_file, expected_exit_code=1)
    assert "computing_parties cannot change" in result.stderr


def test_an_edited_file_invalidates_only_what_it_affects(
    tercet: Tercet, running_federation: SmallFederation
) -> None:
    def restart_with_domain(old_text: str, new_text: str) -> None:
        tercet.run("dev", "down")
        edit_policy(running_federation, old_text, new_text)
        tercet.run("dev", "up", f"--federation={running_federation.federation_file}")

    query = running_federation.totals_query
    restart_with_domain('"EU"', '"ANTARCTICA", "EU"')
    assert tercet.run("run", query, "--format=csv").stdout == running_federation.compute_expected_csv(query)
    restart_with_domain(', "US"', "")
    assert not any(snapshot["is_usable"] for snapshot in run_json(tercet, "snapshot", "list"))
    assert "no snapshot" in tercet.run("run", query, expected_exit_code=1).stderr


def add_public_regions(federation: SmallFederation) -> Path:
    """Makes a public table of west the domain of sales.region. Returns its file."""
    (federation.directory / "schema.sql").write_text(SCHEMA + "CREATE TABLE regions (region VARCHAR);")
    edit_policy(federation, '["EU", "US"]', '"regions.region"')
    publisher = '[organizations.west]\n[tables.regions]\npublic = true\npublisher = "west"\n'
    edit_policy(federation, "[tables.sales]", publisher + "[tables.sales]")
    regions_directory = federation.data_directory / "public" / "regions"
    regions_directory.mkdir(parents=True)
    (regions_directory / "part.csv").write_text("region\nEU\nUS\n")
    return regions_directory / "part.csv"


def test_a_publisher_is_warned_of_a_lost_domain_value(tercet: Tercet, federation: SmallFederation) -> None:
    path = add_public_regions(federation)
    with run_dev_federation(tercet, federation):
        assert not tercet.run("snapshot", "add", "regions", path, "--as=west").stderr
        path.write_text("region\nEU\n")
        warning = tercet.run("snapshot", "add", "regions", path, "--as=west", "--dry-run").stderr
    assert "1 of the values of sales.region, such as US" in warning


def test_commands_wait_for_an_owner_that_has_not_adopted_the_policy(
    tercet: Tercet, federation: SmallFederation
) -> None:
    add_public_regions(federation)
    query = federation.totals_query
    commands: list[list[object]] = [
        ["explain", query],
        ["approve", query],
        ["snapshot", "add", "sales", federation.get_sales_path("south")],
    ]
    with run_dev_federation(tercet, federation):
        edit_policy(federation, "public = true", "public = true\nmax_age_days = 9")
        tercet.run("policy", "accept", federation.federation_file, "--as=west")
        tercet.run("dev", "kill", "west/coordinator")
        for name in ["office", *OWNERS]:
            tercet.run("policy", "accept", federation.federation_file, f"--as={name}")
        wait_until(
            lambda: (
                not all(
                    snapshot["is_usable"] for snapshot in run_json(tercet, "snapshot", "list", "--as=south")
                )
            )
        )

        for command in commands:
            tercet.wait_for_outage_error(
                "waiting for the coordinator of west", *command, "--timeout=1", organization="south"
            )
        tercet.run("dev", "restart", "west/coordinator")
        for command in commands:
            tercet.run(*command, "--as=south", "--timeout=600")
