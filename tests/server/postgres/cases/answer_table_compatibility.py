"""Statements on answer tables that release 0.3.0 answers keep their answers."""

from datetime import datetime

from changing_answer_tables import DATES, check_error, open_report, run_report, start_loans
from clients import check_sql, execute_sql, open_connection
from support import Federation, check_condition, check_success

# The importer refuses this LIMIT, so DuckDB evaluates the statement as written.
DIRECT_TABLE = "(FROM answers.report LIMIT 100 PERCENT)"


def case_row_order(federation: Federation) -> None:
    """Calls without ORDER BY read the rows by business date, and then in the order of the report."""
    report_sql = "SELECT id, id % 2 AS parity, 0.1::DOUBLE AS share FROM loans WHERE id < 4 ORDER BY id DESC"
    statements = {
        "SELECT first(id), last(id), any_value(id), sum(share) FROM {}": [(3, 0, 3, 0.8)],
        "SELECT string_agg(id, ''), array_agg(id)::VARCHAR FROM {} WHERE id > 1": [("3232", "[3, 2, 3, 2]")],
        "SELECT parity, string_agg(id, '') FROM {} GROUP BY 1 ORDER BY 1": [(0, "2020"), (1, "3131")],
        "SELECT first(day(business_date)), last(day(business_date)) FROM {}": [(1, 2)],
        "SELECT id, row_number() OVER (), lag(id) OVER () FROM {} LIMIT 2": [(3, 1, None), (2, 2, 3)],
        "SELECT id FROM {} QUALIFY row_number() OVER (PARTITION BY business_date) = 1": [(3,), (3,)],
        "SELECT DISTINCT ON (parity) id FROM {} ORDER BY parity": [(2,), (3,)],
        "SELECT id FROM {} LIMIT 2 OFFSET 3": [(0,), (3,)],
        "WITH c AS (SELECT id FROM {}) SELECT (SELECT string_agg(id, '') FROM c)": [("32103210",)],
    }
    with open_report(federation, report_sql) as connection:
        run_report(federation, report_sql, DATES[1])
        for sql, expected_rows in statements.items():
            check_sql(connection, sql.format("answers.report"), None, expected_rows)


def case_large_joins(federation: Federation) -> None:
    """Joins of 270,000 rows stay within the limit on CPU time, which comparing all pairs would exceed."""
    start_loans(federation)
    federation.approve_query(federation.write_file("report.sql", "SELECT id FROM loans"), ["b"])
    for index, business_date in enumerate(DATES[:3]):
        select = f"""SELECT range::INTEGER AS id, 1 AS amount, DATE '2027-01-01' AS due, 'x' AS name
                     FROM range({90_000 * index}, {90_000 * (index + 1)})"""
        federation.load_table("b", "loans", select, "--as-of", business_date)
        check_success(federation.run_command("run", "report.sql", "--as-of", business_date, "-o", "o"), "run")
    with open_connection(federation) as connection:
        for join in (
            ", {0} b WHERE a.id = b.id + 1",
            ", {0} b, {0} c WHERE a.id = b.id + 1 AND c.id + 1 = a.id AND a.id IN (SELECT id FROM {0})",
            "ASOF JOIN {0} b ON a.id > b.id",
        ):
            sql = "SELECT count(*) FROM answers.report a " + join.format("answers.report")
            check_sql(connection, sql, None, [(269_999,)])


def case_condition_fails_only_on_joined_rows(federation: Federation) -> None:
    """A conjunct of WHERE does not fail on a row that the join removes, but fails on any other."""
    sql = (
        "SELECT count(*) FROM answers.report JOIN (VALUES (1), ({})) v(id) USING (id) WHERE code::INTEGER > 0"
    )
    with open_report(federation, "SELECT id, if(id = 7, 'x', id::VARCHAR) AS code FROM loans") as connection:
        check_sql(connection, sql.format(2), None, [(2,)])
        check_error(execute_sql(connection, sql.format(7)), "22")


