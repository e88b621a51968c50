"""Real PostgreSQL clients against the coordinators of one running federation."""

import datetime
import json
import signal
import struct
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas
import psycopg
import pytest
import sqlalchemy

from harness import TIMEOUT_SECONDS, wait_until
from postgres_harness import PostgresFederation

PSQL = Path(sys.executable).parent / "psql"
SCRIPT = """-- Totals; by region.
SELECT region, /* a /* nested */ comment */
       sum(amount) AS total   -- in euros

FROM sales
GROUP BY region ORDER BY region;
"""
ALL_TYPES = """
    SELECT count(*) AS n, sum(sale_id) AS id_sum, sum(amount) * 1000000000000.000001 AS scaled,
        min(amount) AS low, max(sale_id) / 8 AS ratio, max(region) AS region, max(sale_id) > 5 AS is_large,
        DATE '1999-12-31' + min(sale_id)::INTEGER AS day, max(sale_id) FILTER (WHERE sale_id < 0) AS missing
    FROM sales
"""


@pytest.fixture
def connection(server: PostgresFederation) -> Iterator[psycopg.Connection[Any]]:
    with psycopg.connect(server.url) as connection:
        yield connection


def run_psql(server: PostgresFederation, *arguments: object) -> str:
    command = [str(PSQL), "-XA", "-vON_ERROR_STOP=1", server.url, *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
    assert process.returncode == 0, process.stderr
    return process.stdout


def get_states(server: PostgresFederation, batch_id: str) -> list[str]:
    with psycopg.connect(server.url) as connection:
        return [row[2] for row in connection.execute("SELECT * FROM tercet.status()") if row[0] == batch_id]


@contextmanager
def pause_worker(server: PostgresFederation) -> Iterator[None]:
    """No query finishes meanwhile."""
    server.tercet.run("dev", "pause", "south/worker1")
    try:
        yield
    finally:
        server.tercet.run("dev", "resume", "south/worker1")


@pytest.mark.smoke
def test_psql_lists_and_describes_tables(server: PostgresFederation) -> None:
    assert "public|sales|table|tercet" in run_psql(server, "-c", r"\dt")
    assert "private, from north, south" in run_psql(server, "-c", r"\dt+ sal*")
    for command in (r"\d sales", r"\d+ public.sales"):
        description = run_psql(server, "-c", command)
        assert "sale_id|bigint||not null|" in description
        assert "amount|numeric(9,2)|||" in description


def test_psql_lists_databases_roles_and_functions(server: PostgresFederation) -> None:
    assert run_psql(server, "-tc", r"\l").startswith("tercet|tercet|UTF8|")
    assert run_psql(server, "-tc", r"\du") == "tercet|Cannot login\n"
    assert run_psql(server, "-tc", r"\df") == ""


def test_a_table_name_may_have_its_schema(server: PostgresFederation) -> None:
    path = server.approve_query("qualified", "SELECT max(public.sales.sale_id) FROM public.sales")
    assert run_psql(server, "-tf", path) == "499\n"


def test_psql_runs_an_approved_file_whose_layout_it_alters(server: PostgresFederation) -> None:
    path = server.approve_query("script", SCRIPT)
    assert run_psql(server, "--csv", "-f", path) == server.data.compute_expected_csv(path)
    server.tercet.run("revoke", "--as=north", path)
    with pytest.raises(AssertionError, match="not approved by north"):
        run_psql(server, "-f", path)


def test_repeated_column_names_become_distinct(server: PostgresFederation) -> None:
    path = server.approve_query("repeated", "SELECT count(*) AS n, max(sale_id) AS n FROM sales")
    assert server.tercet.run("run", "--format=csv", path).stdout == "n,n_1\n1000,499\n"
    assert run_psql(server, "--csv", "-f", path) == "n,n_1\n1000,499\n"


def test_explain_equals_the_command_and_admits_nothing(server: PostgresFederation) -> None:
    path = server.data.write_query("query", "SELECT max(amount) FROM sales")
    batch_count = server.count_batches()
    assert run_psql(server, "-tc", f"EXPLAIN {path.read_text()}") == server.tercet.run("explain", path).stdout
    plan = json.loads(run_psql(server, "-tc", f"EXPLAIN (FORMAT JSON) {path.read_text()};"))
    assert plan == json.loads(server.tercet.run("explain", "--format=json", path).stdout)
    assert server.count_batches() == batch_count


@pytest.mark.parametrize("is_binary", [False, True])
def test_answers_keep_their_types(
    server: PostgresFederation, connection: psycopg.Connection[Any], is_binary: bool
) -> None:
    server.approve_query("types", ALL_TYPES)
    assert connection.execute(ALL_TYPES, binary=is_binary).fetchall() == server.compute_expected_rows(
        ALL_TYPES
    )


@pytest.mark.smoke
@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("is_binary", [False, True])
def test_parameters_round_trip(
    connection: psycopg.Connection[Any], placeholder: str, is_binary: bool
) -> None:
    values = [
        *(None, True, -7, 2**31, -(2**63), 10**37, 0.1, -1e300, float("inf"), "", "it's; -- $1 \\ é"),
        *map(Decimal, ["0.00", "-0.0001", "1E+3", "10000.10", "-1234567890123456789012345678.9012345678"]),
        *(
            datetime.date(1, 1, 1),
            datetime.date(2024, 2, 29),
            datetime.datetime(1969, 12, 31, 23, 59, 59, 120),
        ),
    ]
    sql = "SELECT " + ", ".join([placeholder] * len(values))
    assert connection.execute(sql, values, binary=is_binary).fetchone() == tuple(values)


def test_an_approval_covers_the_values_of_parameters(
    server: PostgresFederation, connection: psycopg.Connection[Any]
) -> None:
    template = "SELECT sum(amount) FROM sales WHERE region = %s AND amount > %s AND sale_id < %s"
    sql = template % ("'EU'", "12.50", 400)
    server.approve_query("parameters", sql)
    connection.execute("SET tercet.batch_id = %s", ["parameters"])
    for _ in range(8):  # psycopg prepares the statement after five executions
        rows = connection.execute(template, ["EU", Decimal("12.50"), 400]).fetchall()
        assert rows == server.compute_expected_rows(sql)
    connection.execute("RESET tercet.batch_id")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="not approved"):
        connection.execute(template, ["US", Decimal("12.50"), 400])


