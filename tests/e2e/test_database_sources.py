"""`tercet snapshot add --source` from PostgreSQL, and from DuckDB as another ADBC driver."""

import duckdb
import psycopg
import pytest

from harness import wait_until
from source_harness import ENVIRONMENTS, PASSWORD, PROGRAMS, WORKERS, run_postgresql, run_source_federation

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
        connection.execute(f"CREATE TABLE sales AS {SALES}")
    uri = bank.write_credential("uri", str(tmp_path / "core.duckdb"))
    driver = PROGRAMS.parent / "lib" / "libduckdb.so"
    bank.declare_source("adbc", kind="adbc", driver=driver, entrypoint="duckdb_adbc_init", uri=uri)
    bank.add_snapshot("sales")
    assert bank.query_row() == TOTALS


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