def case_forms_that_reports_refuse(federation: Federation) -> None:
    """They are answered unless the statement also has a form that a report corrects."""
    statements = {
        "SELECT count(*) FROM {} WHERE business_date >= '2027-01-01T01:00:00+01:00'::timestamptz": 10,
        "SELECT count(*) FROM {} WHERE business_date >= timestamp with time zone '2027-01-01 00:00:01Z'": 0,
        "SELECT count(*) FROM {} WHERE localtimestamp IS NOT NULL AND age(due) IS NOT NULL": 10,
        """WITH RECURSIVE d(x) AS (SELECT min(business_date) FROM {}
           UNION ALL SELECT x + 1 FROM d WHERE x < DATE '2027-03-01') SELECT count(*) FROM d""": 60,
        """SELECT count(*)
           FROM (SELECT unnest(generate_series(min(due), max(due), INTERVAL 1 DAY)) FROM {})""": 10,
        "SELECT array_to_string(array_agg(id ORDER BY id DESC), ',') FROM {} WHERE id < 3": "2,1,0",
        "SELECT sum(amount) FROM {} WHERE 'Ltd' = ANY(string_split(name, ' '))": 380,
        'SELECT id FROM {} ORDER BY name COLLATE "C" DESC LIMIT 1': 7,
        "SELECT count(*) FROM (FROM {} LIMIT (SELECT 3))": 3,
        "SELECT max(lpad('', id, 'x')) FROM {}": "x" * 9,
        "SELECT floor(cbrt(3375 + min(id))) FROM (FROM {} LIMIT 100 PERCENT)": 15,
    }
    corrected_statements = [
        "SELECT sum(id * 0.1::DOUBLE) FROM {}",
        "SELECT stddev(id) FROM {}",
        "SELECT month(due), count(*) FROM {} GROUP BY ALL HAVING month(due) = 1",
        "SELECT id, count(*) FROM {} GROUP BY ROLLUP (id)",
        "SELECT (id, 1) < ANY (SELECT 1.5, 2) FROM {}",
        "SELECT count(*) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING) FROM {}",
        "SELECT (SELECT DISTINCT max(x) FROM range(3) r(x) WHERE x > id) FROM {}",
        "SELECT x FROM {} ASOF JOIN range(3) r(x) ON id > x",
    ]
    with open_report(federation, "SELECT * FROM loans") as connection:
        for sql, value in statements.items():
            check_sql(connection, sql.format("answers.report"), None, [(value,)])
        for sql in corrected_statements:
            check_error(execute_sql(connection, sql.format(DIRECT_TABLE)), "0A000")


def case_date_function_of_parameter(federation: Federation) -> None:
    """`date($1)` drops a time of day on purpose, as `$1::DATE` does."""
    with open_report(federation, "SELECT id, due FROM loans") as connection:
        time = datetime(2027, 1, 1, 3, 4)
        for value_sql in ("%s::DATE", "date(%s)"):
            sql = f"SELECT count(*) FROM answers.report WHERE business_date = {value_sql}"
            check_sql(connection, sql, [time], [(10,)])
        sql = "SELECT lag(date(due), 1, %s) OVER (ORDER BY id) FROM answers.report"
        check_error(execute_sql(connection, sql, [time]), "42P18")


def case_moving_average_of_doubles(federation: Federation) -> None:
    """`avg` of a DOUBLE can have a RANGE offset."""
    sql = "SELECT DISTINCT avg(share) OVER (ORDER BY due RANGE INTERVAL 7 DAYS PRECEDING) FROM answers.report"
    with open_report(federation, "SELECT due, 0.5::DOUBLE AS share FROM loans") as connection:
        check_sql(connection, sql, None, [(0.5,)])


def case_aggregates_over_range_offsets(federation: Federation) -> None:
    """Sums of DOUBLEs and moments are exact over RANGE and GROUPS offsets, also for NULL keys."""
    windows = {
        "sum(x) OVER (ORDER BY n RANGE BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING)": [12, 45, 45, 30],
        "sum(x) OVER (ORDER BY n RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)": [45, None, 15, 23],
        "sum(x) FILTER (x > 2) OVER (ORDER BY n DESC GROUPS 1 PRECEDING)": [26, 20, 16, 10],
        "count(*) OVER (ORDER BY n RANGE BETWEEN 2 FOLLOWING AND 3 FOLLOWING)": [3, 2, 0, 0],
        "var_pop(x) OVER (PARTITION BY n ORDER BY id RANGE BETWEEN CURRENT ROW AND 4 FOLLOWING)": [4] * 4,
        "sum(0.1::DOUBLE) OVER (ORDER BY id RANGE BETWEEN 9 PRECEDING AND 9 FOLLOWING)": [1.0] * 4,
    }
    sql = f"SELECT {', '.join(windows)} FROM answers.report ORDER BY id LIMIT 4"
    with open_report(
        federation, "SELECT id, id::DOUBLE AS x, nullif(id % 4, 0) AS n FROM loans"
    ) as connection:
        check_sql(connection, sql, None, list(zip(*windows.values(), strict=True)))


