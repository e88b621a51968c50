"""Any database with an ADBC driver. One statement reads the table, since ADBC has no shared snapshots."""

import re

import pyarrow
import pyarrow.parquet

import postgresql_source
from adbc_database import DATABASE_KEYS, Database, quote_identifier
from connector_request import Request, Result, UserError
from parquet_output import ShardWriter

KEYS = DATABASE_KEYS
HAS_VERSIONS = False
# By type, the condition of the values that DuckDB's driver, or their conversion to Parquet, would change.
DUCKDB_LOSSY_CONDITIONS = {
    "BIGNUM": "TRUE",  # it, BIT and GEOMETRY arrive in their internal encoding
    "BIT": "TRUE",
    "GEOMETRY": "TRUE",
    # Arrow's nanoseconds overflow within this hour.
    "INTERVAL": "abs(date_part('hour', {})) >= 2562047",
    "TIME WITH TIME ZONE": "date_part('timezone', {}) <> 0",
    "TIMESTAMP_S": "isinf({})",
    "UHUGEINT": "TRY_CAST({} AS HUGEINT) IS NULL",
    "VARIANT": "TRUE",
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


def check_duckdb_values(database: Database, name: str, type_name: str) -> None:
    quoted_name = quote_identifier(name)
    unquoted_type = re.sub(r"'[^']*'|\"[^\"]*\"", "", type_name)  # without ENUM values and quoted field names
    for lossy_type, condition in DUCKDB_LOSSY_CONDITIONS.items():
        # A space follows the name of a field. A GEOMETRY may have a parameter.
        if not re.search(rf"\b{lossy_type}($|[,()\[])", unquoted_type):
            continue
        # The members of a nested type are not inspected.
        condition = condition.format(quoted_name) if type_name == lossy_type else "TRUE"
        condition += f" AND {quoted_name} IS NOT NULL"
        if database.query_rows(f"SELECT 1 FROM {database.request.location} WHERE {condition} LIMIT 1"):
            raise UserError(
                f"column {name} has a {type_name} that DuckDB's driver may change; "
                "cast it to VARCHAR in a view"
            )


def format_duckdb_select_list(database: Database) -> str:
    """Check the table's columns, and omit the others, whose types the driver may lack."""
    columns = database.query_rows(f"DESCRIBE SELECT * FROM {database.request.location}")
    type_names = {column["column_name"]: column["column_type"] for column in columns}
    names = database.request.select_columns(type_names)
    for name in names:
        check_duckdb_values(database, name, type_names[name])
    return ", ".join(map(quote_identifier, names))


def check_parquet_types(schema: pyarrow.Schema) -> None:
    for field in schema:
        try:
            pyarrow.parquet.ParquetWriter(pyarrow.BufferOutputStream(), pyarrow.schema([field])).close()
        except pyarrow.ArrowNotImplementedError as error:
            raise UserError(
                f"column {field.name} has the unsupported type {field.type}; cast it to VARCHAR in a view"
            ) from error


def read_shard(request: Request) -> Result:
    database = Database(request)
    vendor_name = database.get_vendor_name()
    if vendor_name == "PostgreSQL":
        return postgresql_source.read_relation(database)
    writer = ShardWriter(request)
    # Dialects differ in how they quote column names.
    select_list = format_duckdb_select_list(database) if vendor_name.lower() == "duckdb" else "*"
    with database.open_reader(f"SELECT {select_list} FROM {request.location}") as reader:
        names = request.select_columns(reader.schema.names)
        indices = [index for index, name in enumerate(reader.schema.names) if name in names]

        def convert_batch(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
            return pyarrow.record_batch([format_intervals(batch.column(index)) for index in indices], names)

        empty_columns = [pyarrow.nulls(0, field.type) for field in reader.schema]
        schema = convert_batch(pyarrow.record_batch(empty_columns, reader.schema.names)).schema
        check_parquet_types(schema)
        writer.write_file(f"shard {request.shard_index}", schema, map(convert_batch, reader))
    if vendor_name == "SQLite":
        check_sqlite_storage_classes(database, schema)
    return writer.get_result()
