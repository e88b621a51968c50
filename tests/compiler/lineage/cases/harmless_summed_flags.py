"""A small cell that no combination isolates withholds nothing, also beside a summed flag."""

from loan_federation import run_sql, start_federation
from support import Federation, check_condition

COUNTS = "SELECT count(*), count_if(stage = 3), count_if(product = 'mortgage')"


def check_flag_is_released(federation: Federation, flag: str, expected_sum: str) -> None:
    """Loan 0 is the only mortgage in stage 3. The frauds are a mortgage and a card in stage 1."""
    start_federation(
        federation,
        "CREATE TABLE loans (id BIGINT NOT NULL, product VARCHAR NOT NULL, stage INTEGER NOT NULL, "
        "is_fraud INTEGER NOT NULL, is_default INTEGER NOT NULL);",
        '[tables.loans]\nowners = ["b", "c", "d"]\nunique = [["id"]]\n',
    )
    for index, owner in enumerate("bcd"):
        federation.load_table(
            owner,
            "loans",
            f"""SELECT i + {3000 * index} AS id, if(i % 3 = 0, 'mortgage', 'card') AS product,
            if(id = 0 OR (i % 3 > 0 AND i % 25 = 0), 3, 1) AS stage, (id IN (6, 8))::INTEGER AS is_fraud,
            (stage = 3)::INTEGER AS is_default FROM range(3000) n(i)""",
        )
    counts = ["9000", "241", "3000"]
    for sql, expected_row in (
        (f"{COUNTS} FROM loans", counts),
        (f"{COUNTS}, sum({flag}) FROM loans", [*counts, expected_sum]),
    ):
        rows = run_sql(federation, sql)
        check_condition(rows == [expected_row], f"{expected_row} from `{sql}`", rows)


def case_rare_flag_beside_small_cell(federation: Federation) -> None:
    """The flag is set in two rows, neither of which is in the small cell."""
    check_flag_is_released(federation, "is_fraud", "2")


def case_flag_that_equals_count(federation: Federation) -> None:
    """The sum repeats a count that is released by itself."""
    check_flag_is_released(federation, "is_default", "241")
