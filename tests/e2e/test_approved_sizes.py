"""size_disclosure = "approved_queries", and the adoption of advised keys."""

import json
import tomllib

import duckdb

ROWS = "SELECT 'c' || range % 200000 AS customer, range % 7 AS amount FROM range(600000)"
POLICY = """schema = "schema.sql"
computing_parties = ["office", "north", "south"]
recipients = ["office"]
size_disclosure = "approved_queries"
[organizations.office]
[organizations.north]
[organizations.south]
[tables.sales]  # a comment
owners = ["north", "south"]
"""


def test_owner_sees_its_bounds_and_measures_advised_keys(tercet, tmp_path):
    (tmp_path / "schema.sql").write_text("CREATE TABLE sales (customer VARCHAR, amount BIGINT);")
    (tmp_path / "federation.toml").write_text(POLICY)
    for owner in ("north", "south"):
        directory = tmp_path / "data" / owner / "sales"
        directory.mkdir(parents=True)
        duckdb.sql(ROWS).write_parquet(str(directory / "part.parquet"))
    query = tmp_path / "customers.sql"
    query.write_text("SELECT count(DISTINCT customer) FROM sales WHERE amount = 9")
    tercet.run("dev", "up", "--federation=federation.toml", "--data=data", "--workers=1")
    tercet.environment["TERCET_CONFIG"] = str(tmp_path / ".tercet" / "north" / "user.toml")

    def count_shared_rows():
        return json.loads(tercet.run("explain", query, "--format=json").stdout)["shared_rows"]

    try:
        output = tercet.run("explain", query, "--adopt-advice=advised.toml", "--measure-keys").stdout
        assert "sales(customer), measured at 2.9 rows per key" in output
        advised = (tmp_path / "advised.toml").read_text()
        assert tomllib.loads(advised)["tables"]["sales"]["keys"] == [["customer"]]

        unbounded_rows = count_shared_rows()
        line = "at most 65536 distinct (sales.customer) of sales where sales.amount = 9"
        assert line in tercet.run("approve", query, "--dry-run").stdout
        assert count_shared_rows() == unbounded_rows
        assert line in tercet.run("approve", query).stdout
        assert count_shared_rows() < 0.7 * unbounded_rows
        (statistic,) = json.loads(tercet.run("explain", query, "--size-statistics").stdout)
        assert statistic["bounds"] == {"north": 65536}
    finally:
        tercet.run("dev", "down")
