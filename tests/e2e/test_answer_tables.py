"""A recipient's released answers as tables, read through real PostgreSQL clients."""

import json
from datetime import date
from decimal import Decimal

import pandas
import psycopg
import pytest
import sqlalchemy

from bank_federation import BANKS, compute_total_csv, run_bank_federation
from harness import Tercet, wait_until
from postgres_clients import make_token_url, run_asyncpg, run_jdbc, run_psql

LATE_OWNER_RULE = "[late_owners]\ndeadline_seconds = 3600\nmin_owners = 2\noutage_seconds = 3600\n"
DAY1, DAY2, DAY3 = DAYS = ["2020-03-01", "2020-03-02", "2020-03-03"]


def compute_total(business_date, west_date):
    dates = dict.fromkeys(BANKS, business_date) | {"west": west_date}
    return int(compute_total_csv(business_date, {bank: day for bank, day in dates.items() if day}).split()[1])


TOTALS = [compute_total(DAY1, DAY1), compute_total(DAY2, DAY1), compute_total(DAY3, None)]


@pytest.fixture(scope="module")
def banks(executable, tmp_path_factory):
    """Three nights of the report `total`. West is stale in the second, and omitted from the third."""
    tercet = Tercet(executable, tmp_path_factory.mktemp("answer_tables"))
    with run_bank_federation(tercet, LATE_OWNER_RULE) as federation:
        federation.deliver_tables(DAY1)
        federation.approve_query("--allow-stale", "--allow-omission")
        for day in DAYS:
            if day != DAY1:
                federation.deliver_tables(day, ["office", "east", "north", "south"])
            tercet.run("run", "total.sql", f"--as-of={day}", f"--batch-id=night-{day}")
        yield federation


@pytest.fixture(scope="module")
def url(banks):
    return make_token_url(banks.tercet)


def query_rows(url, sql, parameters=None):
    with psycopg.connect(url) as connection:
        return connection.execute(sql, parameters).fetchall()


def run_report(banks, name, sql, *options, expected_exit_code=0):
    """A query on the public table `rates`, whose row is the day of the month, needs no approval."""
    (banks.directory / f"{name}.sql").write_text(sql)
    banks.tercet.run("run", f"{name}.sql", *options, expected_exit_code=expected_exit_code)


def test_table_has_each_night_with_its_owners_and_submits_no_batch(banks, url):
    batches = banks.tercet.run("status").stdout
    notices = []
    with psycopg.connect(url) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        sql = "SELECT total FROM answers.total WHERE business_date < %s"
        assert connection.execute(sql, [date(2020, 3, 2)]).fetchall() == [(TOTALS[0],)]
        assert notices == []
        assert connection.execute("SELECT * FROM answers.total ORDER BY 1").fetchall() == [
            (date(2020, 3, 1), TOTALS[0], 1, f"night-{DAY1}", None, None, None),
            (date(2020, 3, 2), TOTALS[1], 1, f"night-{DAY2}", None, None, "west"),
            (date(2020, 3, 3), TOTALS[2], 1, f"night-{DAY3}", None, "west", None),
        ]
    assert notices == [
        f"answers.total is partial for {DAY3}; see tercet_absent_owners",
        f"answers.total has stale inputs for {DAY2}; see tercet_stale_owners",
    ]
    assert banks.tercet.run("status").stdout == batches


def test_psql_lists_describes_and_reads(url):
    for command in (r"\d", r"\dt", r"\dt answers.*"):
        assert "answers|total|table|tercet" in run_psql(url, "-c", command).splitlines()
    assert f"answers from {DAY1} to {DAY3}" in run_psql(url, "-c", r"\dt+ answers.total")
    assert run_psql(url, "-c", r"\dn") == "answers|tercet\npublic|tercet\n"
    assert run_psql(url, "-c", r"\d answers.total").startswith(
        "business_date|date||not null|\ntotal|numeric|"
    )
    sql = "SELECT total - lag(total) OVER (ORDER BY business_date) FROM answers.total ORDER BY business_date"
    assert run_psql(url, "-c", sql) == f"\n{TOTALS[1] - TOTALS[0]}\n{TOTALS[2] - TOTALS[1]}\n"


