"""The independently written nights of tests/workloads."""

import pytest

import nightly
import phrasings
import plan_costs
from answers import find_wrong_answers


@pytest.mark.parametrize(
    ("night", "policy", "size_disclosure"),
    [
        ("credit", "hybrid", "tables"),
        ("payments", "strict", "tables"),
        ("insurance", "hybrid", "approved_queries"),
    ],
)
def test_answers_equal_duckdb(tercet, tmp_path, night, policy, size_disclosure):
    data_directory, expected_directory = nightly.prepare_workload(tmp_path, 240_000, 21, night=night)
    federation_path = nightly.write_federation(tmp_path, night, policy, size_disclosure)
    queries = nightly.list_queries(night=night)
    options = [f"--federation={federation_path}", f"--data={data_directory}", "--output-directory=answers"]
    tercet.run("dev", "run", *options, *queries)

    assert len(queries) == 30
    assert find_wrong_answers(queries, tmp_path / "answers", expected_directory) == []


def test_plan_costs_are_recorded(tercet):
    """After an intended change, run benchmarks/plan_costs.py."""
    actual = plan_costs.compute_plan_costs(tercet.executable)
    assert actual.splitlines() == plan_costs.PLAN_COSTS_PATH.read_text().splitlines()


BUG_140 = pytest.mark.xfail(
    reason="bug_140: a join on a band is refused with default sizes", raises=AssertionError, strict=True
)


@BUG_140
def test_transmission_night_is_accepted_with_default_sizes():
    """test_plan_costs_are_recorded keeps the file true."""
    lines = plan_costs.PLAN_COSTS_PATH.read_text().splitlines()
    assert [line for line in lines if line.startswith("transmission,") and ",refused," in line] == []


@pytest.mark.parametrize("night", [pytest.param("insurance", marks=BUG_140), "payments"])
def test_night_fits_two_hours_with_default_sizes(tercet, night):
    """4 TB take 90 minutes on the default network."""
    lines = plan_costs.plan_night(tercet.executable, night, "hybrid", "tables").splitlines()

    assert [line for line in lines if ",refused," in line] == []
    assert int(lines[-1].split(",")[4]) <= 4_000_000_000_000


def test_rewrites_of_a_report_plan_equal_bytes(tercet, tmp_path):
    arguments = phrasings.parse_arguments(["--query=q11", f"--executable={tercet.executable}"])
    ratios = phrasings.compare_phrasings(arguments, tmp_path)

    assert len(ratios) >= 10
    assert max(ratios.values()) <= 1.25
