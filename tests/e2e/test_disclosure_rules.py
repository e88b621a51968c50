"""Answers under disclosure rules equal both an independent formulation and the SQL that `explain` prints."""

import json

from harness import OWNERS, SCHEMA, SmallFederation, Tercet, read_report

RULE = "disclosure_rules.customer = { min_count = 4, max_percent = 40 }\n"
# Formats with the group and the summed value.
COMPLIANT_SUMS = """
    SELECT g, sum(part) AS total FROM (
        SELECT {0} AS g, sum({1}) AS part, bool_or({1} <> 0) AS contributes FROM sales GROUP BY g, customer)
    GROUP BY g HAVING count(*) >= 4 AND count(*) FILTER (contributes) NOT BETWEEN 1 AND 3
        AND coalesce(max(abs(part)) <= 0.4 * sum(abs(part)), true)
    ORDER BY g
"""
SUMS = {
    "buckets": ("floor(amount / 8)::INTEGER", "amount"),
    "singled_out": ("region", "CASE WHEN customer = 'C1' OR region = 'EU' THEN amount ELSE 0 END"),
    "weighted": ("region", "CASE WHEN customer = 'C1' AND region = 'US' THEN 1000 ELSE 1 END"),
}
EMPTY_QUERIES = {
    "one_customer": "SELECT sum(amount) FROM sales WHERE customer = 'C1'",
    "per_customer": "SELECT customer, count(*) FROM sales GROUP BY 1",
    "padded": "SELECT count(*) FROM (SELECT DISTINCT customer FROM (SELECT customer FROM sales "
    "WHERE customer = 'C1' UNION ALL SELECT 'X' || range FROM range(9)))",
}
OTHER_QUERIES = {
    "nested": "SELECT n, avg(total)::INTEGER FROM (SELECT count(*) AS n, sum(amount) AS total FROM sales "
    "GROUP BY customer) GROUP BY n ORDER BY n",
    "derived": "SELECT sum(x) FROM (SELECT if(customer <> 'C1', amount, 0) AS x FROM sales)",
    "tagged": "SELECT kind, count(*) FROM (SELECT 'EU' AS kind FROM sales "
    "WHERE customer <> 'C1' AND region = 'EU' "
    "UNION ALL SELECT 'US' FROM sales WHERE region = 'US') GROUP BY 1 ORDER BY 1",
    "ranked": "SELECT region, rank() OVER (ORDER BY sum(amount)) FROM sales GROUP BY 1 ORDER BY 2",
}
REFUSED_QUERIES = {
    "rollup": "SELECT region, count(*) FROM sales GROUP BY ROLLUP (region) ORDER BY 2, 1",
    "rows": "SELECT customer FROM sales",
    "extreme": "SELECT max(amount) FROM sales",
    "broadcast": "SELECT avg(top) FROM (SELECT max(amount) OVER () AS top FROM sales)",
    "subquery": "SELECT sum((SELECT sum(amount) FROM sales WHERE customer = 'C1')) FROM sales",
    "exists": "SELECT count(*) FROM sales WHERE region IN (SELECT region FROM sales WHERE customer = 'C1')",
}


def test_rules_remove_rows_or_refuse_the_query(tercet: Tercet, federation: SmallFederation) -> None:
    (federation.directory / "schema.sql").write_text(
        SCHEMA.replace("customer VARCHAR", "customer VARCHAR NOT NULL")
    )
    federation.federation_file.write_text(
        federation.federation_file.read_text().replace("unique", RULE + "unique")
    )
    queries = {
        name: "SELECT {} AS g, sum({}) AS total FROM sales GROUP BY 1 ORDER BY 1".format(*parts)
        for name, parts in SUMS.items()
    }
    queries |= EMPTY_QUERIES | OTHER_QUERIES
    paths = [federation.write_query(name, sql) for name, sql in (queries | REFUSED_QUERIES).items()]
    output_directory = tercet.directory / "answers"
    tercet.run(
        "dev",
        "run",
        *federation.options,
        f"--output-directory={output_directory}",
        *paths,
        expected_exit_code=1,
    )
    for query in read_report(output_directory)["queries"]:
        assert (
            "disclosure rule" in query["error"] if query["name"] in REFUSED_QUERIES else not query["error"]
        ), query
    answers = {name: (output_directory / f"{name}.csv").read_text() for name in queries}

    def compute_csv(sql: str) -> str:
        return federation.compute_expected_csv(federation.write_query("reference", sql))

    for name, parts in SUMS.items():
        assert answers[name] == compute_csv(COMPLIANT_SUMS.format(*parts)) != compute_csv(queries[name]), name
    assert {name for name, answer in answers.items() if answer.count("\n") == 1} == set(EMPTY_QUERIES)

    manifests = {"format_version": 1, "manifests": {"sales": {owner: {"row_bound": 512} for owner in OWNERS}}}
    (tercet.directory / "manifests.json").write_text(json.dumps(manifests))
    options = [
        f"--federation={federation.federation_file}",
        "--manifests=manifests.json",
        "--no-advice",
        "--format=json",
    ]
    for query in json.loads(tercet.run("explain", *options, *paths[: len(queries)]).stdout)["queries"]:
        assert compute_csv(query["rewritten_sql"]) == answers[query["name"]], query["name"]