def test_preparing_and_describing_admit_nothing(
    server: PostgresFederation, connection: psycopg.Connection[Any]
) -> None:
    batch_count = server.count_batches()
    connection.pgconn.prepare(b"totals", server.data.totals_query.read_bytes())
    description = connection.pgconn.describe_prepared(b"totals")
    assert [description.fname(index) for index in range(description.nfields)] == [b"region", b"n", b"total"]
    assert server.count_batches() == batch_count


def test_a_reconnect_releases_no_second_answer(server: PostgresFederation) -> None:
    sql = server.data.totals_query.read_text()
    url = server.url + "&options=-ctercet.batch_id%3Dmonthly"
    batch_count = server.count_batches()
    with pause_worker(server), subprocess.Popen([PSQL, "-X", url, "-c", sql]) as process:
        wait_until(lambda: get_states(server, "monthly") == ["running"])
        process.kill()
    for text in (sql, f"\n{sql};"):
        with psycopg.connect(url) as connection:
            assert connection.execute(text).fetchall() == server.compute_expected_rows(sql)
    with (
        psycopg.connect(url) as connection,
        pytest.raises(psycopg.ProgrammingError, match="exists with other"),
    ):
        connection.execute(server.data.customers_query.read_text())
    assert server.count_batches() == batch_count + 1


@pytest.mark.smoke
def test_answers_are_fetched_by_id(server: PostgresFederation, connection: psycopg.Connection[Any]) -> None:
    sql = server.data.totals_query.read_text()
    notices: list[str] = []
    connection.add_notice_handler(lambda notice: notices.append(str(notice.message_primary)))
    rows = connection.execute(sql).fetchall()
    [(batch_id,)] = connection.execute("SHOW tercet.last_batch_id").fetchall()
    assert notices[0] == f"batch ID: {batch_id}"
    assert connection.execute("SELECT * FROM tercet.answer(%s)", [batch_id]).fetchall() == rows

    server.tercet.run("submit", "--batch-id=both", server.data.customers_query, server.data.totals_query)
    assert connection.execute("SELECT * FROM tercet.answer('both', 'totals')").fetchall() == rows
    with pytest.raises(psycopg.errors.UndefinedObject, match="2 queries"):
        connection.execute("SELECT * FROM tercet.answer('both')")
    with (
        psycopg.connect(server.get_url("north")) as other,
        pytest.raises(psycopg.Error, match="only users of office"),
    ):
        other.execute("SELECT * FROM tercet.answer('both', 'totals')")


def test_psql_cancels_on_interrupt(server: PostgresFederation) -> None:
    arguments = ["-c", "SET tercet.batch_id = 'interrupted'", "-f", str(server.data.totals_query)]
    with (
        pause_worker(server),
        subprocess.Popen([PSQL, "-X", server.url, *arguments], stderr=subprocess.PIPE, text=True) as process,
    ):
        wait_until(lambda: get_states(server, "interrupted") == ["running"])
        process.send_signal(signal.SIGINT)
        assert "query cancelled" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert get_states(server, "interrupted") == ["cancelled"]


