"""Measure what each client interface adds to a query, on a small and a large answer.

Each query runs once under a fixed batch ID. Repeating it then costs everything but the computation: process
start, TLS, admission, status, and the transfer and formatting of the stored answer.
"""

import argparse
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import duckdb
import psycopg

from nightly import DEFAULT_EXECUTABLE

PSQL = Path(sys.executable).parent / "psql"
OWNERS = ["north", "south"]
SCHEMA = "CREATE TABLE sales (customer VARCHAR NOT NULL, amount DECIMAL(9,2) NOT NULL);"
POLICY = """
schema = "schema.sql"
computing_parties = ["office", "north", "south"]
recipients = ["office"]
organizations = {office = {}, north = {}, south = {}}
tables.sales = {owners = ["north", "south"], keys = [["customer"]], visible_to.customer = ["office"]}
"""
QUERIES = {
    "small": "SELECT count(*) AS n, sum(amount) AS total FROM sales",
    "large": "SELECT customer, count(*) AS n, sum(amount) AS total, max(amount) AS top FROM sales GROUP BY 1",
}


def write_inputs(directory: Path, row_count: int) -> None:
    (directory / "schema.sql").write_text(SCHEMA)
    (directory / "federation.toml").write_text(POLICY)
    for name, sql in QUERIES.items():
        (directory / f"{name}.sql").write_text(sql)
    for owner in OWNERS:
        table_directory = directory / "data" / owner / "sales"
        table_directory.mkdir(parents=True)
        amount = f"((hash('{owner}', range) % 1000000)::INTEGER * 0.01)::DECIMAL(9,2)"
        rows = duckdb.sql(f"SELECT 'C' || range AS customer, {amount} AS amount FROM range({row_count})")
        rows.write_parquet(str(table_directory / "part.parquet"))


def run_command(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout


def list_interfaces(
    executable: Path, connection: psycopg.Connection, name: str
) -> dict[str, Callable[[], object]]:
    sql = QUERIES[name].encode()
    url = f"{os.environ['TERCET_POSTGRES_URL']}&options=-ctercet.batch_id%3D{name}"
    connection.execute("SET tercet.batch_id = %s", [name])
    return {
        "run, CSV": lambda: run_command(
            executable, "run", f"--batch-id={name}", "--format=csv", f"{name}.sql"
        ),
        "fetch, table": lambda: run_command(executable, "fetch", name),
        "fetch, CSV": lambda: run_command(executable, "fetch", name, "--format=csv"),
        "fetch, JSON": lambda: run_command(executable, "fetch", name, "--format=json"),
        "fetch, Parquet": lambda: run_command(executable, "fetch", name, "--format=parquet", "-o", "answers"),
        "psql, CSV": lambda: run_command(PSQL, "-X", "--csv", url, "-f", f"{name}.sql"),
        "psycopg, text": lambda: connection.execute(sql).fetchall(),
        "psycopg, binary": lambda: connection.execute(sql, binary=True).fetchall(),
    }


def measure_milliseconds(function: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    function()
    return (time.perf_counter() - start_time) * 1000


def report_times(executable: Path, name: str, repeat_count: int) -> None:
    with psycopg.connect(os.environ["TERCET_POSTGRES_URL"], autocommit=True) as connection:
        interfaces = list_interfaces(executable, connection, name)
        print(f"{name} answer: the first run took {measure_milliseconds(interfaces['run, CSV']):.0f} ms")
        for interface, function in interfaces.items():
            times = [measure_milliseconds(function) for _ in range(repeat_count)]
            median = statistics.median(times)
            print(f"  {interface:16} median {median:5.0f} ms, from {min(times):.0f} to {max(times):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--rows", type=int, default=100_000, help="of the large answer")
    parser.add_argument("--repeats", type=int, default=9)
    arguments = parser.parse_args()
    executable = arguments.executable.resolve()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        write_inputs(Path(directory), arguments.rows)
        options = ["--federation=federation.toml", "--data=data", "--workers=1"]
        exports = run_command(executable, "dev", "up", *options, *(f"{name}.sql" for name in QUERIES))
        try:
            for line in exports.splitlines():
                variable, value = shlex.split(line)[1].split("=", 1)
                os.environ[variable] = value
            for name in QUERIES:
                report_times(executable, name, arguments.repeats)
        finally:
            run_command(executable, "dev", "down")


if __name__ == "__main__":
    main()