def test_sqlalchemy_reflects_and_reads(url):
    engine = sqlalchemy.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
    inspector = sqlalchemy.inspect(engine)
    assert inspector.get_schema_names() == ["answers", "public"]
    assert sorted(inspector.get_table_names()) == ["loans", "rates"]
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, schema="answers")
    table = metadata.tables["answers.total"]
    assert isinstance(table.c.business_date.type, sqlalchemy.Date)
    query = table.select().where(table.c.business_date > date(2020, 3, 1)).order_by("business_date").limit(5)
    assert list(pandas.read_sql(query, engine, coerce_float=False)["total"]) == TOTALS[1:]
    engine.dispose()


def test_jdbc_lists_and_reads(url):
    lines = run_jdbc("JdbcMetadata.java", url, "answers").splitlines()
    assert {
        "schema answers",
        "TABLE total",
        "column total.business_date date",
        "column total.total numeric",
        "total: row_count=3 has_key=false",
    } <= set(lines)
    statement = f"SELECT total FROM answers.total WHERE business_date > ?\tdate:{DAY2}"
    assert json.loads(run_jdbc("JdbcClient.java", url, input_text=statement)) == [[[str(TOTALS[2])]]] * 3


def test_asyncpg_gets_parameter_types_from_the_columns(url):
    sql = "SELECT business_date FROM answers.total WHERE business_date > $1 AND total.total > $2"
    assert json.loads(run_asyncpg(url, f"{sql}\tdate:{DAY2}\tinteger:7")) == [[[DAY3]]]


def test_only_a_released_rerun_replaces_a_date_and_a_purge_restores_nothing(banks, url):
    sql = "SELECT day(business_date), value, tercet_batch_id FROM answers.rerun ORDER BY 1"
    run_report(banks, "rerun", "SELECT rate AS value FROM rates", f"--as-of={DAY1}", "--batch-id=first")
    run_report(banks, "rerun", "SELECT rate AS value FROM rates", f"--as-of={DAY2}", "--batch-id=second")
    run_report(banks, "rerun", "SELECT -rate AS value FROM rates", f"--as-of={DAY1}", "--batch-id=correction")
    run_report(banks, "rerun", "SELECT count(*) AS value FROM loans", f"--as-of={DAY1}", expected_exit_code=1)
    run_report(banks, "rerun", "SELECT 0 * rate AS value FROM rates")
    with psycopg.connect(url, prepare_threshold=0) as connection:
        assert connection.execute(sql).fetchall() == [(1, -1, "correction"), (2, 2, "second")]
        banks.tercet.run("purge", "correction")
        assert connection.execute(sql).fetchall() == [(2, 2, "second")]
    banks.tercet.run("purge", "second")
    with pytest.raises(psycopg.errors.UndefinedTable, match=r"no table answers\.rerun"):
        query_rows(url, sql)
    assert query_rows(url, "SELECT 1 FROM information_schema.tables WHERE table_name = 'rerun'") == []


def test_latest_date_defines_the_columns(banks, url):
    latest_sql = "SELECT rate::DECIMAL(9,2) AS value, rate AS grade, 'x' AS business_date FROM rates"
    run_report(banks, "changed", latest_sql, f"--as-of={DAY2}")
    run_report(
        banks, "changed", "SELECT 'A' AS grade, 5 AS removed, rate AS Value FROM rates", f"--as-of={DAY1}"
    )
    sql = "SELECT COLUMNS('date|value|removed') FROM answers.changed ORDER BY 1"
    assert query_rows(url, sql) == [(date(2020, 3, 1), Decimal(1), None), (date(2020, 3, 2), Decimal(2), "x")]
    with pytest.raises(psycopg.errors.DataException, match=f"VARCHAR values of {DAY1} have no exact"):
        query_rows(url, "SELECT sum(grade) FROM answers.changed")
    sql = "SELECT grade, report_business_date FROM answers.changed WHERE business_date > %s"
    assert query_rows(url, sql, [DAY1]) == [(2, "x")]


def test_each_set_of_arguments_has_its_own_answer(banks, url):
    template = "-- param $factor INTEGER IN (2, 3)\nSELECT rate * $factor AS value FROM rates"
    for factor in (2, 3, 2):
        run_report(banks, "scaled", template, f"--as-of={DAY2}", f"--param=factor={factor}")
    sql = "SELECT tercet_arguments, value FROM answers.scaled ORDER BY 1"
    assert query_rows(url, sql) == [('{"factor":"2"}', 4), ('{"factor":"3"}', 6)]


