"""The tables and the 30 reports of examples/nightly, as a part of the scripted month."""

import re
import runpy
from pathlib import Path

import duckdb

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
EXAMPLE_DIRECTORY = ROOT_DIRECTORY / "examples" / "nightly"
EXAMPLE_REPORTS = {path.name: path.read_text() for path in sorted(EXAMPLE_DIRECTORY.glob("queries/*.sql"))}
EXAMPLE_SCHEMA = (EXAMPLE_DIRECTORY / "schema.sql").read_text()
EXAMPLE_TABLES = re.findall(r"CREATE TABLE (\w+)", EXAMPLE_SCHEMA)
GENERATOR = runpy.run_path(str(EXAMPLE_DIRECTORY / "generate.py"))
DATA_SET = GENERATOR["Dataset"](row_count=12_000, seed=1, largest_share=0.2, counterparty_count=None)
PUBLIC_TABLES = {
    "fx_rates": GENERATOR["build_fx_rates_query"](),
    "stress_scenarios": GENERATOR["build_stress_scenarios_query"](),
}
COUNTERPARTIES = DATA_SET.build_counterparties_query(0, DATA_SET.get_counterparty_count())
is_answer_correct = runpy.run_path(str(ROOT_DIRECTORY / "benchmarks" / "answers.py"))["is_answer_correct"]


def open_database() -> duckdb.DuckDBPyConnection:
    """Returns a database with the generator's macros."""
    connection = duckdb.connect()
    connection.execute(GENERATOR["MACROS"])
    return connection


def get_bank_id(bank: str) -> int:
    return int(bank.removeprefix("bank")) if bank.startswith("bank") else 99


def build_bank_tables(bank: str) -> dict[str, str]:
    """Returns the SQL of each table's rows. Every bank beyond the generator's six gets those of the sixth."""
    generated_id = min(get_bank_id(bank), 6)
    queries = {
        "loans": DATA_SET.build_loans_query(generated_id, 0, 1000),
        "trades": DATA_SET.build_trades_query(generated_id, 0, 700),
        "bank_capital": DATA_SET.build_bank_capital_query(generated_id),
    }
    return {
        table: f"SELECT * REPLACE ({get_bank_id(bank)}::SMALLINT AS bank_id) FROM ({query})"
        for table, query in queries.items()
    }


def format_table_sections(banks: list[str]) -> str:
    """Returns those of hybrid.toml for the owners `banks`. The public tables are delivered only once."""
    text = (EXAMPLE_DIRECTORY / "hybrid.toml").read_text()
    text = re.sub(r'owners = \["bank1".*', f"owners = {banks}", text[text.index("[tables.") :])
    bank_ids = ", ".join(f"{bank} = {get_bank_id(bank)}" for bank in banks)
    text = re.sub(r"values = \{.*?\}", f"values = {{ {bank_ids} }}", text)
    return text.replace("public = true", "public = true\nmax_age_days = 90")


def check_example_answer(connection: duckdb.DuckDBPyConnection, answer_path: Path) -> None:
    query_path = EXAMPLE_DIRECTORY / "queries" / f"{answer_path.stem}.sql"
    reference_path = EXAMPLE_DIRECTORY / "reference_queries" / query_path.name
    expected_path = answer_path.with_name("expected")
    sql = (reference_path if reference_path.exists() else query_path).read_text()
    connection.sql(sql).write_csv(str(expected_path), header=True)
    assert is_answer_correct(query_path, answer_path, expected_path), answer_path
