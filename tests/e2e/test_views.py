"""Views and macros through the command line and PostgreSQL clients."""

import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import OWNERS
from postgres_clients import run_psql

TERMS = """
CREATE OR REPLACE MACRO net(gross, fee := 1.50) AS gross - fee;
CREATE OR REPLACE VIEW large_sales AS
    SELECT * FROM sales WHERE amount > 500;  -- in euros
CREATE OR REPLACE MACRO large_sales_in(code) AS TABLE SELECT * FROM large_sales WHERE region = code;
"""
REPORT = "SELECT region, sum(net(amount)) AS total\nFROM large_sales GROUP BY 1 ORDER BY 1;\n"


def compute_expected_csv(federation, terms, sql):
    """DuckDB evaluates the CREATE statements itself."""
    return federation.compute_expected_csv(federation.write_query("expected", terms + sql))


def approve_at_owners(server, *arguments):
    return [server.tercet.run("approve", f"--as={owner}", *arguments).stdout for owner in OWNERS]


@pytest.fixture
def terms_path(server):
    """North's copy of TERMS, which the office has stored through psql."""
    run_psql(server.url, "-f", server.data.write_query("terms", TERMS))
    path = server.tercet.directory / "reviewed.sql"
    server.tercet.run("views", "show", "--as=north", "-o", path)
    return path


def test_changed_view_needs_a_new_approval_that_shows_the_difference(server, terms_path):
    tercet = server.tercet
    report = server.data.write_query("report", REPORT)
    assert "amount > 500" in tercet.run("approve", "--dry-run", "--as=north", report).stdout
    assert "pass `--views" in tercet.run("approve", "--as=north", report, expected_exit_code=1).stderr
    assert "changes since" not in approve_at_owners(server, report, "--views", terms_path)[0]
    expected = compute_expected_csv(server.data, TERMS, REPORT)
    assert tercet.run("run", report, "--format=csv", "--batch-id=before").stdout == expected
    assert run_psql(server.url, "--csv", "-f", report) == expected.partition("\n")[2]
    query = server.data.write_query("query", REPORT)
    assert run_psql(server.url, "-c", f"EXPLAIN {REPORT}") == tercet.run("explain", query).stdout

    changed_terms = TERMS.replace("500", "250")
    tercet.run("views", "apply", server.data.write_query("changed", changed_terms))
    assert "not approved by north, south" in tercet.run("run", report, expected_exit_code=1).stderr
    with psycopg.connect(server.url) as connection, pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(REPORT)
    review = json.loads(tercet.run("approve", "--dry-run", "--as=north", "--format=json", report).stdout)[0]
    assert len(review["change"]["hunks"]) == 1
    output = approve_at_owners(server, "--id", review["id"])[0]
    assert "  < FROM sales WHERE amount > 500 " in output and "  > FROM sales WHERE amount > 250 " in output
    changed_expected = compute_expected_csv(server.data, changed_terms, REPORT)
    assert tercet.run("run", report, "--format=csv").stdout == changed_expected != expected
    assert tercet.run("fetch", "before", "--format=csv").stdout == expected

    tercet.run("revoke", "--as=north", report)
    assert "not approved by north" in tercet.run("run", report, expected_exit_code=1).stderr


def test_prepared_statement_matches_a_template_and_follows_a_change(server, terms_path):
    sql = "SELECT count(*) AS n FROM large_sales_in({})"
    template = server.data.write_query("regional", "-- param $r VARCHAR IN ('EU', 'US')\n" + sql.format("$r"))
    approve_at_owners(server, template, "--views", terms_path, "--allow-changed-inputs")
    with psycopg.connect(server.url, prepare_threshold=0, autocommit=True) as connection:
        for region in ("EU", "US"):
            expected = compute_expected_csv(server.data, TERMS, sql.format(f"'{region}'"))
            assert connection.execute(sql.format("%s"), [region]).fetchall() == [(int(expected.split()[1]),)]
        connection.execute("CREATE OR REPLACE VIEW large_sales AS SELECT * FROM sales")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(sql.format("%s"), ["EU"])


def test_invalid_change_has_no_effect(server, terms_path):
    for sql, expected_message in {
        "CREATE VIEW sales AS SELECT 1": "a table has that name",
        "CREATE MACRO sum(x) AS 0": "a built-in function or a keyword has that name",
        "CREATE VIEW typo AS SELECT amont FROM sales": "amont",
        "CREATE MACRO incomplete(x) AS x +": "syntax error",
        "DROP VIEW large_sales": "large_sales_in: it uses large_sales",
        "CREATE OR REPLACE VIEW large_sales AS FROM large_sales_in('EU')": "form a cycle",
        f"CREATE VIEW local_file AS FROM read_csv('{terms_path}')": "read_csv",
    }.items():
        path = server.data.write_query("invalid", f"CREATE VIEW unrelated AS SELECT 1; {sql}")
        assert expected_message in server.tercet.run("views", "apply", path, expected_exit_code=1).stderr
    assert server.tercet.run("views", "show").stdout == terms_path.read_text()


def test_change_that_a_rollback_could_not_undo_is_refused(server, terms_path):
    with psycopg.connect(server.url) as connection:
        with pytest.raises(psycopg.errors.ActiveSqlTransaction, match="enable autocommit"):
            connection.execute("DROP MACRO net")
        connection.rollback()
        assert connection.execute("SELECT net(10)::VARCHAR").fetchall() == [("8.50",)]


def test_each_organization_has_its_own_definitions(server, terms_path):
    run_psql(server.get_url("north"), "-c", "CREATE MACRO net(gross) AS 0")
    assert run_psql(server.get_url("north"), "-c", "SELECT net(10)") == "0\n"
    assert run_psql(server.url, "-c", "SELECT net(10)") == "8.50\n"


def test_concurrent_changes_all_outlast_the_loss_of_the_coordinators_disk(server):
    statements = [f"CREATE MACRO constant_{number}() AS {number}" for number in range(3)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda sql: run_psql(server.url, "-c", sql), statements))
    server.tercet.run("dev", "wipe", "office/coordinator")
    assert server.tercet.run("views", "show").stdout.count("MACRO constant_") == 3
    assert (
        run_psql(server.url, "-c", "SELECT constant_1() + constant_2()", "-c", "DROP MACRO constant_0")
        == "3\nDROP MACRO\n"
    )
    assert "constant_0" not in server.tercet.run("views", "show").stdout


def test_dev_run_and_reference_take_a_file_of_definitions(tercet, federation):
    arguments = [
        *federation.options,
        "--views",
        federation.write_query("terms", TERMS),
        federation.write_query("report", REPORT),
    ]
    for command in (["dev", "run", "--workers=1"], ["reference"]):
        tercet.run(*command, *arguments, f"--output-directory={command[0]}")
        answer = (tercet.directory / command[0] / "report.csv").read_text()
        assert answer == compute_expected_csv(federation, TERMS, REPORT)