@pytest.mark.smoke
def test_psycopg_cancels_and_continues(
    server: PostgresFederation, connection: psycopg.Connection[Any]
) -> None:
    def cancel_when_running() -> None:
        wait_until(lambda: get_states(server, "stopped") == ["running"])
        connection.cancel_safe()

    connection.execute("SET tercet.batch_id TO stopped")
    with pause_worker(server), ThreadPoolExecutor() as pool:
        cancellation = pool.submit(cancel_when_running)
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(server.data.totals_query.read_text())
        cancellation.result()
    assert get_states(server, "stopped") == ["cancelled"]
    assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_pandas_reads_through_sqlalchemy(server: PostgresFederation) -> None:
    engine = sqlalchemy.create_engine(
        server.url.replace("postgresql:", "postgresql+psycopg:"), pool_pre_ping=True
    )
    inspector = sqlalchemy.inspect(engine)
    assert inspector.get_table_names() == ["sales"]
    assert inspector.get_schema_names() == ["public"]
    table = sqlalchemy.Table("sales", sqlalchemy.MetaData(), autoload_with=engine)
    assert [str(column.type) for column in table.columns] == ["BIGINT", "TEXT", "TEXT", "NUMERIC(9, 2)"]

    sql = "SELECT region, sum(amount) FROM sales WHERE region LIKE 'E%' AND sale_id % 2 = 0 GROUP BY 1"
    server.approve_query("percent", sql)
    frame = pandas.read_sql(sqlalchemy.text(sql), engine, coerce_float=False)
    assert list(frame.itertuples(index=False, name=None)) == server.compute_expected_rows(sql)
    columns = pandas.read_sql(
        "SELECT column_name FROM information_schema.columns ORDER BY ordinal_position", engine
    )
    assert list(columns.column_name) == ["sale_id", "customer", "region", "amount"]
    engine.dispose()


def test_a_query_pins_an_older_snapshot(
    server: PostgresFederation, connection: psycopg.Connection[Any]
) -> None:
    def get_latest_version() -> int:
        snapshots = json.loads(server.tercet.run("snapshot", "list", "--format=json").stdout)
        return max(snapshot["version"] for snapshot in snapshots if snapshot["owner"] == "north")

    sql = "SELECT count(*) FROM sales"
    old_version = get_latest_version()
    server.tercet.run(
        "approve", "--as=north", f"--snapshot={old_version}", server.approve_query("count", sql)
    )
    server.tercet.run("snapshot", "add", "--as=north", "--empty", "sales")
    try:
        assert connection.execute(sql).fetchall() == [(500,)]
        connection.execute(f"SET tercet.snapshots = '{old_version}'")
        assert connection.execute(sql).fetchall() == [(1000,)]
    finally:
        server.tercet.run("snapshot", "drop", "--as=north", get_latest_version())


@pytest.mark.parametrize(
    "template",
    [
        "SELECT * FROM read_text('{input_path}')",
        "SELECT * FROM '{input_path}'",
        'WITH "{input_path}" AS (FROM "{input_path}") FROM "{input_path}"',
        "SELECT * FROM sales, read_csv('{input_path}')",
        "SELECT * FROM query('FROM read_csv(''{input_path}'')')",
        "SELECT * FROM glob('{input_path}')",
        "SELECT * FROM duckdb_settings()",
        "SELECT * FROM pg_settings",
        "WITH pg_settings AS (FROM pg_settings) FROM pg_settings",
        "SELECT system.main.current_setting('home_directory')",
        "SELECT main.current_setting('home_directory')",
        "COPY (SELECT 1) TO '{output_path}'",
        "ATTACH '{output_path}'",
        "SET enable_external_access = true",
        "DROP TABLE pg_class",
    ],
)
def test_sql_reaches_no_file_or_configuration(
    connection: psycopg.Connection[Any], tmp_path: Path, template: str
) -> None:
    input_path, output_path = tmp_path / "input.csv", tmp_path / "output.db"
    input_path.write_text("name\nconfidential\n")
    with pytest.raises((psycopg.ProgrammingError, psycopg.NotSupportedError)) as failure:
        connection.execute(template.format(input_path=input_path, output_path=output_path))
    assert "confidential" not in str(failure.value)
    assert not output_path.exists()
    assert connection.execute("SELECT relname FROM pg_class").fetchall() == [("sales",)]


