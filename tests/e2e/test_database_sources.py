"""`tercet snapshot add --source` from PostgreSQL, and from DuckDB as another ADBC driver."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg
import pytest

from harness import wait_until
from source_harness import (
    ENVIRONMENTS,
    PASSWORD,
    PROGRAMS,
    ROOT,
    WORKERS,
    run_postgresql,
    run_source_federation,
)

DRIVER = ENVIRONMENTS / "adbc" / "lib" / "libadbc_driver_postgresql.so"
SALES = """
    SELECT id AS sale_id, 'Müller ' || id % 7 AS "Customer", 'EU' AS region,
        (id * 0.01)::numeric(9, 2) AS amount,
        DATE '9999-12-31' AS due_date, TIMESTAMPTZ '2026-01-01 01:00:00.000001+01' AS sold_at
    FROM generate_series(1, 5000) AS ids(id)
"""
TOTALS = "5000,125025.00"


@pytest.fixture(scope="module")
def bank(executable, tmp_path_factory):
    columns = ", due_date DATE, sold_at TIMESTAMP"
    with run_source_federation(executable, tmp_path_factory.mktemp("sources"), columns) as federation:
        yield federation


@pytest.fixture(scope="module")
def postgresql():
    with run_postgresql() as connection_and_uri:
        yield connection_and_uri


@pytest.fixture
def database(bank, postgresql):
    connection, uri = postgresql
    bank.declare_source("adbc", kind="postgresql", driver=DRIVER, uri=bank.write_credential("uri", uri))
    connection.execute(f"DROP TABLE IF EXISTS sales CASCADE; CREATE TABLE sales AS {SALES}")
    return connection


def test_workers_read_exact_values_in_parallel(bank, database):
    assert "5000 rows from 2 files" in bank.add_snapshot("public.sales")
    select_list = "sum(amount), max(due_date), max(sold_at), count(*) FILTER (customer = 'Müller 0')"
    assert bank.query_row(select_list) == "125025.00,9999-12-31,2026-01-01 00:00:00.000001,714"


def test_partitioned_table_is_read_in_parallel_and_a_view_by_one_worker(bank, database):
    database.execute("""
        CREATE TABLE parts (LIKE sales) PARTITION BY RANGE (sale_id);
        CREATE TABLE small_part PARTITION OF parts FOR VALUES FROM (0) TO (900);
        CREATE TABLE large_part PARTITION OF parts DEFAULT;
        INSERT INTO parts TABLE sales;
        CREATE VIEW recent AS SELECT * FROM sales WHERE sale_id > 4000""")
    assert "5000 rows from 2 files" in bank.add_snapshot("parts")
    assert "1000 rows from 1 files" in bank.add_snapshot("recent")
    database.execute("TRUNCATE sales")
    assert ": 0 rows" in bank.add_snapshot("sales")


def test_changes_during_the_read_are_invisible(bank, database):
    with bank.pause_after_plan("sales"):
        database.execute("UPDATE sales SET amount = 0; DELETE FROM sales WHERE sale_id < 9")
        with pytest.raises(psycopg.errors.LockNotAvailable), database.transaction():
            database.execute("LOCK TABLE sales NOWAIT")
    assert bank.query_row() == TOTALS
    sessions = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'"
    wait_until(lambda: database.execute(sessions).fetchone() == (1,))


@pytest.mark.parametrize("failure", ["1 / (sale_id - 4900) = 0", "pg_terminate_backend(pg_backend_pid())"])
def test_failure_after_some_rows_adds_nothing(bank, database, failure):
    condition = f"CASE WHEN sale_id < 4900 THEN true ELSE {failure} END"
    database.execute(f"CREATE VIEW failing AS SELECT * FROM sales WHERE {condition}")
    snapshots = bank.tercet.run("snapshot", "list", "--as=north").stdout.count("\n")
    assert "cannot read failing of source bank" in bank.add_snapshot("failing", expected_exit_code=3)
    assert bank.tercet.run("snapshot", "list", "--as=north").stdout.count("\n") == snapshots


def test_blocked_source_times_out(bank, database):
    with database.transaction():
        database.execute("LOCK TABLE sales")
        assert "no snapshot was logged" in bank.add_snapshot("sales", "--timeout=2", expected_exit_code=3)


def test_invalid_rows_and_locations_are_refused(bank, database):
    database.execute("UPDATE sales SET region = 'XX' WHERE sale_id = 5000")
    error = bank.add_snapshot("sales", expected_exit_code=1)
    assert "sales (shard 1)" in error and "XX is outside the declared domain" in error
    assert "no such table" in bank.add_snapshot("missing", expected_exit_code=1)
    assert "must name a table or view" in bank.add_snapshot("sales WHERE true", expected_exit_code=1)


def test_only_declared_credentials_are_used_and_none_is_quoted(bank, postgresql):
    uri = postgresql[1]
    for credential, exit_code, expected_error in [
        (uri, 1, "uri must be { file"),
        ({"environment": "UNSET"}, 1, "UNSET, which supplies uri, is unset"),
        (bank.write_credential("incomplete", uri.replace(f":{PASSWORD}", "")), 3, "no password supplied"),
        (bank.write_credential("malformed", uri.replace("@", "%zz@")), 3, 'percent-encoded token: "***"'),
    ]:
        bank.declare_source("adbc", kind="postgresql", driver=DRIVER, uri=credential)
        assert expected_error in bank.add_snapshot("sales", expected_exit_code=exit_code)


def test_another_adbc_driver_is_loaded(bank, tmp_path):
    with duckdb.connect(tmp_path / "core.duckdb") as connection:
        connection.execute(f"CREATE TABLE sales AS SELECT *, INTERVAL 5 YEAR AS ignored FROM ({SALES})")
    uri = bank.write_credential("uri", str(tmp_path / "core.duckdb"))
    driver = PROGRAMS.parent / "lib" / "libduckdb.so"
    bank.declare_source("adbc", kind="adbc", driver=driver, entrypoint="duckdb_adbc_init", uri=uri)
    bank.add_snapshot("sales")
    assert bank.query_row() == TOTALS


@pytest.mark.parametrize(
    ("value", "expected_text"),
    [
        ("'US'::ENUM('EU', 'US')", "US"),
        ("7::UHUGEINT", "7"),
        ("'infinity'::TIMESTAMP_S", None),
        ("'10:00:00+02'::TIMETZ", None),
        (f"'{2**128 - 1}'::UHUGEINT", None),
    ],
)
def test_duckdb_value_is_unchanged_or_refused(bank, tmp_path, value, expected_text):
    column = "sale_id" if "UHUGEINT" in value else "region" if expected_text else "sold_at"
    with duckdb.connect(tmp_path / "core.duckdb") as connection:
        connection.execute(
            f"CREATE TABLE sales AS SELECT * REPLACE ({value} AS {column}) FROM ({SALES}) LIMIT 1"
        )
    uri = bank.write_credential("uri", str(tmp_path / "core.duckdb"))
    driver = PROGRAMS.parent / "lib" / "libduckdb.so"
    bank.declare_source("adbc", kind="adbc", driver=driver, entrypoint="duckdb_adbc_init", uri=uri)
    if expected_text is None:
        assert "cast it to VARCHAR in a view" in bank.add_snapshot("sales", expected_exit_code=1)
        return
    bank.add_snapshot("sales")
    assert bank.query_row(f"count(*) FILTER ({column} = '{expected_text}') AS n") == "1"


def test_duckdb_type_is_converted_or_a_user_error(executable, tmp_path):
    values = {
        "duration": "INTERVAL '900 years -2562046 hours'",
        "period": "{'TIMESTAMP_START': 1}",
        "tags": "['TIMESTAMP_S, BIT'::ENUM('TIMESTAMP_S, BIT')]",
        "customer": "'Alder'",
    }
    refused_values = [
        ("customer", "union_value(a := 1)"),
        ("customer", "1::VARIANT"),
        ("customer", "'00000001'::BIT"),
        ("customer", "7::BIGNUM"),
        ("customer", "'POINT (0 0)'::GEOMETRY"),
        ("tags", "['POINT (0 0)'::GEOMETRY('OGC:CRS84')]"),
        ("tags", "[INTERVAL 1 DAY]"),
        ("tags", "['infinity'::TIMESTAMP_S]"),
        ("duration", "INTERVAL '3000000 hours'"),
    ]
    with duckdb.connect(tmp_path / "core.duckdb") as connection:
        items = ", ".join(f"{value} AS {column}" for column, value in values.items())
        connection.execute(f"""
            CREATE VIEW sales AS
            SELECT 1 AS sale_id, 'EU' AS region, 1 AS amount, 1::VARIANT AS ignored, {items}""")
        for index, (column, value) in enumerate(refused_values):
            connection.execute(f"CREATE VIEW v{index} AS SELECT * REPLACE ({value} AS {column}) FROM sales")
    columns = ", duration INTERVAL, period STRUCT(TIMESTAMP_START INTEGER), tags VARCHAR[]"
    with run_source_federation(executable, tmp_path, columns) as bank:
        uri = bank.write_credential("uri", str(tmp_path / "core.duckdb"))
        driver = PROGRAMS.parent / "lib" / "libduckdb.so"
        bank.declare_source("adbc", kind="adbc", driver=driver, entrypoint="duckdb_adbc_init", uri=uri)
        for index, (column, _) in enumerate(refused_values):
            error = bank.add_snapshot(f"v{index}", expected_exit_code=1)
            assert f"column {column} " in error and "cast it to VARCHAR in a view" in error
        bank.add_snapshot("sales")
        assert bank.query_row(f"count(*) FILTER (duration = {values['duration']}) AS n") == "1"


def test_failed_append_of_a_source_does_not_call_a_repetition_safe(bank, database):
    bank.tercet.run("dev", "kill", f"north/{WORKERS[1]}")
    messages = []

    def has_requested_commit():
        messages.append(bank.add_snapshot("sales", "--append", "--timeout=3", expected_exit_code=3))
        return "may have been logged" in messages[-1]

    try:
        wait_until(has_requested_commit)
    finally:
        bank.tercet.run("dev", "restart", f"north/{WORKERS[1]}")
    assert "only if `tercet snapshot list` shows no new version" in messages[-1]


def test_append_without_a_receipt_is_not_repeated_from_a_changed_source(executable, tmp_path):
    """A coordinator whose client got no confirmation has no receipt either."""
    path = tmp_path / "core.duckdb"

    def append_rows(location, ids, *options, expected_exit_code=0):
        with duckdb.connect(path) as connection:
            rows = f"SELECT * FROM ({SALES}) WHERE sale_id BETWEEN {ids[0]} AND {ids[1]}"
            connection.execute(f"CREATE OR REPLACE TABLE {location} AS {rows}")
        return bank.add_snapshot(location, "--append", *options, expected_exit_code=expected_exit_code)

    def remove_receipts():
        for directory in list((tmp_path / ".tercet" / "north").rglob("append_receipts")):
            shutil.rmtree(directory)

    with run_source_federation(executable, tmp_path, has_unique_key=False) as bank:
        uri = bank.write_credential("uri", str(path))
        driver = PROGRAMS.parent / "lib" / "libduckdb.so"
        bank.declare_source("adbc", kind="adbc", driver=driver, entrypoint="duckdb_adbc_init", uri=uri)
        bank.tercet.run("snapshot", "add", "sales", "--as=north", "--empty")
        append_rows("today", (1, 100))
        assert "201 rows in all" in append_rows("today", (1, 101))  # the first append was confirmed
        remove_receipts()
        append_rows("other", (1, 50))
        for ids, shared_row_count in [((1, 102), 101), ((30, 60), 31), ((81, 2000), 21)]:
            assert f"error: {shared_row_count} of the" in append_rows("today", ids, expected_exit_code=1)
        assert "within the last 12 hours" in append_rows("today", (501, 601), expected_exit_code=1)
        assert "351 rows in all" in append_rows("today", (97, 196), "--as-of=2026-01-01")
        remove_receipts()
        assert "452 rows in all" in append_rows("today", (97, 197), "--as-of=2026-01-02")
        remove_receipts()
        assert "554 rows in all" in append_rows("today", (97, 198), "--allow-duplicate-files")


def test_append_that_fails_after_its_commit_is_not_repeated_from_a_changed_source(executable, tmp_path):
    path = tmp_path / "core.duckdb"

    def write_source(row_count):
        with duckdb.connect(path) as connection:
            connection.execute(
                f"CREATE OR REPLACE TABLE today AS FROM ({SALES}) ORDER BY sale_id LIMIT {row_count}"
            )

    with run_source_federation(executable, tmp_path, has_unique_key=False) as bank:
        uri = bank.write_credential("uri", str(path))
        driver = PROGRAMS.parent / "lib" / "libduckdb.so"
        bank.declare_source("adbc", kind="adbc", driver=driver, entrypoint="duckdb_adbc_init", uri=uri)
        bank.tercet.run("snapshot", "add", "sales", "--as=north", "--empty")
        write_source(100)
        arguments = (*bank.list_arguments("today"), "--append")
        with open("/dev/full", "w") as full_device:
            process = bank.tercet.start(*arguments, stdout=full_device, stderr=subprocess.PIPE)
            error = process.communicate()[1]
        write_source(101)
        assert "error: 100 of the 101 rows" in bank.add_snapshot("today", "--append", expected_exit_code=1)
        assert process.returncode == 3 and "the snapshot was logged" in error


def test_read_starts_again_after_a_worker_restart(bank, database):
    with bank.pause_after_plan("sales"):
        bank.tercet.run("dev", "restart", f"north/{WORKERS[0]}")
    assert bank.query_row() == TOTALS


def test_partition_that_is_attached_during_the_read_is_invisible(bank, database):
    database.execute("""
        CREATE TABLE history (LIKE sales) PARTITION BY RANGE (sale_id);
        CREATE TABLE yesterday PARTITION OF history FOR VALUES FROM (0) TO (9000);
        INSERT INTO history TABLE sales;
        CREATE TABLE today AS TABLE sales;
        UPDATE today SET sale_id = sale_id + 9000""")
    with bank.pause_after_plan("history"):
        database.execute("ALTER TABLE history ATTACH PARTITION today DEFAULT")
    assert bank.query_row() == TOTALS


def test_domain_is_read_as_its_base_type(bank, database):
    database.execute("""
        CREATE DOMAIN bytes AS bytea;
        CREATE DOMAIN customer_name AS bytes;
        CREATE DOMAIN instant AS timestamptz;
        ALTER DATABASE postgres SET timezone = 'Europe/Berlin';
        ALTER TABLE sales ALTER "Customer" TYPE customer_name USING convert_to("Customer", 'UTF8'),
            ALTER sold_at TYPE instant""")
    bank.add_snapshot("sales")
    select_list = "max(sold_at), count(*) FILTER (customer = 'Müller 0')"
    assert bank.query_row(select_list) == "2026-01-01 00:00:00.000001,714"


def test_source_can_append_and_replace_a_date(bank, database):
    bank.add_snapshot("sales")
    database.execute("UPDATE sales SET sale_id = -sale_id, amount = 1, due_date = '2026-01-02'")
    assert "10000 rows in all" in bank.add_snapshot("sales", "--append")
    assert "already added" in bank.add_snapshot("sales", "--append", expected_exit_code=1)
    database.execute("DELETE FROM sales WHERE sale_id < -10")
    bank.add_snapshot("sales", "--replace=due_date=2026-01-02")
    assert bank.query_row() == "5010,125035.00"


@pytest.fixture(params=["postgresql", "adbc"])
def database_of_each_kind(request, bank, database, postgresql):
    uri = bank.write_credential("uri", postgresql[1])
    bank.declare_source("adbc", kind=request.param, driver=DRIVER, uri=uri)
    return database


def count_sessions(connection, condition):
    sql = f"SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND {condition}"
    return connection.execute(sql).fetchone()[0]


def add_during_reloads(bank, monitor, uri, location, *, expected_exit_code):
    """Each of consecutive transactions reloads `sales`, and commits once the reader and the next one wait."""
    reload_sql = f"BEGIN; TRUNCATE sales; INSERT INTO sales {SALES}"
    is_waiting = "wait_event_type = 'Lock' AND application_name"
    with (
        ThreadPoolExecutor(2) as executor,
        psycopg.connect(uri, autocommit=True, application_name="job") as holder,
        psycopg.connect(uri, autocommit=True, application_name="job") as successor,
    ):
        holder.execute(reload_sql)
        command = executor.submit(bank.add_snapshot, location, expected_exit_code=expected_exit_code)
        while True:
            wait_until(lambda: command.done() or count_sessions(monitor, f"{is_waiting} <> 'job'"))
            if command.done():
                break
            reload = executor.submit(successor.execute, reload_sql)
            wait_until(lambda: count_sessions(monitor, f"{is_waiting} = 'job'"))
            holder.execute("COMMIT")
            reload.result()
            holder, successor = successor, holder
        holder.execute("COMMIT")
        return command.result()


def test_view_has_all_rows_of_a_table_that_is_reloaded(bank, database_of_each_kind, postgresql):
    database_of_each_kind.execute("CREATE VIEW report AS TABLE sales")
    output = add_during_reloads(bank, database_of_each_kind, postgresql[1], "report", expected_exit_code=0)
    assert "5000 rows" in output


def test_reload_of_a_table_that_only_a_function_reads_fails_the_read(bank, database, postgresql):
    database.execute("""
        CREATE FUNCTION read_sales() RETURNS SETOF sales STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY TABLE sales; END';
        CREATE VIEW report AS SELECT * FROM read_sales()""")
    assert "5000 rows" in bank.add_snapshot("report")
    error = add_during_reloads(bank, database, postgresql[1], "report", expected_exit_code=3)
    assert "public.sales was truncated" in error


def test_schema_that_is_swapped_after_the_plan_fails_the_read(bank, database):
    database.execute("""
        CREATE SCHEMA risk; CREATE TABLE risk.loans AS TABLE sales;
        CREATE SCHEMA staging; CREATE TABLE staging.loans (LIKE sales)""")
    with bank.pause_after_plan("risk.loans", expected_error="renamed or replaced during the read"):
        database.execute("""
            INSERT INTO staging.loans TABLE sales;
            ALTER SCHEMA risk RENAME TO retired; ALTER SCHEMA staging RENAME TO risk""")


@pytest.mark.parametrize("kind", ["postgresql", "adbc"])
def test_rows_that_row_level_security_would_hide_refuse_the_table(bank, database, postgresql, kind):
    role = f"{kind}_reader"
    database.execute(f"""
        CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}';
        ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON sales USING (sale_id <= 3000);
        CREATE VIEW invoked WITH (security_invoker) AS TABLE sales;
        CREATE VIEW exempt AS TABLE sales;
        CREATE MATERIALIZED VIEW stored AS TABLE sales;
        GRANT SELECT ON sales, invoked, stored TO {role};
        GRANT SELECT (sale_id, "Customer", region, amount, due_date, sold_at) ON exempt TO {role}""")
    uri = bank.write_credential("uri", postgresql[1].replace("//bank:", f"//{role}:"))
    bank.declare_source("adbc", kind=kind, driver=DRIVER, uri=uri)
    for location in ["sales", "invoked"]:
        assert "row-level security" in bank.add_snapshot(location, expected_exit_code=1)
    for location in ["exempt", "stored"]:
        assert "5000 rows" in bank.add_snapshot(location)


def test_infinite_and_ancient_dates_addresses_and_money_keep_their_values(bank, database_of_each_kind):
    database_of_each_kind.execute("""
        CREATE OR REPLACE VIEW special AS SELECT *, 'EU' AS region, INTERVAL '5 years' AS ignored FROM (VALUES
            (1, '192.0.2.1'::inet, 1234.5::money, 'infinity'::date, '-infinity'::timestamptz),
            (2, '198.51.100.0/24', 1::money, '0044-03-15 BC', '0044-03-15 12:00:00.5+00 BC')
        ) AS rows(sale_id, customer, amount, due_date, sold_at)""")
    bank.add_snapshot("special")
    assert bank.query_row("min(customer), max(customer), sum(amount)") == "192.0.2.1,198.51.100.0/24,1235.50"
    assert bank.query_row("min(due_date), max(due_date), min(sold_at), max(sold_at)") == (
        "0044-03-15 (BC),infinity,-infinity,0044-03-15 (BC) 12:00:00.5"
    )


def test_connector_behind_a_wrapper_releases_its_lock(bank, database, postgresql):
    connector = [ENVIRONMENTS / "adbc" / "bin" / "python", ROOT / "src" / "connectors"]
    command = ["/bin/sh", "-c", '"$@"; exit $?', "wrapper", *connector]
    uri = bank.write_credential("uri", postgresql[1])
    bank.declare_source("adbc", kind="postgresql", driver=DRIVER, uri=uri, command=command)
    bank.add_snapshot("sales")
    wait_until(lambda: count_sessions(database, "pid <> pg_backend_pid()") == 0)


def test_rows_that_arrive_steadily_restart_the_timeout(bank, database):
    database.execute("""
        CREATE VIEW slow AS SELECT * FROM sales
        WHERE CASE WHEN sale_id % 100 = 0 THEN pg_sleep(0.7) IS NOT NULL ELSE true END""")
    assert "5000 rows" in bank.add_snapshot("slow", "--timeout=30")


@pytest.mark.parametrize(
    "values, arrow_type, is_refused",
    [
        ("(1234567.89), ('')", "string", True),
        ("(9007199254740993), (1.5)", "float64", True),
        ("(7), ('text')", "string", False),
        ("(7), (1.5)", "float64", False),
    ],
)
def test_sqlite_column_is_refused_if_its_driver_would_round_a_number(values, arrow_type, is_refused):
    """No environment has that driver, so Python's module runs the check's queries."""
    script = f"""
