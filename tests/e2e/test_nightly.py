"""The main job: the 30 reports across seven organizations."""

import pytest

import nightly
from harness import read_report


@pytest.mark.parametrize(("worker_count", "seed", "largest_share"), [(1, 11, 0.7), (3, 12, 0.166667)])
def test_answers_equal_duckdb(tercet, tmp_path, worker_count, seed, largest_share):
    data_directory, expected_directory = nightly.prepare_workload(tmp_path, 240_000, seed, largest_share)
    queries = nightly.list_queries()
    options = [f"--federation={nightly.NIGHTLY_DIRECTORY / 'hybrid.toml'}", f"--data={data_directory}"]
    tercet.run("dev", "run", *options, f"--workers={worker_count}", "--output-directory=answers", *queries)

    assert len(queries) == 30
    assert nightly.find_wrong_answers(queries, tmp_path / "answers", expected_directory) == []
    processes = read_report(tmp_path / "answers")["processes"]
    assert len(processes) == 7 * (1 + worker_count) + 1
    assert [process["name"] for process in processes if process["restarts"] > 0] == []
