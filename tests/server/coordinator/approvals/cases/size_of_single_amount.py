"""No size is measured under a filter that selects one value of a DECIMAL."""

import json

from support import Federation, check_condition, check_success


def case_narrow_range_of_amount(federation: Federation) -> None:
    """Only one customer, at b, pays 4711.13, and no published bound may show how often."""
    schema = "CREATE TABLE payments (customer BIGINT NOT NULL, amount DECIMAL(12,2) NOT NULL);"
    tables = '[tables.payments]\nowners = ["b", "c"]\nkeys = [["customer"]]\n'
    path = federation.directory / federation.write_policy(schema, tables, "abc")
    path.write_text('size_disclosure = "approved_queries"\n' + path.read_text())
    options = ["--workers", "1", "--threads", "2", "--memory-mib", "1024"]
    check_success(federation.run_command("dev", "up", "--federation", path, *options), "`dev up`")
    for owner, row_count in (("b", 100000), ("c", 0)):
        select = f"""SELECT if(range < {row_count}, 777, 1000 + range % 500) AS customer,
            if(customer = 777, 4711.13, range)::DECIMAL(12,2) AS amount FROM range(300000)"""
        federation.load_table(owner, "payments", select)
    for condition in (
        "amount = 4711.13",  # the control
        "abs(amount - 4711.13) < 0.001",
        "amount BETWEEN 4711.125 AND 4711.135",
        "TRY_CAST((amount - 4711.13) * 10000 AS TINYINT) IS NOT NULL",
        "sqrt(amount - 4711.125) > 0.1",
        "(amount * 1000 - 4711130)::TINYINT > 100",
        "round(amount * 3.815839e304, -1) > 1.797691e308",
        "(amount - 4711.13) / 0 > 'inf'::DOUBLE",
        "(amount - 4711.13) * 'inf'::DOUBLE > 'inf'::DOUBLE",
    ):
        query_file = federation.write_query(f"SELECT median(amount) FROM payments WHERE {condition}")
        for owner in ("b", "c"):
            check_success(federation.run_command("approve", query_file, organization=owner), "`approve`")
        result = federation.run_command("explain", query_file, "--size-statistics")
        for statistic in json.loads(check_success(result, "`explain`").stdout):
            bounds = statistic["bounds"]
            check_condition(bounds.get("b") == bounds.get("c"), f"equal bounds under {condition}", bounds)
