"""`tercet dev run`: its report, its failures, and the end of its processes."""

import signal

import pytest

from harness import is_running, read_report, wait_until


@pytest.mark.smoke
def test_writes_answers_and_report_over_shaped_links(tercet, federation, tmp_path):
    queries = [federation.totals_query, federation.customers_query]
    shaping = ["--delay-ms=1", "--bandwidth-mbit=500"]
    tercet.run("dev", "run", *federation.options, *shaping, "--output-directory=answers", *queries)

    for query in queries:
        assert (tmp_path / "answers" / f"{query.stem}.csv").read_text() == federation.compute_expected_csv(
            query
        )
    report = read_report(tmp_path / "answers")
    assert report["snapshot_seconds"] > 0 and report["batch_seconds"] > 0
    assert [query["name"] for query in report["queries"]] == ["totals", "customers"]
    for query in report["queries"]:
        assert (query["status"], query["error"]) == ("released", None)
        assert query["shared_rows"] > 0 and 0 < query["rounds"] <= report["rounds"]
    assert len({(link["from"], link["to"]) for link in report["links"] if link["bytes"] > 0}) == 6
    assert all(
        process["peak_resident_bytes"] > 0 and process["restarts"] == 0 for process in report["processes"]
    )
    assert list(tercet.temporary_directory.iterdir()) == []


def test_owner_can_be_the_recipient(tercet, federation, tmp_path):
    query = federation.totals_query
    tercet.run("dev", "run", *federation.options, "--recipient=north", "--output-directory=answers", query)
    assert (tmp_path / "answers" / "totals.csv").read_text() == federation.compute_expected_csv(query)


@pytest.mark.smoke
def test_refused_and_failed_queries_do_not_stop_the_others(tercet, federation, tmp_path):
    queries = [
        federation.write_query("misspelt", "SELECT sum(amuont) FROM sales"),
        federation.write_query("row_level", "SELECT amount FROM sales"),
        federation.write_query("bad_cast", "SELECT sum(customer::INTEGER) AS total FROM sales"),
        federation.totals_query,
    ]
    output_directory = tmp_path / "answers"
    output_directory.mkdir()
    (output_directory / "misspelt.csv").write_text("the answer of an earlier run")
    tercet.run(
        "dev", "run", *federation.options, "--output-directory=answers", *queries, expected_exit_code=1
    )

    outcomes = read_report(output_directory)["queries"]
    assert [query["status"] for query in outcomes] == ["refused", "refused", "failed", "released"]
    assert "amuont" in outcomes[0]["error"]
    assert [path.name for path in output_directory.glob("*.csv")] == ["totals.csv"]
    assert (output_directory / "totals.csv").read_text() == federation.compute_expected_csv(queries[-1])


@pytest.mark.parametrize(
    ("select_list", "column"),
    [
        ("* EXCLUDE amount", "amount"),
        ("* REPLACE (DATE '2026-01-01' AS amount)", "amount"),
        ("* REPLACE (sale_id // 2 AS sale_id)", "sale_id"),
        ("* REPLACE ('ASIA' AS region)", "region"),
    ],
    ids=["missing_column", "wrong_type", "duplicate_key", "outside_domain"],
)
def test_bad_snapshot_names_the_file_and_column(tercet, federation, tmp_path, select_list, column):
    federation.write_sales("south", select_list)
    arguments = [*federation.options, "--output-directory=answers", federation.totals_query]
    error = tercet.run("dev", "run", *arguments, expected_exit_code=1).stderr
    assert "part.parquet" in error and column in error
    assert list((tmp_path / "answers").iterdir()) == []


def test_truncated_snapshot_names_the_file(tercet, federation):
    path = federation.get_sales_path("north")
    path.write_bytes(path.read_bytes()[:-20])
    arguments = [*federation.options, "--output-directory=answers", federation.totals_query]
    assert "part.parquet" in tercet.run("dev", "run", *arguments, expected_exit_code=1).stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["SIGINT", "SIGKILL"])
def test_nodes_end_with_their_parent(tercet, federation, tmp_path, signal_number):
    options = ["--delay-ms=2000", "--state-directory=.tercet", "--output-directory=answers"]
    with tercet.start("dev", "run", *federation.options, *options, federation.totals_query) as process:
        try:
            wait_until((tmp_path / ".tercet" / "session.json").exists)
            process_ids = [node["process_id"] for node in tercet.get_nodes().values()]
            assert len(process_ids) == 9 and all(map(is_running, process_ids))
        finally:
            process.send_signal(signal_number)
    assert process.returncode == (130 if signal_number == signal.SIGINT else -signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, process_ids)))
