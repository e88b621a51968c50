"""A comparison with an INTERVAL has one result, whether an owner or the computing parties evaluate it."""

from equal_values_that_differ import BANKS, OWNERS, load_csv_at_banks
from support import Federation, check_condition, check_rows, is_refusal


def case_difference_compared_with_mixed_sign_interval(federation: Federation) -> None:
    """DuckDB compares the days first, so 22 hours are less than 1 day minus 4 hours."""
    schema = "CREATE TABLE events (bank INTEGER, sent TIMESTAMP, received TIMESTAMP);"
    federation.start_nodes(schema, f"[tables.events]\n{BANKS}")
    load_csv_at_banks(federation, "events", "sent,received", ["2023-02-01 00:00:00,2023-02-01 22:00:00"])
    limit = "INTERVAL 1 DAY - INTERVAL 4 HOUR"
    sql = f"SELECT bool_and(received - sent < {limit}) FROM events"
    check_rows(federation.run_approved_sql(sql, OWNERS), [["true"]])
    sql = "SELECT max(received) - min(sent) < {} FROM events"
    for constant, expected in (("INTERVAL '1 day 4 hours'", "true"), ("INTERVAL '-1 day -4 hours'", "false")):
        check_rows(federation.run_approved_sql(sql.format(constant), OWNERS), [[expected]])
    result = federation.run_command("explain", federation.write_query(sql.format(limit)))
    check_condition(is_refusal(result, "parts of both signs"), "a refusal that names the constant", result)
