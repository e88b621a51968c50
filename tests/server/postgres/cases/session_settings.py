"""A setting that the server cannot apply gives an error, and not a result under another one."""

from datetime import date

from changing_answer_tables import check_error, open_report
from clients import check_sql, execute_sql
from support import Federation


def case_client_encoding(federation: Federation) -> None:
    """psycopg2 decodes by the encoding that it has set, although the server sends UTF-8."""
    with open_report(federation, "SELECT name FROM loans WHERE id = 7") as connection:
        for sql in ("SET client_encoding TO 'LATIN1'", "SET SESSION client_encoding = win1252"):
            check_error(execute_sql(connection, sql), "0A000")
        for value in ("'UTF8'", "'utf-8'", "UNICODE", "'SQL_ASCII'", "DEFAULT"):
            connection.execute(f"SET client_encoding TO {value}")
        check_sql(connection, "SELECT name FROM answers.report", None, [("Acme\u00a0Ltd",)])


def case_time_zone(federation: Federation) -> None:
    """The date of an instant is not that of UTC in a session that has set another time zone."""
    statements = [
        "SELECT '2026-12-31 20:00:00+00'::TIMESTAMPTZ::DATE",
        "SELECT max(CAST('2026-12-31 20:00:00+00' AS timestamp with time zone)::DATE) FROM answers.report",
    ]
    with open_report(federation, "SELECT id FROM loans") as connection:
        for reset_sql in (
            "SET TIME ZONE 'Etc/UTC'",
            "SET timezone = '+00:00'",
            "RESET timezone",
            "RESET ALL",
        ):
            connection.execute("SET TIME ZONE 'Asia/Tokyo'")
            for sql in statements:
                check_error(execute_sql(connection, sql), "0A000")
            check_sql(connection, "SELECT count(current_date) FROM answers.report", None, [(10,)])
            connection.execute(reset_sql)
            for sql in statements:
                check_sql(connection, sql, None, [(date(2026, 12, 31),)])


def case_other_forms_with_time_zone(federation: Federation) -> None:
    """A quoted type and a parsed offset are refused too, and a statement without a time zone is not."""
    with open_report(federation, "SELECT id FROM loans") as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        sql = "WITH time AS (SELECT {} AS instant) SELECT DISTINCT instant::DATE FROM time, answers.report"
        for expression in (
            "'2026-12-31 20:00:00+00'::\"timestamptz\"",
            "'2026-12-31 20:00:00+00'::\"timestamp with time zone\"",
            "strptime('2026-12-31 20:00+00', '%Y-%m-%d %H:%M%z')",
            "try_strptime('2026-12-31 20:00 UTC', '%Y-%m-%d %H:%M %Z')",
        ):
            check_error(execute_sql(connection, f"SELECT {expression}::DATE FROM answers.report"), "0A000")
        check_sql(connection, sql.format("strptime('2026-12-31', '%Y-%m-%d')"), None, [(date(2026, 12, 31),)])


def case_texts_and_aliases_without_time_zone(federation: Federation) -> None:
    """A text with %Z that is no format, and a quoted alias with the name of a type, read no time zone."""
    with open_report(federation, "SELECT id, name FROM loans") as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        sql = """SELECT DISTINCT strptime('2026-12-31', '%Y-%m-%d')::DATE FROM answers.report
                 WHERE name NOT LIKE '%Zurich%'"""
        check_sql(connection, sql, None, [(date(2026, 12, 31),)])
        sql = 'SELECT r."timetz" FROM (SELECT max(id) AS "timetz" FROM answers.report) r ORDER BY "timetz"'
        check_sql(connection, sql, None, [(9,)])
        for expression in (
            "CAST(trim('2026-12-31 20:00:00+00') AS \"timestamptz\")",
            "\"timestamptz\" '2026-12-31 20:00:00+00'",
            "({'a': '2026-12-31 20:00:00+00'}::STRUCT(a \"timestamptz\")).a",
            "(SELECT strptime('2026-12-31 20:00+00', f) FROM (SELECT '%Y-%m-%d %H:%M%z' AS f))",
            "strptime('2026-12-31 20:00+00', ['%Y-%m-%d %H:%M%z', '%Y'])",
        ):
            check_error(execute_sql(connection, f"SELECT {expression}::DATE FROM answers.report"), "0A000")