@pytest.mark.parametrize("cursor_factory", [psycopg.Cursor, psycopg.ClientCursor])
def test_parameters_bind_an_approved_template(
    server: PostgresFederation, cursor_factory: type[psycopg.Cursor[Any]]
) -> None:
    sql = "SELECT count(*) FROM sales WHERE amount > {} AND region = {} AND year({}) = 2027"
    declarations = (
        "-- param $minimum DECIMAL(9,2) BETWEEN -50 AND 500\n-- param $region VARCHAR IN ('EU', 'US')\n"
        "-- param $day DATE BETWEEN '2027-01-01' AND '2027-12-31'\n"
    )
    path = server.data.write_query("template", declarations + sql.format("$minimum", "$region", "$day"))
    for owner in ["north", "south"]:
        server.tercet.run("approve", f"--as={owner}", "--allow-changed-inputs", path)
    statement, day = sql.format("%s", "%s", "%s"), datetime.date(2027, 1, 8)
    with psycopg.connect(server.url, autocommit=True, cursor_factory=cursor_factory) as connection:
        for minimum in [-20, 300]:
            expected_rows = server.compute_expected_rows(sql.format(minimum, "'EU'", f"DATE '{day}'"))
            assert connection.execute(statement, [minimum, "EU", day]).fetchall() == expected_rows
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="minimum"):
            connection.execute(statement, [501, "EU", day])


def test_a_described_statement_has_inferred_parameter_types(connection: psycopg.Connection[Any]) -> None:
    sql = b"SELECT 1 FROM sales WHERE sale_id > $1 AND amount < $2 AND region = $3 AND year($4::DATE) = 1"
    for listed_types, first_name in (([0] * 4, "int8"), (None, "numeric")):
        connection.pgconn.prepare(b"", sql, listed_types)
        description = connection.pgconn.describe_prepared(b"")
        names = [psycopg.postgres.types[description.param_type(index)].name for index in range(4)]
        assert names == [first_name, "numeric", "text", "date"]


def test_the_messages_of_asyncpg_work(
    server: PostgresFederation, connection: psycopg.Connection[Any]
) -> None:
    """It prepares without types, sends binary arguments, and resets pooled sessions."""
    sql = "SELECT count(*) FROM sales WHERE sale_id > {} AND DATE '2000-01-01' + sale_id::INTEGER < {}"
    bound_sql = sql.format(20, "DATE '2000-02-10'")
    server.approve_query("asyncpg", bound_sql)
    connection.pgconn.prepare(b"asyncpg", sql.format("$1", "$2").encode())
    connection.pgconn.describe_prepared(b"asyncpg")
    arguments = [struct.pack("!hhHHH", 1, 0, 0, 0, 20), struct.pack("!q", 40 * 86_400_000_000)]
    result = connection.pgconn.exec_prepared(b"asyncpg", arguments, param_formats=[1, 1], result_format=1)
    assert not result.error_message
    assert [struct.unpack("!q", result.get_value(0, 0) or b"")] == server.compute_expected_rows(bound_sql)
    connection.execute("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;")


@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        (
            "SELECT typinput = 'pg_catalog.array_in'::regproc, typlen FROM pg_type WHERE typname = 'name'",
            [(False, 64)],
        ),
        (
            "SELECT s.r FROM pg_catalog.generate_series(1, array_upper(current_schemas(true), 1)) AS s(r)",
            [(1,), (2,)],
        ),
        (
            "SELECT word FROM pg_get_keywords() WHERE word LIKE 'qu%' "
            "AND word <> ALL ('{quarter,quarters,\"quote\"}'::text[])",
            [("qualify",)],
        ),
        (
            "SELECT trim(both '3' from setting) FROM pg_catalog.pg_settings WHERE name = 'max_index_keys'",
            [("2",)],
        ),
        (
            "SELECT confkey[1], confupdtype, condeferred, indisclustered, reltuples, prorettype "
            "FROM pg_constraint, pg_index, pg_class, pg_proc",
            [],
        ),
    ],
)
def test_the_metadata_queries_of_jdbc_work(
    connection: psycopg.Connection[Any], sql: str, expected_rows: list[tuple[Any, ...]]
) -> None:
    assert connection.execute(sql).fetchall() == expected_rows


def test_a_long_series_is_refused(connection: psycopg.Connection[Any]) -> None:
    with pytest.raises(psycopg.Error, match="at most 1000 rows"):
        connection.execute("SELECT count(*) FROM generate_series(1, 1001)")


def test_the_constructs_of_jdbc_work(connection: psycopg.Connection[Any]) -> None:
    sql = (
        "SELECT replace((pg_catalog.current_schemas(true))[1], 'pg_temp_', 'pg_toast_temp_'), "
        "'pg_class'::regclass, coalesce(%s, DATE '2000-01-01'), %s"
    )
    assert connection.execute(sql, ["2027-01-08 +01"] * 2).fetchall() == [
        ("pg_catalog", 1259, datetime.date(2027, 1, 8), "2027-01-08 +01")
    ]
