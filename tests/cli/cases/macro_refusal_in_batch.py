"""A query that its macros make invalid is refused alone, and the rest of the batch runs."""

from clients import open_connection, start_trades
from support import Federation, check_condition, check_success


def case_macro_gains_parameter(federation: Federation) -> None:
    """The refusal names the macro, and the query's earlier file leaves the output directory."""
    start_trades(federation)
    query_files = [
        federation.write_file("total.sql", "SELECT sum(quantity) AS total FROM t"),
        federation.write_file("net.sql", "SELECT sum(net(amount)) AS net FROM t"),
    ]
    views_file = federation.write_file("views.sql", "CREATE MACRO net(amount) AS amount * 0.9")
    check_success(federation.run_command("views", "apply", views_file), "`views apply`")
    result = federation.run_command("approve", *query_files, "--views", views_file, organization="b")
    check_success(result, "`approve`")
    check_success(federation.run_command("run", *query_files, "-o", "out"), "the first `run`")
    (federation.directory / "out/total.csv").unlink()
    with open_connection(federation) as connection:
        connection.execute("CREATE OR REPLACE MACRO net(amount, haircut) AS amount * (1 - haircut)")
    result = federation.run_command("run", *query_files, "-o", "out")
    is_refused = result.exit_code == 1 and "do not match macro net(amount, haircut)" in result.stderr
    check_condition(is_refused, "a refusal of net", result)
    answers = {path.name: path.read_text().split() for path in federation.directory.glob("out/*.csv")}
    check_condition(answers == {"total.csv": ["total", "45"]}, "only the answer of total", answers)