def case_corrections_beside_time_zone_and_collation(federation: Federation) -> None:
    """A time zone or a collation leaves a statement its exact sums and the order of the report."""
    sql = """SELECT sum(share), stddev(share), string_agg(id, '')
             FROM answers.report LEFT JOIN (VALUES (1), (2)) s(x) ON id = x WHERE {}"""
    report_sql = "SELECT id, 0.1::DOUBLE AS share, 'é' AS code FROM loans ORDER BY id DESC"
    with open_report(federation, report_sql) as connection:
        for condition in (
            "business_date = '2027-01-01T01:00:00+01:00'::timestamptz",
            "hour(business_date::timestamptz + INTERVAL 3 HOUR) = 3",
            "code COLLATE \"C\" > 'z'",
            "code COLLATE nocase = 'É'",
            "code COLLATE noaccent = 'e'",
        ):
            check_sql(connection, sql.format(condition), None, [(1.0, 0.0, "9876543210")])


def case_corrections_beside_unnest(federation: Federation) -> None:
    """A list, series or string whose length depends on a column leaves a statement its exact sums."""
    statements = {
        "SELECT sum(share), count(*) FROM {0}, unnest(string_split(codes, ','))": (2.0, 20),
        "SELECT sum(share), count(x) FROM {0} LEFT JOIN range(nullif(id, 9) * 1000) r(x) ON true": (
            3600.2000000000003,
            36_000,
        ),
        """SELECT sum(share), string_agg(code, '')
           FROM (SELECT share, unnest(string_split(codes, ',')) AS code FROM {0} WHERE id < 2)""": (
            0.4,
            "baba",
        ),
        """SELECT sum(share), count(*)
           FROM generate_series((SELECT min(id) - 2 FROM {0}), (SELECT max(id) FROM {0} WHERE id > 0)) s(x)
           LEFT JOIN {0} ON id = x""": (1.0, 12),
        "SELECT sum(share), repeat('#', count(*) // 5) FROM {0}": (1.0, "##"),
    }
    with open_report(federation, "SELECT id, 0.1::DOUBLE AS share, 'b,a' AS codes FROM loans") as connection:
        for sql, expected_row in statements.items():
            check_sql(connection, sql.format("answers.report"), None, [expected_row])


def case_corrections_beside_ordered_window_call(federation: Federation) -> None:
    """`string_agg` as a window function leaves a statement its sums of DOUBLEs."""
    sql = "SELECT DISTINCT sum(share) OVER (), string_agg('', '') OVER () FROM answers.report"
    with open_report(federation, "SELECT id, 0.5::DOUBLE AS share FROM loans") as connection:
        check_sql(connection, sql, None, [(5.0, "")])


def case_sign_of_grouped_zero(federation: Federation) -> None:
    """A filter on the sign of a key keeps or removes the whole group of 0.0 and -0.0."""
    select = "SELECT count(*) FROM answers.report GROUP BY z HAVING"
    with open_report(federation, "SELECT id, round((id - 5) / 20) AS z FROM loans") as connection:
        check_sql(connection, f"SELECT ({select} signbit(z)), ({select} NOT signbit(z))", None, [(None, 10)])


def case_moments_of_many_columns(federation: Federation) -> None:
    """The means, deviations and extremes of 120 DOUBLE columns of 10 rows stay within the memory limit."""
    columns = ", ".join(f"id * 0.37::DOUBLE * {index + 1} AS c{index}" for index in range(120))
    with open_report(federation, f"SELECT {columns} FROM loans") as connection:
        rows = execute_sql(connection, "SELECT avg(COLUMNS('^c')), stddev(COLUMNS('^c')) FROM answers.report")
        check_condition(isinstance(rows, list) and len(rows[0]) == 240, "one row of 240 values", rows)
        calls = [f"{name}(COLUMNS('^c'), c{index})" for name in ("arg_min", "arg_max") for index in range(3)]
        expected_row = (0.0,) * 360 + tuple(9 * 0.37 * (index + 1) for index in range(120)) * 3
        check_sql(connection, f"SELECT {', '.join(calls)} FROM answers.report", None, [expected_row])