import sqlite3, types, pyarrow, adbc_source
connection = sqlite3.connect(":memory:")
connection.executescript("CREATE TABLE sales (amount); INSERT INTO sales VALUES {values}")
request = types.SimpleNamespace(location="sales")
database = types.SimpleNamespace(request=request, query_rows=lambda sql: connection.execute(sql).fetchall())
adbc_source.check_sqlite_storage_classes(database, pyarrow.schema([("amount", "{arrow_type}")]))"""
    command = [ENVIRONMENTS / "adbc" / "bin" / "python", "-Bc", script]
    result = subprocess.run(command, cwd=ROOT / "src" / "connectors", capture_output=True, text=True)
    assert (result.returncode != 0, "mixes storage classes" in result.stderr) == (is_refused, is_refused)


def test_numeric_converts_by_its_value(executable, tmp_path, postgresql):
    connection, uri = postgresql
    connection.execute("""
        CREATE TABLE rates AS SELECT 1 AS sale_id, '{"a": 1}'::jsonb AS customer, 'EU' AS region,
            1.500::numeric(9, 3) AS amount, 0.1 AS rate""")
    with run_source_federation(executable, tmp_path, ", rate DOUBLE") as bank:
        bank.declare_source("adbc", kind="adbc", driver=DRIVER, uri=bank.write_credential("uri", uri))
        bank.add_snapshot("rates")
        assert bank.query_row("sum(amount), max(rate), max(length(customer))") == "1.50,0.1,8"
        connection.execute("UPDATE rates SET rate = 9007199254740993")
        assert "a DOUBLE would round" in bank.add_snapshot("rates", expected_exit_code=1)
