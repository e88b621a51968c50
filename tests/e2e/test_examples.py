"""The small examples, run as examples/README.md says."""

from pathlib import Path

import duckdb
import pytest

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize("name", ["market-concentration", "credit-regulation", "clinical-research"])
def test_answers_equal_duckdb(tercet, tmp_path, name):
    directory = EXAMPLES_DIRECTORY / name
    queries = sorted(directory.glob("queries/*.sql"))
    options = [f"--federation={directory / 'federation.toml'}", f"--data={directory / 'data'}"]
    tercet.run("dev", "run", *options, "--output-directory=answers", *queries)

    with duckdb.connect() as reference:
        reference.execute("PRAGMA disable_optimizer")
        reference.execute((directory / "schema.sql").read_text())
        for path in directory.glob("data/*/*/*.csv"):
            reference.execute(f"COPY {path.parent.name} FROM ? (HEADER)", [str(path)])
        for query in queries:
            expected_path = tmp_path / "expected.csv"
            reference.sql(query.read_text()).write_csv(str(expected_path), header=True)
            assert len(expected_path.read_text().splitlines()) > 1
            assert (tmp_path / "answers" / f"{query.stem}.csv").read_text() == expected_path.read_text()
