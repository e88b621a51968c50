"""The select list by which PostgreSQL's values reach the worker unchanged."""

from adbc_database import Database, quote_identifier
from connector_request import UserError

# The server prints every other type, since the driver returns some in their binary format and overflows on
# infinite dates and timestamps.
NATIVE_TYPES = {"bool", "int2", "int4", "int8", "float4", "float8", "text", "varchar", "bytea"}
FLOAT_TYPES = {"DOUBLE": "float8", "FLOAT": "float4"}
INTERVAL_SQL = """(extract(year FROM {0})::int8 * 12 + extract(month FROM {0})::int8) || ' months '
    || extract(day FROM {0})::int8 || ' days '
    || (extract(hour FROM {0})::int8 * 3600000000 + extract(minute FROM {0})::int8 * 60000000
        + extract(microseconds FROM {0})::int8) || ' microseconds'"""


def is_native_array(source_type: str, target_type: str) -> bool:
    return source_type.startswith("_") and source_type[1:] in NATIVE_TYPES and target_type.endswith("]")


def check_conversion(database: Database, value: str, source_type: str, target_type: str) -> None:
    """For the losses that the worker cannot see: the driver flattens arrays, and a text may be rounded."""
    if is_native_array(source_type, target_type):
        condition, cause = f"array_ndims({value}) > 1", "an array of several dimensions"
    elif source_type in ("numeric", "money") and target_type in FLOAT_TYPES:
        condition = f"{value}::numeric::{FLOAT_TYPES[target_type]}::text::numeric <> {value}::numeric"
        cause = f"a value that a {target_type} would round"
    else:
        return
    if database.query_rows(f"SELECT 1 FROM {database.request.location} WHERE {condition} LIMIT 1"):
        raise UserError(f"column {value} has {cause}; convert it in a view")


def format_value(value: str, source_type: str, target_type: str, keeps_padding: bool) -> str:
    """`source_type` is PostgreSQL's name of the type, and `target_type` is that of the table's schema."""
    if source_type in NATIVE_TYPES or is_native_array(source_type, target_type):
        return value
    if source_type == "bpchar" and not keeps_padding:
        return f"{value}::text"
    if source_type == "timestamptz":
        value = f"({value} AT TIME ZONE 'UTC')"
    if target_type != "VARCHAR":  # the worker expects DuckDB's spelling
        if source_type in ("numeric", "money"):  # in a text, 1.500 may mean 1500, but 1.5000 cannot
            return f"{value}::numeric || CASE WHEN scale({value}::numeric) = 3 THEN '0' ELSE '' END"
        if source_type == "interval":
            return INTERVAL_SQL.format(value)
        if source_type in ("date", "timestamp", "timestamptz"):
            text = f"regexp_replace(left({value}::text, -3), '( |$)', ' (BC)' || chr(92) || '1')"
            return (
                f"CASE WHEN {value} < '0001-01-01' AND isfinite({value}) THEN {text} ELSE {value}::text END"
            )
    # concat calls the type's output function, as psql and COPY do. A cast to text may print something else.
    return f"CASE WHEN {value} IS DISTINCT FROM NULL THEN concat({value}) END"


def format_select_list(database: Database, relation_oid: int) -> str:
    """A domain is read as its base type."""
    columns = database.query_rows(f"""
        WITH RECURSIVE columns(name, oid) AS (
            SELECT attname, atttypid FROM pg_attribute WHERE attrelid = {relation_oid} AND attnum > 0
            UNION SELECT name, typbasetype FROM columns JOIN pg_type USING (oid))
        SELECT name::text, typname::text FROM columns JOIN pg_type USING (oid)
        WHERE typtype <> 'd' ORDER BY 1""")
    source_types = {column["name"]: column["typname"] for column in columns}
    request = database.request
    keeps_padding = request.get_option("kind") == "adbc"
    items = []
    for name in request.select_columns(source_types):
        identifier = quote_identifier(name)
        source_type, target_type = source_types[name], request.get_column_type(name)
        check_conversion(database, identifier, source_type, target_type)
        value = format_value(identifier, source_type, target_type, keeps_padding)
        items.append(f"{value} AS {identifier}")
    return ", ".join(items)
