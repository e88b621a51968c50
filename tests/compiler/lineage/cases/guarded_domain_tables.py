"""The publisher of a key's domain table does not control the guard or the measurement of sizes."""

import json

from support import Federation, check_condition, check_rows, check_success, is_refusal

SCHEMA = """
CREATE TABLE loans (id BIGINT NOT NULL, customer BIGINT NOT NULL, region INTEGER NOT NULL,
                    product INTEGER NOT NULL, amount INTEGER NOT NULL);
CREATE TABLE register (customer BIGINT NOT NULL);
CREATE TABLE regions (region INTEGER NOT NULL);
"""
TABLES = """
[tables.loans]
owners = ["b", "c"]
unique = [["id"]]
keys = {keys}
domains.customer = "register.customer"
domains.region = "regions.region"
[tables.register]
public = true
unique = [["customer"]]
[tables.regions]
public = true
unique = [["region"]]
"""
TOTAL_SQL = "SELECT sum(amount) FROM loans"
PRODUCT_SQL = "SELECT product, sum(amount) FROM loans GROUP BY product"


def publish_register(federation: Federation, condition: str) -> None:
    select = f"SELECT i AS customer FROM range(1000) t(i) WHERE {condition}"
    federation.load_table("a", "register", select, "--allow-shrink")


def start_loans(federation: Federation, customer_count: int, keys: str = '[["customer"]]') -> None:
    """Each owner has two loans of 10 for each of its customers, which start at 300 and 600.

    Customer 7 also has a loan of 1000 in region 0 and one of 234 in region 1, the only ones of product 7.
    """
    federation.start_nodes(SCHEMA, TABLES.format(keys=keys))
    publish_register(federation, "true")
    federation.load_table("a", "regions", "SELECT i::INTEGER AS region FROM range(4) t(i)")
    for index, owner in enumerate("bc", 1):
        select = f"""SELECT i + {index} * 10000 AS id, i // 2 + {index} * 300 AS customer,
            (i % 4)::INTEGER AS region, (i % 5)::INTEGER AS product, 10 AS amount
            FROM range({2 * customer_count}) t(i)"""
        if owner == "b":
            select += " UNION ALL VALUES (99998, 7, 0, 7, 1000), (99999, 7, 1, 7, 234)"
        federation.load_table(owner, "loans", select)


def approve_sql(federation: Federation, sql: str) -> str:
    query_file = federation.write_query(sql)
    with federation.use_default_terms():
        for owner in "bc":
            check_success(federation.run_command("approve", query_file, organization=owner), "`approve`")
    return query_file


def check_withheld(federation: Federation, query_file: str) -> None:
    result = federation.run_query(query_file)
    check_condition(is_refusal(result, "withheld"), "a withheld answer", result)


def check_shrunk_register(federation: Federation, customer_count: int) -> None:
    start_loans(federation, customer_count)
    query_file = approve_sql(federation, PRODUCT_SQL)
    check_withheld(federation, query_file)
    publish_register(federation, "i < 200")
    check_withheld(federation, query_file)


def case_shrunk_register(federation: Federation) -> None:
    """The total of a product's only customer stays withheld after the register shrinks to 200 rows."""
    check_shrunk_register(federation, 300)


def case_shrunk_register_of_small_tables(federation: Federation) -> None:
    """The same if no owner has more than 256 customers."""
    check_shrunk_register(federation, 50)


def case_customer_after_category_in_key(federation: Federation) -> None:
    """The few customers of small tables count, also if an unread category precedes them in their key."""
    start_loans(federation, 50, '[["region", "customer"]]')
    publish_register(federation, "i < 200")
    check_withheld(federation, approve_sql(federation, PRODUCT_SQL))


def case_removed_customer(federation: Federation) -> None:
    """A query that does not read `customer` has one answer, whichever customer the register lacks."""
    start_loans(federation, 300)
    query_file = approve_sql(federation, TOTAL_SQL)
    for condition in ("true", "i <> 6", "i <> 7", "i <> 300", "i < 5"):
        publish_register(federation, condition)
        check_rows(federation.run_query(query_file), [["13234"]])


def case_removed_customer_of_read_column(federation: Federation) -> None:
    """A query that reads `customer` still relies on its domain."""
    start_loans(federation, 300)
    publish_register(federation, "i <> 7")
    result = federation.run_query(approve_sql(federation, "SELECT count(DISTINCT customer) FROM loans"))
    check_condition(is_refusal(result, "bound"), "an exceeded bound", result)


def case_category_in_key(federation: Federation) -> None:
    """Plain reports run under default terms, alone and in one batch, if a category leads a key."""
    start_loans(federation, 300, '[["region"], ["customer"]]')
    region_file = approve_sql(
        federation, "SELECT region, sum(amount), count(*) FROM loans GROUP BY region ORDER BY region"
    )
    rows = [["0", "4000", "301"], ["1", "3234", "301"], ["2", "3000", "300"], ["3", "3000", "300"]]
    check_rows(federation.run_query(region_file), rows)
    total_file = approve_sql(federation, TOTAL_SQL)
    check_rows(federation.run_query(total_file), [["13234"]])
    distinct_file = approve_sql(federation, "SELECT count(DISTINCT customer) FROM loans")
    result = federation.run_command("run", region_file, total_file, distinct_file)
    check_success(result, "`run`")
    check_condition(all(text in result.stdout for text in ("3234", "13234", "601")), "three answers", result)


def case_unread_category_as_key(federation: Federation) -> None:
    """A group with hundreds of customers is released, although it has one value of an unread category."""
    start_loans(federation, 300, '[["customer"], ["region"]]')
    for index, owner in enumerate("bc", 1):
        select = f"""SELECT i + {index} * 10000 AS id, i // 2 + {index} * 300 AS customer,
            (i % 2)::INTEGER AS region, region AS product, 10 AS amount FROM range(600) t(i)"""
        federation.load_table(owner, "loans", select, "--allow-shrink")
    result = federation.run_query(approve_sql(federation, PRODUCT_SQL + " ORDER BY product"))
    check_rows(result, [["0", "6000"], ["1", "6000"]])


def case_size_under_shrunk_register(federation: Federation) -> None:
    """No bound shows the rows of one customer, although the register has only 200 values."""
    path = federation.directory / federation.write_policy(SCHEMA, TABLES.format(keys='[["customer"]]'), "abc")
    path.write_text('size_disclosure = "approved_queries"\n' + path.read_text())
    options = ["--workers", "1", "--threads", "2", "--memory-mib", "1024"]
    check_success(federation.run_command("dev", "up", "--federation", path, *options), "`dev up`")
    publish_register(federation, "true")
    federation.load_table("a", "regions", "SELECT 0 AS region")
    for owner, row_count in (("b", 100000), ("c", 0)):
        select = f"""SELECT i AS id, if(i < {row_count}, 7, 300 + i % 500) AS customer, 0 AS region,
            0 AS product, i::INTEGER AS amount FROM range(300000) t(i)"""
        federation.load_table(owner, "loans", select)
    publish_register(federation, "i < 200")
    query_file = federation.write_query("SELECT median(amount) FROM loans WHERE customer = 7")
    federation.approve_query(query_file, "bc")
    result = federation.run_command("explain", query_file, "--size-statistics")
    for statistic in json.loads(check_success(result, "`explain`").stdout):
        bounds = statistic["bounds"]
        check_condition(bounds.get("b") == bounds.get("c"), "equal bounds", bounds)
