"""A valid query gets a plan or a refusal, never a request to retry."""

from support import ALLOW_ROWS, Federation, check_condition

SQL = """WITH t0 AS (SELECT x.cust c0,count(DISTINCT x.stage) c1,sum(x.stage::DOUBLE) FILTER (WHERE
x.cust%3=0) c2 FROM bal x  GROUP BY x.cust), t1 AS (SELECT y.cust c0,x.amount c1,(SELECT
sum(s.c2::DOUBLE) FROM t0 s WHERE y.cust IS NOT DISTINCT FROM s.c0) c2 FROM pay x RIGHT JOIN bal y
ON x.payee = y.cust WHERE (y.cust%2=1 OR y.stage > 2)), t2 AS (SELECT x.c0 c0,x.c2 c1,(x.c0%3)
c2,CASE WHEN x.c2 IS NOT NULL THEN x.c0 ELSE 20 END c3 FROM t1 x), t3 AS (SELECT x.cust c0,x.me
c1,min(x.bank) c2 FROM bal x  GROUP BY x.cust,x.me), t4 AS (SELECT x.c2 c0,sum(x.c2::DOUBLE) FILTER
(WHERE z.c2 < x.c1) c1,sum(z.c2) c2,min(x.c1) FILTER (WHERE (z.c2 > 4.25 OR x.c1 <> 0))
c3,grouping(x.c2) c4 FROM t2 x LEFT JOIN t3 y ON x.c3 = y.c0  JOIN t0 z ON x.c0 = z.c0 WHERE x.c1
<> 0.5 GROUP BY CUBE(x.c2) HAVING (sum(x.c2::DOUBLE) FILTER (WHERE z.c2 < x.c1) > 0.5 OR
sum(x.c2::DOUBLE) FILTER (WHERE z.c2 < x.c1) IS NULL)) SELECT c4,c3,c1 FROM t4"""


def case_cube_over_repeated_double_sums(federation: Federation) -> None:
    """`explain` plans a query whose owners cannot group its keys by their runs."""
    owners = 'owners = ["b", "c"]\nowner_column = { name = "bank", values = { b = 1, c = 2 } }\n' + ALLOW_ROWS
    federation.start_nodes(
        "CREATE TABLE pay (bank INTEGER NOT NULL, payee BIGINT, amount DECIMAL(12,2) NOT NULL);"
        "CREATE TABLE bal (bank INTEGER NOT NULL, cust BIGINT NOT NULL, me DATE NOT NULL, stage SMALLINT);",
        f'[tables.pay]\n{owners}[tables.bal]\n{owners}unique = [["cust", "me"]]\nranges.stage = [1, 3]\n'
        "domains.me = [2025-01-31, 2025-02-28, 2025-03-31, 2025-04-30]\n",
    )
    for owner, bank in (("b", 1), ("c", 2)):
        federation.load_table(owner, "pay", f"SELECT {bank} AS bank, 1 AS payee, 1 AS amount")
        federation.load_table(
            owner, "bal", f"SELECT {bank} AS bank, 1 AS cust, DATE '2025-01-31' AS me, 1 AS stage"
        )
    result = federation.run_command("explain", "--no-advice", federation.write_query(SQL))
    check_condition(result.exit_code == 0, "a plan", result)