def case_forms_that_duckdb_answers_wrongly(federation: Federation) -> None:
    """TRY in a branch, and a count over a frame with a negative offset, are never evaluated as written."""
    count_sql = (
        "SELECT min(c) FROM (SELECT count(*) OVER (ORDER BY id ROWS BETWEEN {}) AS c FROM "
        + DIRECT_TABLE
        + ")"
    )
    with open_report(federation, "SELECT id, if(id = 7, 'x', id::VARCHAR) AS code FROM loans") as connection:
        for sql in (
            "SELECT CASE WHEN id < 5 THEN TRY(code::INTEGER) END FROM answers.report",
            "SELECT coalesce(nullif(id % 4, 0), TRY(code::INTEGER)) FROM answers.report",
            count_sql.format("3 - id PRECEDING AND CURRENT ROW"),
            count_sql.format("CURRENT ROW AND -3 FOLLOWING"),
        ):
            check_error(execute_sql(connection, sql), "0A000")
        check_sql(connection, count_sql.format("2 PRECEDING AND 1 FOLLOWING"), None, [(2,)])


def case_pattern_that_splits_a_character(federation: Federation) -> None:
    """A computed pattern works in direct evaluation, and fails if it returns part of a character."""
    sql = "SELECT {} FROM " + DIRECT_TABLE + " WHERE id = 1"
    with open_report(federation, "SELECT id, name FROM loans") as connection:
        for call in (
            r"regexp_extract('é', '\' || 'C')",
            "strlen(regexp_replace('é', chr(91 + id) || 'C', '', 'i'))",
            r"regexp_extract_all('é', '\C')[1] = ''",
        ):
            check_error(execute_sql(connection, sql.format(call)), "22")
        call = r"regexp_replace('é1', '[' || id || ']', 'D:') || '\Credit'"
        check_sql(connection, sql.format(call), None, [(r"éD:\Credit",)])


def case_ties_of_ordered_aggregates(federation: Federation) -> None:
    """Ties of an aggregate's own order, of a subquery's, and of extremes keep the order of the report."""
    statements = {
        "SELECT string_agg(id, '' ORDER BY business_date), arg_max(id, business_date) FROM {}": (
            "9876543210",
            9,
        ),
        "SELECT first(id ORDER BY id % 2), last(id ORDER BY id % 2), mode(id) FROM {}": (8, 1, 9),
        "SELECT arg_min(nullif(id, 8), id % 2), arg_max(id, nullif(id % 3, 2)) FROM {}": (6, 7),
        "SELECT arg_max(id, (business_date, id % 2)) FROM {}": (9,),
        "SELECT DISTINCT arg_min(id, id % 2) OVER (PARTITION BY business_date) FROM {}": (8,),
        "SELECT string_agg(id, '') FROM (FROM {} ORDER BY id % 2)": ("8642097531",),
    }
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        for sql, expected_row in statements.items():
            check_sql(connection, sql.format("answers.report"), None, [expected_row])


def case_lead_over_outer_join(federation: Federation) -> None:
    """lead() OVER () repeats no row of a calendar's LEFT JOIN."""
    sql = """WITH RECURSIVE c(day) AS (SELECT DATE '2027-01-01'
                                       UNION ALL SELECT day + 1 FROM c WHERE day < '2027-01-04')
             SELECT count(*), sum(amount), count(next) >= 0
             FROM (SELECT amount, lead(amount) OVER ({}) AS next
                   FROM c LEFT JOIN answers.report r ON r.business_date = day AND r.id = 9)"""
    with open_report(federation, "SELECT id, amount FROM loans ORDER BY id DESC") as connection:
        for window in ("ORDER BY day", ""):
            check_sql(connection, sql.format(window), None, [(4, 90, True)])


def case_row_order_in_recursive_statement(federation: Federation) -> None:
    """The order of the report holds through the left input of a join, also after WITH RECURSIVE."""
    sql = """WITH {} s(x) AS (VALUES (1), (2))
             SELECT string_agg(id, '') FROM answers.report LEFT JOIN s ON id = x"""
    with open_report(federation, "SELECT id FROM loans ORDER BY id DESC") as connection:
        for keyword in ("", "RECURSIVE"):
            check_sql(connection, sql.format(keyword), None, [("9876543210",)])


