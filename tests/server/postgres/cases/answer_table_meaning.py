"""A query on answer tables means what it would as a report."""

from changing_answer_tables import DATES, check_error, open_report, run_report
from clients import check_sql, execute_sql
from support import Federation, check_condition


def case_group_by_all_with_having(federation: Federation) -> None:
    """HAVING adds no key to GROUP BY ALL."""
    report_sql = "SELECT sum(amount) AS total FROM loans"
    sql = """SELECT month(business_date), sum(total) FROM answers.report
             GROUP BY ALL HAVING month(business_date) = 1"""
    with open_report(federation, report_sql) as connection:
        run_report(federation, report_sql, DATES[1])
        check_sql(connection, sql, None, [(1, 900)])


def case_row_values(federation: Federation) -> None:
    """Row values can be compared."""
    with open_report(federation, "SELECT id, amount FROM loans") as connection:
        check_sql(
            connection, "SELECT count(*) FROM answers.report WHERE (id, amount) = (1, 10)", None, [(1,)]
        )


def case_sum_of_doubles(federation: Federation) -> None:
    """A sum of DOUBLEs is exact, and rounded once."""
    with open_report(federation, "SELECT id, 0.1::DOUBLE AS share FROM loans") as connection:
        check_sql(connection, "SELECT sum(share) FROM answers.report", None, [(1.0,)])


def case_equal_to_reports(federation: Federation) -> None:
    """Statements have the same columns and rows on an answer table as on the table that it copies."""
    statements = [
        "SELECT avg(id * 0.1::DOUBLE), var_pop(1e9 + id / 10), floor(cbrt(3375 + min(id))) FROM {0}",
        "SELECT id, sum(0.1::DOUBLE + 0 * id) OVER (ORDER BY id) FROM {0} ORDER BY id",
        """SELECT id, (SELECT regr_count(amount, b.id) FROM {0} b WHERE b.id > a.id + 7) AS pair_count
           FROM {0} a ORDER BY id DESC""",
        """SELECT sum(amount) FROM {0} WHERE (name, due) IN (SELECT name, max(due) FROM {0} GROUP BY 1)""",
        """SELECT a.id, b.id FROM {0} a ASOF LEFT JOIN (SELECT nullif(id, 0) AS id FROM {0}) b ON a.id > b.id
           ORDER BY 1""",
        "SELECT name, list(id ORDER BY id), count(DISTINCT (id % 2, name)) FROM {0} GROUP BY 1 ORDER BY 1",
    ]
    with open_report(federation, "SELECT * FROM loans") as connection:
        for statement in statements:
            federation.approve_query(federation.write_query(statement.format("loans")), ["b"])
            cursors = [connection.execute(statement.format(table)) for table in ("loans", "answers.report")]
            expected, actual = [
                ([(column.name, column.type_code) for column in cursor.description], cursor.fetchall())
                for cursor in cursors
            ]
            check_condition(actual == expected, expected, actual)
        ambiguous_sql = "SELECT name, sum(amount) FROM answers.report GROUP BY ALL HAVING id > 3"
        check_error(execute_sql(connection, ambiguous_sql), "42000")
        check_error(execute_sql(connection, "SELECT random() FROM answers.report"), "0A000")


def case_frame_that_starts_after_its_end(federation: Federation) -> None:
    """`count(*)` over such a frame is 0, in a report that one owner evaluates and on its answer table."""
    sql = (
        "SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING) AS row_count FROM {}"
    )
    expected_rows = [(number, 0) for number in range(10)]
    with open_report(federation, sql.format("loans")) as connection:
        check_sql(connection, "SELECT id, row_count FROM answers.report ORDER BY id", None, expected_rows)
        check_sql(connection, sql.format("answers.report") + " ORDER BY id", None, expected_rows)


def case_columns_that_an_answer_holds_as_text(federation: Federation) -> None:
    """FLOAT, INTERVAL and TIME columns sort and compare by value, and are output as the same text."""
    report_sql = """SELECT id, (id + 4.1)::FLOAT AS rate, (id + 4) * INTERVAL 1 DAY AS duration,
                           make_time(id + 5, 0, 0) AS opening, (id + 4)::VARCHAR AS code FROM loans"""
    statements = {
        "SELECT max(rate), min(rate), max(duration), max(code) FROM {}": ("13.1", "4.1", "13 days", "9"),
        "SELECT id, rate, duration, opening FROM {} ORDER BY duration DESC LIMIT 1": (
            9,
            "13.1",
            "13 days",
            "14:00:00",
        ),
        "SELECT count(*) FROM {} WHERE duration > '9 days' AND rate > 10 AND opening > '9:00'": (4,),
        "SELECT max(rate), max(duration) FROM {} WHERE id < (FROM range(9, 10) LIMIT 100 PERCENT)": (
            "12.1",
            "12 days",
        ),
    }
    with open_report(federation, report_sql) as connection:
        for sql, expected_row in statements.items():
            check_sql(connection, sql.format("answers.report"), None, [expected_row])
        check_sql(connection, "SELECT count(*) FROM answers.report WHERE rate > %s", ["10"], [(4,)])
