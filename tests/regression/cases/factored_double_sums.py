"""A DOUBLE sum across a join stays factored exactly where no decision depends on its last bit."""

from ordered_products_refused import EXAMPLE_DIRECTORY, LOSS, STRESS_SQL, check_planned, explain_query
from support import Federation, check_condition, check_success, is_refusal

TOTALS_SQL = STRESS_SQL.format(f"{LOSS} AS total")


def case_determined_sort_keys(federation: Federation) -> None:
    """Earlier keys identify the row in an ordered call, a window and a limit."""
    for output in (
        "first(total ORDER BY sector) FROM totals GROUP BY scenario",
        "arg_max(total, sector) FROM totals GROUP BY scenario",
        "lag(total) OVER (PARTITION BY scenario ORDER BY sector, total) FROM totals",
        "* FROM totals ORDER BY sector DESC, scenario, total LIMIT 5",
    ):
        check_planned(federation, f"WITH totals AS ({TOTALS_SQL}) SELECT {output}", output)
    result = explain_query(federation, f"{TOTALS_SQL} ORDER BY scenario, total LIMIT 5")
    check_condition(is_refusal(result, "needs each term separately"), "the refusal of a deciding key", result)


def case_zero_test_without_negative_terms(federation: Federation) -> None:
    """Terms of one sign cannot cancel, so the factored sum is zero exactly if DuckDB's is."""
    federation.write_file("schema.sql", (EXAMPLE_DIRECTORY / "schema.sql").read_text())
    policy = (EXAMPLE_DIRECTORY / "hybrid.toml").read_text()
    policy = policy.replace(
        "[tables.loans]", "[tables.loans]\nranges.outstanding_amount = [0, 1000000000000]"
    )
    options = ["--no-advice", "--federation", federation.write_file("hybrid.toml", policy)]
    options += ["--manifests", str(EXAMPLE_DIRECTORY / "manifests.json")]
    for sql in (STRESS_SQL.format(f"count(*) / nullif({LOSS}, 0)"), f"{TOTALS_SQL} HAVING total > 0"):
        check_success(federation.run_command("explain", federation.write_query(sql), *options), sql)
