"""A rounded or ordered DOUBLE sum of products across a join must not be refused."""

from pathlib import Path

import support
from support import Federation, check_condition, check_rows, check_success, is_refusal

EXAMPLE_DIRECTORY = Path(support.__file__).resolve().parents[3] / "examples/nightly"
HYBRID_POLICY_PATH = EXAMPLE_DIRECTORY / "hybrid.toml"
STRESS_SQL = (
    "SELECT scenario, c.sector, {} FROM loans JOIN counterparties c USING (counterparty_id) "
    "JOIN stress_scenarios s ON s.sector = c.sector AND s.supervisory_rating = c.supervisory_rating "
    "GROUP BY 1, 2"
)
LOSS = "sum(outstanding_amount / 1e6 * default_probability * loss_given_default)"


def explain_query(
    federation: Federation, sql: str, policy_path: Path = HYBRID_POLICY_PATH
) -> support.CommandResult:
    """Runs `explain` on the manifests of the nightly example."""
    options = ["--no-advice", "--federation", policy_path]
    options += ["--manifests", EXAMPLE_DIRECTORY / "manifests.json"]
    return federation.run_command("explain", federation.write_query(sql), *options)


def check_planned(federation: Federation, sql: str, step: str) -> None:
    check_success(explain_query(federation, sql), step)


def case_refusal_names_the_rounding(federation: Federation) -> None:
    """The refusal names its cause, and its remedy works."""
    sql = "SELECT round(sum({}), 1) FROM loans JOIN trades USING (counterparty_id)"
    result = explain_query(federation, sql.format("outstanding_amount / notional_amount"))
    check_condition(is_refusal(result, "rounded after it combines both sides of a join"), "the cause", result)
    check_planned(federation, sql.format("outstanding_amount * (1 / notional_amount)"), "the remedy")


def case_rounded_stress_loss(federation: Federation) -> None:
    """The expected loss in millions is accepted when it is rounded."""
    check_planned(federation, STRESS_SQL.format(LOSS), "the control")
    check_planned(federation, STRESS_SQL.format(f"round({LOSS}, 1)"), "the query")


def case_ordered_portfolio_overlap(federation: Federation) -> None:
    """A many-to-many join under a sum of products stays linear if the answer is ordered by that sum."""
    federation.start_nodes(
        "CREATE TABLE t (bank INTEGER NOT NULL, k INTEGER NOT NULL, amount DOUBLE NOT NULL);",
        '[tables.t]\nowners = ["b", "c"]\nkeys = [["k"]]\n'
        'owner_column = { name = "bank", values = { b = 1, c = 2 } }\n',
    )
    for bank, owner in enumerate("bc", 1):
        columns = f"{bank} AS bank, i % 500 AS k, (i // 500)::DOUBLE AS amount"
        federation.load_table(owner, "t", f"SELECT {columns} FROM range(200000) r(i)")
    sql = (
        "SELECT x.bank, y.bank, sum(x.amount * y.amount) AS overlap "
        "FROM t x JOIN t y ON x.k = y.k AND x.bank < y.bank GROUP BY 1, 2 ORDER BY "
    )
    for order in ("1, 2", "overlap DESC"):
        check_rows(federation.run_approved_sql(sql + order, ["b", "c"]), [["1", "2", "3184020000000.0"]])
