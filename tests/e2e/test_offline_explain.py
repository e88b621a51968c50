"""`explain` from saved manifests."""

import json


def test_saved_manifests_give_the_same_plan(tercet, running_federation, tmp_path):
    manifests = tmp_path / "manifests.json"
    query = running_federation.customers_query
    online = tercet.run("explain", query, "--save-manifests", manifests).stdout
    offline = tercet.run(
        "explain", query, "--federation", running_federation.federation_file, "--manifests", manifests
    )
    assert "Plan hash" in online
    assert offline.stdout == online


def test_row_bounds_suffice_to_cost_a_query(tercet, running_federation, tmp_path):
    manifests = tmp_path / "manifests.json"

    def explain(parts, expected_exit_code=0):
        manifests.write_text(json.dumps({"format_version": 1, "manifests": {"sales": parts}}))
        options = [
            "--federation",
            running_federation.federation_file,
            "--manifests",
            manifests,
            "--format=json",
        ]
        query = running_federation.customers_query
        return tercet.run("explain", query, *options, expected_exit_code=expected_exit_code)

    small, large = (
        json.loads(explain({"north": {"row_bound": count}, "south": {"row_bound": count}}).stdout)["bytes"]
        for count in (1_000, 400_000)
    )
    assert large > 10 * small
    assert "west is not an owner of table sales" in explain({"west": {"row_bound": 1}}, 1).stderr
    assert "must be a positive integer" in explain({"north": {"row_bound": -1}}, 1).stderr
    assert "must have 1 key_bounds" in explain({"north": {"row_bound": 9, "key_bounds": []}}, 1).stderr
