"""Rephrase each report of a night, and compare the bytes that the phrasings plan at full scale."""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import duckdb

import nightly
from answers import are_fields_equal
from sql_rewrites import list_phrasings

CHECKED_ROW_COUNT = 240_000
# Added to both terms of a ratio: a report below this size spends its time on rounds.
NEGLIGIBLE_BYTES = 20_000_000
RATIO_LIMITS = (1.02, 1.25, 2, 10)

Phrasings = dict[str, str]


def list_reports(night: str) -> dict[str, Phrasings]:
    """Return the night's queries with their rewrites, and the reports of its phrasings.sql."""
    reports = {
        path.stem: {"original": path.read_text()} | list_phrasings(path.read_text())
        for path in nightly.list_queries(night=night)
    }
    for path in nightly.get_night_directory(night).glob("phrasings.sql"):
        for section in path.read_text().split("-- report: ")[1:]:
            name, statements = section.split("\n", 1)
            reports[name] = {f"phrasing{index}": sql for index, sql in enumerate(statements.split(";")[:-1])}
    return reports


def load_database(night: str, cache_directory: Path) -> duckdb.DuckDBPyConnection:
    data_directory, _ = nightly.prepare_workload(cache_directory, CHECKED_ROW_COUNT, seed=1, night=night)
    connection = duckdb.connect(config={"threads": 1})
    for table in {path.name for path in data_directory.glob("*/*") if path.is_dir()}:
        connection.read_parquet(f"{data_directory}/*/{table}/*.parquet").create(table)
    return connection


def select_equivalent(connection: duckdb.DuckDBPyConnection, phrasings: Phrasings) -> Phrasings:
    """Return the phrasings that bind, and have the answer of the first."""
    expected = connection.sql(next(iter(phrasings.values())))
    expected_rows = expected.fetchall()

    def has_expected_answer(sql: str) -> bool:
        try:
            actual = connection.sql(sql)
        except (duckdb.BinderException, duckdb.CatalogException):
            return False
        actual_rows = actual.fetchall()
        return (len(actual_rows), len(actual.types)) == (len(expected_rows), len(expected.types)) and all(
            are_fields_equal(*map(str, fields))
            for rows in zip(actual_rows, expected_rows, strict=True)
            for fields in zip(expected.types, *rows, strict=True)
        )

    return {name: sql for name, sql in phrasings.items() if has_expected_answer(sql)}


def plan_bytes(executable: Path, federation: Path, manifests: Path, sql: str) -> float:
    """Return infinity if `sql` is refused."""
    options = ["--no-advice", "--format=json", f"--federation={federation}", f"--manifests={manifests}"]
    with tempfile.NamedTemporaryFile("w", suffix=".sql") as query:
        print(sql, file=query, flush=True)
        result = subprocess.run([executable, "explain", *options, query.name], stdout=subprocess.PIPE)
    (plan,) = json.loads(result.stdout)["queries"]
    return float("inf" if plan["refusal"] else plan["bytes"])


def compare_phrasings(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    """Return the ratio of each phrasing's bytes to the least of its report."""
    federation = nightly.write_federation(directory, arguments.night, arguments.policy, "tables")
    manifests = arguments.manifests or nightly.get_night_directory(arguments.night) / "manifests.json"
    plan_phrasing = partial(plan_bytes, arguments.executable, federation, manifests)
    ratios = {}
    with load_database(arguments.night, directory) as connection, ThreadPoolExecutor(4) as executor:
        for report, candidates in list_reports(arguments.night).items():
            if not report.startswith(arguments.query):
                continue
            phrasings = select_equivalent(connection, candidates)
            sizes = [size + NEGLIGIBLE_BYTES for size in executor.map(plan_phrasing, phrasings.values())]
            for name, size in zip(phrasings, sizes, strict=True):
                ratios[f"{report} {name}"] = size / min(sizes)
    return ratios


def parse_arguments(argument_list: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--night", default="nightly", help="the example, or a directory of tests/workloads")
    parser.add_argument("--policy", choices=["hybrid", "strict"], default="hybrid")
    parser.add_argument("--query", default="", help="only the reports with this name prefix")
    parser.add_argument("--manifests", type=Path, help="by default the night's manifests.json")
    parser.add_argument("--executable", type=Path, default=nightly.DEFAULT_EXECUTABLE)
    return parser.parse_args(argument_list)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        ratios = compare_phrasings(parse_arguments(), Path(directory))
    for name, ratio in sorted(ratios.items(), key=lambda item: item[1]):
        if ratio > RATIO_LIMITS[0]:
            print(f"{ratio:10.2f}  {name}")
    for limit in RATIO_LIMITS:
        count = sum(ratio > limit for ratio in ratios.values())
        print(f"{count} of {len(ratios)} phrasings plan more than {limit} times the least of their report")


if __name__ == "__main__":
    main()
