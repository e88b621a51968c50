"""A summed flag beside a distinct count is guarded among few other counts, and is detail among many."""

from guarded_declared_keys import check_withheld
from loan_federation import approve_file, start_federation
from support import Federation, Rows, check_condition, check_rows, is_refusal


def check_detail(federation: Federation, sql: str, expected_rows: Rows) -> None:
    """`sql` is refused for its distinct count, and has `expected_rows` under --allow-detail."""
    query_file = federation.write_query(sql)
    with federation.use_default_terms():
        result = federation.run_command("approve", query_file, organization="b")
    check_condition(is_refusal(result, "--allow-detail"), f"a refused approval of `{sql}`", result)
    cause = "a distinct count among more than 5 counts and sums .* or reduce those counts and sums to 5"
    check_condition(is_refusal(result, cause), f"the cause and remedy for `{sql}`", result)
    result = federation.run_query(query_file)
    check_condition(is_refusal(result, "not approved"), f"a refused run of `{sql}`", result)
    check_condition(approve_file(federation, query_file, "--allow-detail"), "the approvals", sql)
    check_rows(federation.run_query(query_file), expected_rows)


def start_repeat_loans(federation: Federation) -> None:
    """Only customer 7 has no first loan in the table."""
    start_federation(
        federation,
        "CREATE TABLE loans (customer BIGINT NOT NULL, stage INTEGER NOT NULL, product VARCHAR NOT NULL, "
        "is_repeat INTEGER NOT NULL);",
        '[tables.loans]\nowners = ["b", "c"]\nkeys = [["customer"]]\n',
    )
    for index, owner in enumerate("bc"):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT i + {400 * index} AS customer, (1 + (i // 3 + j) % 3)::INTEGER AS stage,
            ['card', 'auto'][1 + i // 9 % 2] AS product, (j > 0 OR customer = 7)::INTEGER AS is_repeat
            FROM range(400) n(i), range(3) m(j) WHERE j <= i % 3""",
        )


def case_flag_beside_five_counts(federation: Federation) -> None:
    """Loans, minus customers, minus repeat loans, is -1."""
    start_repeat_loans(federation)
    sql = (
        "SELECT count(*), count(DISTINCT customer), {}, count_if(stage = 2), count_if(stage = 3){} FROM loans"
    )
    check_withheld(federation, sql.format("sum(is_repeat)", ""))
    check_withheld(federation, sql.format("count_if(is_repeat = 1)", ""))
    six_totals = sql.format("sum(is_repeat)", ", count_if(product = 'card')")
    check_detail(federation, six_totals, [["1598", "800", "799", "534", "530", "806"]])


def case_two_flag_totals_beside_four_counts(federation: Federation) -> None:
    """Loans, minus customers, minus the repeat loans of both products, is -1."""
    start_repeat_loans(federation)
    sql = (
        "SELECT count(*), count(DISTINCT customer), sum(is_repeat) FILTER (product = 'card'), "
        "sum(is_repeat) FILTER (product = 'auto'){} FROM loans"
    )
    check_withheld(federation, sql.format(""))
    six_totals = sql.format(", count_if(stage = 2), count_if(stage = 3)")
    check_detail(federation, six_totals, [["1598", "800", "403", "396", "534", "530"]])
