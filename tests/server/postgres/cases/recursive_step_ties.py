"""The order of an answer table reaches the windows and the ties within a recursive step."""

from changing_answer_tables import open_report
from clients import check_sql
from support import Federation

REPORT_SQL = "SELECT id FROM loans ORDER BY id DESC"
RECURSIVE_SQL = """WITH RECURSIVE s(id, step, result) AS (
                     SELECT id, 0, '' FROM answers.report UNION ALL
                     SELECT 0, 1, ({})::VARCHAR FROM s WHERE step = 0 {})
                   SELECT DISTINCT result FROM s WHERE step = 1"""
EXPECTED_TEXTS = {
    "string_agg(id, '') OVER ()": "9876543210",
    "string_agg(id, '' ORDER BY id % 2)": "8642097531",
    "arg_max(id, id % 2)": "9",
}


def check_step(federation: Federation, call: str, grouping: str) -> None:
    with open_report(federation, REPORT_SQL) as connection:
        check_sql(connection, RECURSIVE_SQL.format(call, grouping), None, [(EXPECTED_TEXTS[call],)])


def case_string_agg_window(federation: Federation) -> None:
    """A window without ORDER BY lists the previous rows in the report's order."""
    check_step(federation, "string_agg(id, '') OVER ()", "")


def case_ties_of_ordered_aggregate(federation: Federation) -> None:
    """The report's order breaks the ties of an aggregate's ORDER BY."""
    check_step(federation, "string_agg(id, '' ORDER BY id % 2)", "GROUP BY step")


def case_ties_of_arg_max(federation: Federation) -> None:
    """The report's order breaks the ties of arg_max."""
    check_step(federation, "arg_max(id, id % 2)", "GROUP BY step")


def case_calls_without_recursion(federation: Federation) -> None:
    """Control: the same calls on the table itself."""
    with open_report(federation, REPORT_SQL) as connection:
        for call, text in EXPECTED_TEXTS.items():
            check_sql(connection, f"SELECT DISTINCT ({call})::VARCHAR FROM answers.report", None, [(text,)])


def case_ties_beside_exact_sum(federation: Federation) -> None:
    """The report's order also breaks the ties in a statement with a corrected form."""
    check_step(federation, "arg_max(id, id % 2)", "GROUP BY step HAVING sum(id * 0.1::DOUBLE) > 0")


def case_orders_of_several_steps_beside_exact_sum(federation: Federation) -> None:
    """Each step reads the rows of the previous one in their order, also through a join."""
    sql = """WITH RECURSIVE s(id, step, ids) AS (
               SELECT id, 0, '' FROM answers.report {}
               SELECT id, step + 1, {} FROM s LEFT JOIN (VALUES (1), (2)) v(x) ON id = x
               WHERE step < 3 AND id >= step)
             SELECT DISTINCT ids, (SELECT sum(0.1::DOUBLE) FROM answers.report) FROM s WHERE step = 3"""
    calls = {
        "string_agg(id, '') OVER ()": "98765432",
        "(arg_max(id, id % 2) OVER ())::VARCHAR": "9",
        "(SELECT string_agg(id, '') FROM s)": "987654321",
        "(SELECT string_agg(id, '' ORDER BY id % 2) FROM s)": "864297531",
    }
    with open_report(federation, REPORT_SQL) as connection:
        for operator in ("UNION ALL", "UNION"):
            for call, text in calls.items():
                check_sql(connection, sql.format(operator, call), None, [(text, 1.0)])
