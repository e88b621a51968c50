"""Any database with an ADBC driver. One statement reads the table, since ADBC has no shared snapshots."""

import pyarrow

import postgresql_source
from adbc_database import DATABASE_KEYS, Database, quote_identifier
from connector_request import Request, Result, UserError
from parquet_output import ShardWriter

KEYS = DATABASE_KEYS
HAS_VERSIONS = False
# By type, the condition of the values that DuckDB's driver, or their conversion to Parquet, would change.
DUCKDB_LOSSY_CONDITIONS = {
    "TIME WITH TIME ZONE": "date_part('timezone', {}) <> 0",
    "TIMESTAMP_S": "isinf({})",
    "UHUGEINT": "TRY_CAST({} AS HUGEINT) IS NULL",
}


def plan_read(request: Request) -> Result:
    return request.make_plan("", 1)


def format_intervals(values: pyarrow.Array) -> pyarrow.Array:
    """Parquet has no such type, so it becomes text."""
    if not pyarrow.types.is_interval(values.type):
        return values
    texts: list[str | None] = []
    for value in values.to_pylist():
        if value is None:
            texts.append(None)
            continue
        microseconds, nanoseconds = divmod(value.nanoseconds, 1000)
        if nanoseconds:
            raise UserError("an interval has nanoseconds, which would be lost; round it in a view")
        texts.append(f"{value.months} months {value.days} days {microseconds} microseconds")
    return pyarrow.array(texts, pyarrow.string())


def check_sqlite_storage_classes(database: Database, schema: pyarrow.Schema) -> None:
    """The driver gives a column one type: it prints a REAL with 7 digits, and rounds a large INTEGER."""
    for field in schema:
        name = quote_identifier(field.name)
        condition = f"typeof({name}) = 'real'"
        if pyarrow.types.is_floating(field.type):
            condition = f"typeof({name}) = 'integer' AND {name} <> CAST({name} AS REAL)"
        if database.query_rows(f"SELECT 1 FROM {database.request.location} WHERE {condition} LIMIT 1"):
            raise UserError(
                f"column {field.name} mixes storage classes, so SQLite's driver would round its numbers; "
                "cast it to one type in a view"
            )


def check_duckdb_values(database: Database, names: list[str]) -> None:
    location = database.request.location
    for column in database.query_rows(f"DESCRIBE SELECT * FROM {location}"):
        name, type_name = column["column_name"], column["column_type"]
        for lossy_type, condition in DUCKDB_LOSSY_CONDITIONS.items():
            if name not in names or lossy_type not in type_name or type_name.startswith("ENUM("):
                continue
            quoted_name = quote_identifier(name)
            # The members of a nested type are not inspected.
            condition = condition.format(quoted_name) if type_name == lossy_type else "TRUE"
            if database.query_rows(
                f"SELECT 1 FROM {location} WHERE {quoted_name} IS NOT NULL AND {condition} LIMIT 1"
            ):
                raise UserError(
                    f"column {name} has a {type_name} that DuckDB's driver may change; "
                    "cast it to VARCHAR in a view"
                )


def read_shard(request: Request) -> Result:
    database = Database(request)
    vendor_name = database.get_vendor_name()
    if vendor_name == "PostgreSQL":
        return postgresql_source.read_relation(database)
    writer = ShardWriter(request)
    # Dialects differ in how they quote column names.
    with database.open_reader(f"SELECT * FROM {request.location}") as reader:
        names = request.select_columns(reader.schema.names)
        indices = [index for index, name in enumerate(reader.schema.names) if name in names]

        def convert_batch(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
            return pyarrow.record_batch([format_intervals(batch.column(index)) for index in indices], names)

        empty_columns = [pyarrow.nulls(0, field.type) for field in reader.schema]
        schema = convert_batch(pyarrow.record_batch(empty_columns, reader.schema.names)).schema
        writer.write_file(f"shard {request.shard_index}", schema, map(convert_batch, reader))
    if vendor_name == "SQLite":
        check_sqlite_storage_classes(database, schema)
    if vendor_name.lower() == "duckdb":
        check_duckdb_values(database, names)
    return writer.get_result()
