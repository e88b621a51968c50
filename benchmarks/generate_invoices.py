"""Generate the tables of benchmarks/invoices/ as Parquet files, or DuckDB's answers to its queries.

Each row is a function of the seed and its index, so the union of the shards equals an unsharded run.
"""

import argparse
from pathlib import Path

import duckdb

QUERY_DIRECTORY = Path(__file__).resolve().parent / "invoices" / "queries"
OWNERS = {"invoices": ["bank1", "bank2", "bank3"], "payments": ["bank4", "bank5", "bank6"]}
PART_COUNT = sum(len(owners) for owners in OWNERS.values())
ROWS_PER_CUSTOMER = 10
MAX_AMOUNT = 1_000_000


def format_identifier(seed: int, index: str) -> str:
    """Return SQL that maps distinct values of `index` to distinct values that use all 64 bits."""
    return f"(hash(({index})::BIGINT + {seed << 40})::HUGEINT - {1 << 63})::BIGINT"


def format_part_query(arguments: argparse.Namespace, table: str, owner_index: int) -> str:
    """Return SQL for one shard of one owner's part. Row i concerns invoice 3i, 3i + 1 or 3i + 2."""
    row_count = arguments.rows // PART_COUNT
    first_row, end_row = (row_count * (arguments.shard + step) // arguments.shard_count for step in (0, 1))

    def draw_integer(column: str, bound: int) -> str:
        return f"(hash(hash(i, {arguments.seed}, '{column} {owner_index}')) % {bound})::BIGINT"

    if table == "invoices":
        # The logarithm of the customer's rank is uniform, which is Zipf's law with exponent 1.
        customer_count = arguments.rows // ROWS_PER_CUSTOMER + 1
        rank = f"floor(pow({customer_count}, {draw_integer('customer_id', 1 << 40)} / {1 << 40}))"
        columns = [
            f"{format_identifier(arguments.seed, f'3 * i + {owner_index}')} AS invoice_id",
            f"{format_identifier(arguments.seed, rank)} AS customer_id",
            f"{draw_integer('total', MAX_AMOUNT)} AS total",
        ]
    else:
        invoice_index = f"3 * i + {draw_integer('invoice_id', 3)}"
        columns = [
            f"{format_identifier(arguments.seed, invoice_index)} AS invoice_id",
            f"{draw_integer('amount', MAX_AMOUNT)} AS amount",
        ]
    return f"SELECT {', '.join(columns)} FROM range({first_row}, {end_row}) AS indexes(i)"


def write_tables(connection: duckdb.DuckDBPyConnection, arguments: argparse.Namespace) -> None:
    for table, owners in OWNERS.items():
        for owner_index, owner in enumerate(owners):
            if arguments.organization in (None, owner):
                path = arguments.output_directory / owner / table / f"part-{arguments.shard}.parquet"
                path.parent.mkdir(parents=True, exist_ok=True)
                connection.sql(format_part_query(arguments, table, owner_index)).write_parquet(str(path))


def write_answers(connection: duckdb.DuckDBPyConnection, arguments: argparse.Namespace) -> None:
    for table, owners in OWNERS.items():
        parts = [format_part_query(arguments, table, owner_index) for owner_index in range(len(owners))]
        connection.sql(" UNION ALL ".join(parts)).create_view(table)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for query in QUERY_DIRECTORY.glob("*.sql"):
        path = arguments.output_directory / f"{query.stem}.csv"
        connection.sql(query.read_text()).write_csv(str(path), header=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, required=True, help="of both tables and all owners")
    parser.add_argument("--seed", type=int, default=1, help="of the data")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--answers", action="store_true", help="write DuckDB's answers instead of the tables")
    parser.add_argument("--organization", help="write only this owner's part")
    parser.add_argument("--shard", type=int, default=0, help="write only this shard of each part")
    parser.add_argument("--shard-count", type=int, default=1)
    arguments = parser.parse_args()
    if not 0 <= arguments.shard < arguments.shard_count:
        parser.error("--shard must be at least 0 and less than --shard-count")
    if arguments.answers and (arguments.shard_count > 1 or arguments.organization):
        parser.error("--answers covers all rows; omit --organization and --shard-count")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with duckdb.connect() as connection:
        connection.execute("PRAGMA disable_optimizer")
        (write_answers if arguments.answers else write_tables)(connection, arguments)


if __name__ == "__main__":
    main()
