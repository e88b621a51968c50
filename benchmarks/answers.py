"""Compare answers with DuckDB's."""

import csv
import math
from collections.abc import Sequence
from pathlib import Path

import duckdb

DOUBLE_TOLERANCE = 1e-9


def list_column_types(query: Path) -> list[str]:
    """Return no types unless a schema.sql lies in the parent of the query's directory."""
    schema_path = query.resolve().parents[1] / "schema.sql"
    if not schema_path.exists():
        return []
    with duckdb.connect() as connection:
        connection.execute(schema_path.read_text())
        return [str(column_type) for column_type in connection.sql(query.read_text()).types]


def are_fields_equal(column_type: str, actual: str, expected: str) -> bool:
    if actual == expected:
        return True
    if column_type != "DOUBLE" or "" in (actual, expected):
        return False
    return math.isclose(float(actual), float(expected), rel_tol=DOUBLE_TOLERANCE)


def is_answer_correct(query: Path, actual_path: Path, expected_path: Path) -> bool:
    if not actual_path.exists():
        return False
    if actual_path.read_bytes() == expected_path.read_bytes():
        return True
    column_types = list_column_types(query)
    actual, expected = (
        list(csv.reader(path.read_text().splitlines(keepends=True))) for path in (actual_path, expected_path)
    )
    if "DOUBLE" not in column_types or len(actual) != len(expected) or actual[0] != expected[0]:
        return False
    return all(
        are_fields_equal(*fields)
        for rows in zip(actual[1:], expected[1:], strict=True)
        for fields in zip(column_types, *rows, strict=True)
    )


def find_wrong_answers(
    queries: Sequence[Path], output_directory: Path, expected_directory: Path
) -> list[str]:
    """Return the names of the queries whose CSV file is missing, or differs from DuckDB's other than within
    DOUBLE_TOLERANCE in a DOUBLE column."""
    return [
        query.stem
        for query in queries
        if not is_answer_correct(
            query, output_directory / f"{query.stem}.csv", expected_directory / f"{query.stem}.csv"
        )
    ]
