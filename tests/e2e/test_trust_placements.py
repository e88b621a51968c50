"""Any organization can own data, compute, see keys or receive answers, in any combination."""

import json
from dataclasses import dataclass, field

import duckdb
import pytest

SCHEMA = """
CREATE TABLE sales (customer VARCHAR NOT NULL, amount DECIMAL(9,2) NOT NULL);
CREATE TABLE refunds (customer VARCHAR NOT NULL, amount DECIMAL(9,2) NOT NULL);
"""
ROWS = """
    SELECT 'C' || hash(range, $seed) % 60 AS customer,
        ((hash($seed, range) % 100000)::INTEGER * 0.01)::DECIMAL(9,2) AS amount
    FROM range(90)
"""
QUERIES = {
    "top": "SELECT customer, sum(amount) AS total FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
    "joined": """
        SELECT count(*) AS pair_count, sum(sales.amount) AS total
        FROM sales JOIN refunds USING (customer) WHERE refunds.amount > 500
    """,
}
PARTIES = ["party1", "party2", "party3"]
BANKS = ["bank1", "bank2"]


@dataclass
class Placement:
    owners: list[str]
    parties: list[str]
    recipient: str
    sales_visible_to: list[str] = field(default_factory=list)
    refunds_visible_to: list[str] = field(default_factory=list)

    def get_annotations(self):
        return {"sales": self.sales_visible_to, "refunds": self.refunds_visible_to}

    def list_organizations(self):
        return sorted(
            {*self.owners, *self.parties, self.recipient, *self.sales_visible_to, *self.refunds_visible_to}
        )


PLACEMENTS = {
    "separate_owners_parties_and_recipient": Placement(BANKS, PARTIES, "office"),
    "annotated_recipient_does_not_compute": Placement(BANKS, PARTIES, "office", ["office"], ["office"]),
    "annotated_organization_has_no_other_role": Placement(
        BANKS, [*BANKS, "office"], "office", ["registry"], ["registry"]
    ),
    "computing_bank_is_recipient": Placement(BANKS, [*BANKS, "office"], "bank2", ["office"], ["office"]),
    "other_bank_is_recipient": Placement(BANKS, PARTIES, "bank1", ["bank1"], ["bank1"]),
    "twelve_owners": Placement(
        [f"bank{number}" for number in range(1, 13)], ["bank3", "bank7", "office"], "office", ["office"]
    ),
    "different_annotations": Placement(BANKS, PARTIES, "party1", ["party1"], ["party2"]),
    "public_keys": Placement(BANKS, PARTIES, "party3", BANKS + PARTIES, BANKS + PARTIES),
}


def write_federation(directory, placement):
    """Write the federation file, the data and the queries, and return DuckDB's answers."""
    lines = [
        'schema = "schema.sql"',
        f"computing_parties = {placement.parties}",
        f"recipients = {[placement.recipient]}",
        *(f"organizations.{name} = {{}}" for name in placement.list_organizations()),
    ]
    with duckdb.connect() as connection:
        connection.execute("PRAGMA disable_optimizer")
        for table, visible_to in placement.get_annotations().items():
            lines += [f"[tables.{table}]", f"owners = {placement.owners}", 'keys = [["customer"]]']
            lines += [f"visible_to.customer = {visible_to}"] if visible_to else []
            for owner in placement.owners:
                (directory / "data" / owner / table).mkdir(parents=True)
                rows = connection.sql(ROWS, params={"seed": owner + table})
                rows.write_parquet(str(directory / "data" / owner / table / "part.parquet"))
            connection.read_parquet(str(directory / "data" / "*" / table / "*")).create_view(table)
        for name, sql in QUERIES.items():
            (directory / f"{name}.sql").write_text(sql)
            connection.sql(sql).write_csv(str(directory / f"{name}.csv"), header=True)
    (directory / "schema.sql").write_text(SCHEMA)
    (directory / "federation.toml").write_text("\n".join(lines))
    return {name: (directory / f"{name}.csv").read_text() for name in QUERIES}


def list_permitted_recipients(row, placement):
    if row["egress_class"] == "shares":
        return placement.parties
    if row["egress_class"] == "output_shares":
        return [placement.recipient]
    annotations = placement.get_annotations()
    tables = [table for table in annotations if f"{table}.customer" in row["rule"]]
    assert tables, row
    return set.intersection(*(set(annotations[table]) for table in tables))


@pytest.mark.parametrize("placement", PLACEMENTS.values(), ids=PLACEMENTS)
def test_answers_are_exact_and_data_goes_only_where_the_policy_permits(tercet, tmp_path, placement):
    expected_answers = write_federation(tmp_path, placement)
    query_files = [f"{name}.sql" for name in QUERIES]
    options = ["--federation=federation.toml", "--data=data", "--workers=1", "--threads=2"]
    tercet.environment["TERCET_CONFIG"] = str(tmp_path / ".tercet" / placement.recipient / "user.toml")
    try:
        tercet.run("dev", "up", *options, *query_files)
        tercet.run("run", "--output-directory=answers", *query_files)
        rows = [
            row
            for name in placement.list_organizations()
            for row in json.loads(tercet.run("audit", f"--as={name}", "--format=json").stdout)["egress"]
            if row["egress_class"] != "control"
        ]
    finally:
        tercet.run("dev", "down", expected_exit_code=None)

    assert {name: (tmp_path / "answers" / f"{name}.csv").read_text() for name in QUERIES} == expected_answers
    for row in rows:
        assert row["recipient"] in list_permitted_recipients(row, placement), row
        assert row["queries"], row
    uses_annotation = any(row["egress_class"] == "annotated_column" for row in rows)
    assert uses_annotation == bool(placement.sales_visible_to)
