"""A macro that returns its argument, as a group key."""

from support import Federation, check_rows, check_success


def check_grouped_query(federation, sql, expected_rows):
    federation.start_nodes(
        "CREATE TABLE loans (amount INTEGER, g INTEGER);",
        '[tables.loans]\nowners = ["a"]\nallow_row_level_release = true\n',
    )
    federation.load_table("a", "loans", "SELECT 5 AS amount, (range % 2)::INTEGER AS g FROM range(10)")
    views_file = federation.write_file("views.sql", "CREATE MACRO same(a) AS a;")
    check_success(federation.run_command("views", "apply", views_file), "the macro")
    query_file = federation.write_query(sql)
    check_success(
        federation.run_command("approve", query_file, "--views=views.sql", organization="a"), "`approve`"
    )
    check_rows(federation.run_query(query_file), expected_rows)


def case_unaliased_key(federation: Federation) -> None:
    """The key is an output of a subquery without an alias, and HAVING repeats it."""
    sql = "SELECT * FROM (SELECT same(g), count(*) FROM loans GROUP BY 1 HAVING same(g) > 0)"
    check_grouped_query(federation, sql, [["1", "5"]])


def case_key_aliased_as_its_column(federation: Federation) -> None:
    """In HAVING, the alias and the column have the same value."""
    sql = "SELECT same(l.g) AS g, count(*) FROM loans l GROUP BY same(l.g) HAVING g > 0"
    check_grouped_query(federation, sql, [["1", "5"]])


def case_column_in_aggregate_of_having(federation: Federation) -> None:
    """Inside an aggregate, the name is the column's and not the alias."""
    sql = "SELECT sum(amount) AS g FROM loans GROUP BY same(g) HAVING sum(g) > 0"
    check_grouped_query(federation, sql, [["25"]])


def case_alias_beside_key_by_position(federation: Federation) -> None:
    """The key is the call and not the column, so HAVING reads the alias."""
    sql = "SELECT same(g) AS k, sum(amount) AS g FROM loans GROUP BY 1 HAVING g > 1 ORDER BY k"
    check_grouped_query(federation, sql, [["0", "25"], ["1", "25"]])