def test_report_or_alias_may_have_the_name_of_a_table_or_the_schema(banks, url):
    run_report(banks, "rates", "SELECT 10 * rate AS rate FROM rates", f"--as-of={DAY1}")
    assert query_rows(url, "SELECT rate FROM answers.rates") == [(10,)]
    assert query_rows(url, "SELECT answers.rate FROM rates AS answers") == [(3,)]


def test_organizations_neither_read_nor_replace_each_others_answers(banks, url):
    north_url = make_token_url(banks.tercet, "north")
    assert query_rows(north_url, "SELECT 1 FROM pg_tables WHERE schemaname = 'answers'") == []
    with pytest.raises(psycopg.errors.UndefinedTable):
        query_rows(north_url, "SELECT * FROM answers.total")
    (banks.directory / "north").mkdir()
    (banks.directory / "north/total.sql").write_text("SELECT rate AS total FROM rates")
    banks.tercet.run("submit", "north/total.sql", "--as=north", f"--as-of={DAY1}", "--batch-id=foreign")
    assert banks.tercet.run("fetch", "foreign", "--wait", "--format=csv").stdout == "total\n1\n"
    assert query_rows(url, f"SELECT total FROM answers.total WHERE business_date = '{DAY1}'") == [
        (TOTALS[0],)
    ]


@pytest.mark.parametrize(
    ("sql", "expected_message"),
    [
        ("SELECT * FROM answers.total, loans", "only tables that it names as answers.NAME, not loans"),
        ("SELECT * FROM answers.total, pg_settings", "not pg_settings"),
        (
            "SELECT * FROM answers.total, (WITH pg_settings AS (SELECT 1) SELECT 1), pg_settings",
            "not pg_settings",
        ),
        ("SELECT * FROM answers.total, '{path}'", "only tables that it names"),
        ("SELECT * FROM answers.total, read_csv('{path}')", "function read_csv is not supported"),
        ("SELECT * FROM answers.total, query('SELECT 1')", "function query is not supported"),
        (
            "SELECT current_setting('threads') FROM answers.total",
            "function current_setting, .* is not supported",
        ),
        ("COPY answers.total TO '{path}'", "other than SELECT"),
        ("DELETE FROM answers.total", "other than SELECT"),
    ],
)
def test_other_tables_files_and_statements_are_refused(url, tmp_path, sql, expected_message):
    path = tmp_path / "local.csv"
    path.write_text("value\n1\n")
    with pytest.raises(psycopg.Error, match=expected_message):
        query_rows(url, sql.format(path=path))
    assert path.read_text() == "value\n1\n"


def test_tables_outlast_a_restart_and_need_no_other_organization(banks, url):
    banks.tercet.run("dev", "restart", "office/coordinator")
    banks.tercet.run("approvals")  # returns once the coordinator has caught up
    banks.tercet.run("dev", "pause", "south")
    try:
        assert [
            row[0] for row in query_rows(url, "SELECT total FROM answers.total ORDER BY business_date")
        ] == TOTALS
    finally:
        banks.tercet.run("dev", "resume", "south")


def read_policy_line(banks):
    return banks.tercet.run("policy", "show").stdout.partition("\n")[0]


def test_tables_and_macros_outlast_a_policy_that_removes_their_input(banks, url):
    run_psql(url, "-c", "CREATE MACRO twice(x) AS 2 * x", "-c", "CREATE VIEW latest_rates AS FROM rates")
    previous_line = read_policy_line(banks)
    banks.tercet.run("policy", "show", "-o", "new")
    with (banks.directory / "new/schema.sql").open("a") as schema:
        schema.write("DROP TABLE rates;")
    policy = (banks.directory / "federation.toml").read_text().replace("tables.rates.public = true\n", "")
    (banks.directory / "new/federation.toml").write_text(policy)
    for organization in ["office", *BANKS]:
        banks.tercet.run("policy", "accept", "new/federation.toml", f"--as={organization}")
    wait_until(lambda: read_policy_line(banks) != previous_line)
    banks.tercet.run("approvals")  # returns once the coordinator has caught up
    sql = "SELECT twice(total) FROM answers.total ORDER BY business_date"
    assert query_rows(url, sql) == [(2 * total,) for total in TOTALS]
    with pytest.raises(psycopg.errors.UndefinedTable, match="rates"):
        query_rows(url, "SELECT * FROM latest_rates")
    assert run_psql(url, "-c", "DROP VIEW latest_rates") == "DROP VIEW\n"