def case_deep_recursion_means_what_a_report_would(federation: Federation) -> None:
    """A recursion of 100 steps keeps the orders of the report and of its steps, and has the corrections."""
    cte = "WITH RECURSIVE s(x) AS (SELECT min(id) + 200 FROM {0} UNION ALL SELECT x - 2 FROM s WHERE x > 0) "
    statements = {
        "SELECT string_agg(id, '') FROM {0} LEFT JOIN s ON id = x": "9876543210",
        "SELECT string_agg(x, '') FROM s WHERE x IN (SELECT id FROM {0})": "86420",
        "SELECT count(*) FROM {0} JOIN s ON id = x WHERE code::INTEGER > 0": 4,
        "SELECT sum(0.1::DOUBLE) FROM s WHERE x > 0": 10.0,
        """, t(step, total) AS (SELECT 0, 0::DOUBLE UNION ALL
                                SELECT step + 1, sum(0.1::DOUBLE) FROM t, {0} WHERE step < 40 GROUP BY step)
           SELECT max(total) FROM t""": 1.0,
    }
    report_sql = "SELECT id, if(id = 7, 'x', id::VARCHAR) AS code FROM loans ORDER BY id DESC"
    with open_report(federation, report_sql) as connection:
        for sql, value in statements.items():
            check_sql(connection, (cte + sql).format("answers.report"), None, [(value,)])


def case_limit_of_many_to_many_join(federation: Federation) -> None:
    """LIMIT ends a join of 8 billion pairs before the limit on CPU time."""
    start_loans(federation)
    report_sql = "SELECT id, amount FROM loans ORDER BY id DESC"
    federation.approve_query(federation.write_file("report.sql", report_sql), ["b"])
    select = (
        "SELECT range::INTEGER AS id, 0 AS amount, DATE '2027-01-01' AS due, 'x' AS name FROM range(90000)"
    )
    federation.load_table("b", "loans", select, "--as-of", DATES[0])
    check_success(federation.run_command("run", "report.sql", "--as-of", DATES[0], "-o", "o"), "run")
    with open_connection(federation) as connection:
        sql = "SELECT a.id, b.id FROM answers.report a JOIN answers.report b USING (amount) LIMIT 10"
        rows = execute_sql(connection, sql)
        check_condition(isinstance(rows, list) and len(rows) == 10, "10 rows", rows)
        statements = {
            "SELECT a.id FROM {0} a JOIN {0} b USING (amount) LIMIT 2 OFFSET 89999": [(89_999,), (89_998,)],
            "SELECT a.id FROM {0} a, {0} b, {0} c WHERE a.id < 5000 LIMIT 1": [(4_999,)],
            "SELECT a.id FROM {0} a LEFT JOIN {0} b ON a.id // 70000 = b.amount LIMIT 2 OFFSET 19999": [
                (70_000,),
                (69_999,),
            ],
            "SELECT sum(x) FROM (SELECT a.id AS x FROM {0} a, {0} b ORDER BY a.id LIMIT 90002)": [(2,)],
            "SELECT a.id FROM {0} a JOIN {0} b ON a.id = b.id + 89998 LIMIT 10": [(89_999,), (89_998,)],
        }
        for sql, expected_rows in statements.items():
            check_sql(connection, sql.format("answers.report"), None, expected_rows)


def case_aggregate_of_correlated_recursion(federation: Federation) -> None:
    """A correlated recursive CTE can be aggregated, also over no rows."""
    sql = """SELECT (WITH RECURSIVE s(x) AS (SELECT r.id UNION ALL SELECT x - 1 FROM s WHERE x > 0)
                     SELECT {} FROM s WHERE x > 0 {}) FROM answers.report r WHERE id IN (0, 4) ORDER BY id"""
    with open_report(federation, "SELECT id FROM loans") as connection:
        for expression, values in (
            ("sum(x)", [None, 10]),
            ("count(*) + 1", [1, 5]),
            ("coalesce(max(x), -1)", [-1, 4]),
            ("max(x) IS NULL", [True, False]),
        ):
            check_sql(connection, sql.format(expression, ""), None, [(value,) for value in values])
        # DuckDB would drop the row of the first outer value.
        check_error(execute_sql(connection, sql.format("1", "HAVING max(x) IS NULL")), "0A000")
