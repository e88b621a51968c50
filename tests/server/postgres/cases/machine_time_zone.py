"""The server reports `TimeZone = UTC`, so no answer may depend on the time zone of its machine."""

from datetime import date

from clients import check_sql, open_connection
from support import Federation, check_success


def case_coordinator_west_of_utc(federation: Federation) -> None:
    """A local statement and one on an answer table convert in UTC."""
    tables = '[tables.t]\nowners = ["b"]\n'
    federation.start_nodes("CREATE TABLE t (id BIGINT);", tables, command_prefix=["env", "TZ=America/Lima"])
    federation.approve_query(
        federation.write_file("report.sql", "SELECT count(*) AS row_count FROM t"), ["b"]
    )
    federation.load_table("b", "t", "SELECT range AS id FROM range(10)", "--as-of", "2027-01-08")
    check_success(federation.run_query("report.sql", "--as-of", "2027-01-08"), "`run`")
    midnight = "'2027-01-08 00:00:00+00'::TIMESTAMPTZ"
    with open_connection(federation) as connection:
        check_sql(connection, f"SELECT {midnight}::DATE", None, [(date(2027, 1, 8),)])
        sql = f"SELECT count(*) FROM answers.report WHERE business_date <= {midnight}"
        check_sql(connection, sql, None, [(1,)])
