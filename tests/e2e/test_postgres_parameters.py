"""Each driver gets PostgreSQL's rows for a statement with parameters, or an error with the cast to write."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import quote, urlsplit

import duckdb
import psycopg
import pytest

from harness import TIMEOUT_SECONDS, Tercet, reserve_address
from parameter_cases import ANSWERED_CASES, REFUSABLE_CASES

SCHEMA = """CREATE TABLE t (quantity INTEGER, amount DECIMAL(12,2), currency VARCHAR, trade_date DATE,
                            trade_time TIMESTAMP);"""
ROWS_SQL = """
    SELECT n::INTEGER AS quantity, (n * 0.75)::DECIMAL(12,2) AS amount,
        CASE n % 2 WHEN 0 THEN 'EUR' ELSE 'USD' END AS currency, trade_time::DATE AS trade_date, trade_time
    FROM (SELECT n, TIMESTAMP '2027-01-08' + n * INTERVAL '6 hours' AS trade_time
          FROM generate_series(0, 9) s(n)) u"""
POLICY = """
schema = "schema.sql"
computing_parties = ["a", "b", "c"]
recipients = ["a"]
organizations = { a = {}, b = {}, c = {} }
tables.t = { public = true, publisher = "a" }
"""
DRIVER_DIRECTORY = Path(__file__).parent / "drivers"
JDBC_JAR = Path("/usr/share/java/postgresql.jar")
# Debian's packages provide asyncpg and pgJDBC.
REQUIRED_PATHS = {"asyncpg": Path("/usr/lib/python3/dist-packages/asyncpg"), "jdbc": JDBC_JAR}
COMMANDS = {
    "psycopg": [sys.executable, DRIVER_DIRECTORY / "python_client.py", "psycopg"],
    "asyncpg": ["/usr/bin/python3", DRIVER_DIRECTORY / "python_client.py", "asyncpg"],
    "jdbc": ["java", "-Duser.timezone=Asia/Tokyo", "-cp", JDBC_JAR, DRIVER_DIRECTORY / "JdbcClient.java"],
}
CONNECTION_COUNT = 4
CAST_ADVICE = re.compile(r"(42P18|22P02) .*write .*\$\d+::\w+")

Statement = tuple[str, tuple[str, ...]]
Outcome = str | list[list[str | None]]


@pytest.fixture(scope="module")
def postgres_url() -> Iterator[str]:
    user = "nobody" if os.geteuid() == 0 else None  # PostgreSQL does not run as root
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        if user:
            shutil.chown(directory, user)

        def run_program(name: str, *arguments: str) -> None:
            command = [Path(sys.executable).parent / name, "-D", f"{directory}/data", *arguments]
            subprocess.run(command, user=user, cwd=directory, check=True, timeout=TIMEOUT_SECONDS)

        address = reserve_address(stack)
        run_program("initdb", "--auth=trust", "--username=reference", "--no-sync", "--no-locale", "-EUTF8")
        options = "-h {} -p {} -k ''".format(*address.split(":"))
        run_program("pg_ctl", "start", "-l", "log", "-o", options, "-t", str(TIMEOUT_SECONDS))
        stack.callback(run_program, "pg_ctl", "stop", "-m", "immediate")
        url = f"postgresql://{address}/postgres?user=reference"
        with psycopg.connect(url) as connection:
            connection.execute(f"{SCHEMA} INSERT INTO t {ROWS_SQL}")
        yield url


@pytest.fixture(scope="module")
def tercet_url(executable: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    tercet = Tercet(executable, tmp_path_factory.mktemp("parameters"))
    (tercet.directory / "schema.sql").write_text(SCHEMA)
    (tercet.directory / "federation.toml").write_text(POLICY)
    duckdb.sql(ROWS_SQL).write_parquet(str(tercet.directory / "t.parquet"))
    exports = tercet.run("dev", "up", "--federation=federation.toml", "--workers=1").stdout
    try:
        tercet.environment["TERCET_CONFIG"] = str(tercet.directory / ".tercet/a/user.toml")
        tercet.run("snapshot", "add", "t", "t.parquet")
        address = urlsplit(re.findall(r"postgresql://\S+", exports)[0]).netloc.split("@")[1]
        token = quote(tercet.run("token").stdout.strip(), safe="")
        yield f"postgresql://{address}/tercet?user=user&sslmode=require&password={token}"
    finally:
        tercet.run("dev", "down", expected_exit_code=None)


def execute_statements(
    driver: str, url: str, statements: list[Statement], is_reference: bool = False
) -> dict[Statement, list[Outcome]]:
    lines = []
    for sql, values in statements:
        sql = re.sub(r"\{(.*?)\}", r"\1" if is_reference else "", sql)
        if driver == "jdbc":
            values = tuple(values[int(number) - 1] for number in re.findall(r"\$(\d+)", sql))
            sql = re.sub(r"\$\d+", "?", sql)
        lines.append("\t".join([sql, *values]))
    command = [*COMMANDS[driver], f"jdbc:{url}&prepareThreshold=2" if driver == "jdbc" else url]
    output = subprocess.check_output(command, input="\n".join(lines), text=True, timeout=TIMEOUT_SECONDS)
    return dict(zip(statements, map(json.loads, output.splitlines()), strict=True))


def list_statements(cases: dict[str, list[str | tuple[str, ...]]]) -> list[Statement]:
    return [(sql, (value,) if isinstance(value, str) else value) for sql in cases for value in cases[sql]]


def normalize_rows(rows: list[list[str | None]]) -> list[list[str | None]]:
    """Keeps 9 decimal digits, since a sum of DOUBLEs depends on its order."""
    return [[text and re.sub(r"(\.\d{9})\d+$", r"\1", text) for text in row] for row in rows]


def is_permitted_outcome(outcome: Outcome, expected: Outcome, is_refusable: bool) -> bool:
    if isinstance(outcome, list):
        return isinstance(expected, list) and normalize_rows(outcome) == normalize_rows(expected)
    if isinstance(expected, list):
        return is_refusable and bool(CAST_ADVICE.match(outcome))
    has_same_error_class = outcome[:2] == expected[:2]
    return has_same_error_class or bool(CAST_ADVICE.match(outcome))


def is_altered_by_asyncpg(statement: Statement, expected: Outcome, exact: Outcome, outcome: Outcome) -> bool:
    if isinstance(expected, str):
        return "invalid input for query argument" in expected and isinstance(outcome, list)
    has_fraction = any(re.match(r"(decimal|double):.*\.|timestamp:", value) for value in statement[1])
    return has_fraction and not is_permitted_outcome(expected, exact, is_refusable=False)


@pytest.mark.parametrize("driver", COMMANDS)
def test_outcomes_equal_those_of_postgresql(driver: str, postgres_url: str, tercet_url: str) -> None:
    if driver in REQUIRED_PATHS and not REQUIRED_PATHS[driver].exists():
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test(f"{REQUIRED_PATHS[driver]} is not installed")
    refusable_statements = list_statements(REFUSABLE_CASES)
    statements = list_statements(ANSWERED_CASES) + refusable_statements
    with ThreadPoolExecutor() as pool:
        parts = [
            pool.submit(execute_statements, driver, tercet_url, statements[offset::CONNECTION_COUNT])
            for offset in range(CONNECTION_COUNT)
        ]
        expected_outcomes = execute_statements(driver, postgres_url, statements, is_reference=True)
    if driver == "asyncpg":
        # Where asyncpg truncates a value for PostgreSQL, the rows must be those of the whole value. Where it
        # rejects one, they may be.
        exact_outcomes = execute_statements("psycopg", postgres_url, statements, is_reference=True)
        outcomes = {statement: outcome for part in parts for statement, (outcome,) in part.result().items()}
        for statement in statements:
            (expected,) = expected_outcomes[statement]
            if is_altered_by_asyncpg(statement, expected, exact_outcomes[statement][0], outcomes[statement]):
                expected_outcomes[statement] = exact_outcomes[statement]
                refusable_statements.append(statement)
    answered_count = sum(isinstance(outcomes[0], list) for outcomes in expected_outcomes.values())
    assert answered_count > len(statements) / 2
    differences = [
        f"{statement}: {outcome} instead of {expected}"
        for part in parts
        for statement, outcomes in part.result().items()
        for outcome, expected in zip(outcomes, expected_outcomes[statement], strict=True)
        if not is_permitted_outcome(outcome, expected, statement in refusable_statements)
    ]
    assert not differences, "\n".join(dict.fromkeys(differences))
