"""Measure what each client interface adds to a query, on a small and a large answer.

Each query runs once under a fixed batch ID. Repeating it then costs everything but the computation: process
start, TLS, admission, status, and the transfer and formatting of the stored answer.
"""

import argparse
import os
import resource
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
        "psycopg, no decoding": lambda: connection.execute(sql),
        "psycopg, text": lambda: connection.execute(sql).fetchall(),
        "psycopg, binary": lambda: connection.execute(sql, binary=True).fetchall(),
    }


def get_cpu_seconds() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def measure_milliseconds(function: Callable[[], object]) -> tuple[float, float]:
    """The elapsed time, and the CPU time of the client: this process and the commands that it runs."""
    start_time, start_cpu_time = time.perf_counter(), get_cpu_seconds()
    function()
    return (time.perf_counter() - start_time) * 1000, (get_cpu_seconds() - start_cpu_time) * 1000


def report_times(executable: Path, name: str, repeat_count: int) -> None:
    with psycopg.connect(os.environ["TERCET_POSTGRES_URL"], autocommit=True) as connection:
        interfaces = list_interfaces(executable, connection, name)
        first_time, _ = measure_milliseconds(interfaces["run, CSV"])
        print(f"{name} answer: the first run took {first_time:.0f} ms; load average {os.getloadavg()[0]:.0f}")
        for interface, function in interfaces.items():
            times, cpu_times = zip(
                *(measure_milliseconds(function) for _ in range(repeat_count)), strict=True
            )
            print(
                f"  {interface:20} median {statistics.median(times):5.0f} ms, from {min(times):.0f} to "
                f"{max(times):.0f}; client CPU {statistics.median(cpu_times):.0f} ms"
            )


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
