"""The policies, reports and rows of the scripted month, and the check of its answers."""

import json
from dataclasses import dataclass
from pathlib import Path

from month_examples import (
    EXAMPLE_SCHEMA,
    EXAMPLE_TABLES,
    PUBLIC_TABLES,
    check_example_answer,
    format_table_sections,
    open_database,
)

BALANCES = """
    SELECT range + $seed * 1000000 AS loan_id, (hash(range, $seed, $owner) % 700)::BIGINT AS customer,
        $products[1 + range % len($products)] AS product, DATE '2026-12-01' + (range % 90)::INTEGER AS due,
        ((hash($owner, $seed, range) % 1000000)::INTEGER * 0.01)::DECIMAL(12,2) AS amount {}
    FROM range($row_count)
"""
REGISTRY = "SELECT range AS customer, hash(range, $seed) % 5 = 0 AS is_watched FROM range(700)"
WEIGHTS = "FROM (VALUES ('CARD', 3), ('MORTGAGE', 1)) t(product, weight)"
REPORTS = {
    "products.sql": "SELECT product, count(*) AS n, sum(amount) AS total FROM balances GROUP BY 1 ORDER BY 1",
    "watched.sql": "SELECT sum(amount * weight) AS total FROM balances JOIN registry USING (customer) "
    "JOIN weights USING (product) WHERE is_watched",
    "overdue.sql": "-- param $as_of DATE BETWEEN '2027-01-01' AND '2027-12-31'\n"
    "SELECT count(DISTINCT customer) AS n FROM balances WHERE due < $as_of",
    "collateral.sql": "SELECT count(collateral) AS n, sum(collateral) AS total FROM balances",
}


@dataclass(frozen=True)
class Policy:
    banks: list[str]
    size_disclosure: str
    has_dates: bool = True  # and the example's tables
    has_collateral: bool = False

    def list_organizations(self) -> list[str]:
        return ["office", *self.banks]

    def list_products(self) -> list[str]:
        return ["CARD", "MORTGAGE", *["OVERDRAFT_FACILITY"] * self.has_collateral]

    def write_files(self, directory: Path) -> None:
        (directory / "schema.sql").write_text(
            "CREATE TABLE balances (loan_id BIGINT, customer BIGINT, product VARCHAR, due DATE, "
            f"amount DECIMAL(12,2){', collateral INTEGER' if self.has_collateral else ''});\n"
            "CREATE TABLE registry (customer BIGINT, is_watched BOOLEAN);\n"
            "CREATE TABLE weights (product VARCHAR, weight INTEGER);\n" + EXAMPLE_SCHEMA * self.has_dates
        )
        (directory / "federation.toml").write_text(
            f'size_disclosure = "{self.size_disclosure}"\n'
            * (self.size_disclosure != "tables")
            + 'schema = "schema.sql"\ncomputing_parties = ["office", "bank1", "bank2"]\n'
            f'recipients = ["office"]\n[tables.balances]\nowners = {self.banks}\nunique = [["loan_id"]]\n'
            f'keys = [["customer"]]\ndomains.product = {self.list_products()}\n'
            '[tables.registry]\nowners = ["office"]\nunique = [["customer"]]\nkeys = [["customer"]]\n'
            "[tables.weights]\npublic = true\n"
            + f"max_age_days = 90\n{format_table_sections(self.banks)}" * self.has_dates
            + "".join(f"[organizations.{name}]\n" for name in self.list_organizations())
        )


def check_answers(results_directory: Path) -> int:
    """Compares each answer with DuckDB on the snapshots that its provenance names. Returns their count."""
    records = [json.loads(path.read_text()) for path in results_directory.glob("*.json")]
    deliveries = {
        int(version): parts for record in records for version, parts in record["deliveries"].items()
    }
    dates = sorted({date for record in records for date in record["state_bytes"]})
    assert dates, f"{results_directory} has no record of an organization"
    answer_count = 0
    for date in dates:
        provenance_paths = list(results_directory.glob(f"answers/{date}-*/*.provenance.json"))
        assert provenance_paths, f"there is no answer for {date}"
        for path in provenance_paths:
            provenance = json.loads(path.read_text())
            has_examples = path.name.endswith("-examples.provenance.json")
            with open_database() as connection:
                connection.execute("PRAGMA disable_optimizer")
                for table, versions in provenance["versions"].items():
                    if (table in EXAMPLE_TABLES) != has_examples:
                        continue
                    parts = [part for version in versions.values() for part in deliveries[version]]
                    for index, part in enumerate(parts):
                        assert table in ("weights", *PUBLIC_TABLES) or part["date"] == date, (path, part)
                        connection.execute(
                            f"CREATE TABLE {table}{index} AS {part['sql']}", part["parameters"]
                        )
                    scans = [f"FROM {table}{index}" for index in range(len(parts))]
                    connection.sql(" UNION ALL BY NAME ".join(scans)).create_view(table)
                for query in provenance["queries"]:
                    answer_count += 1
                    if has_examples:
                        check_example_answer(connection, path.with_name(f"{query['name']}.csv"))
                        continue
                    sql = REPORTS[f"{query['name']}.sql"].replace("< $as_of", f"< DATE '{date}'")
                    expected_path = path.with_name("expected")
                    connection.sql(sql).write_csv(str(expected_path), header=True)
                    suffix = ".partial.csv" if query.get("absent_owners") else ".csv"
                    assert path.with_name(query["name"] + suffix).read_text() == expected_path.read_text(), (
                        path,
                        query,
                    )
        state_bytes = sum(record["state_bytes"].get(date, 0) for record in records)
        print(f"{date}: {len(provenance_paths)} exact batches; {state_bytes / 1e6:.1f} MB of state")
    return answer_count
