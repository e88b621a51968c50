"""PostgreSQL through ADBC. As in a parallel pg_dump, all shards read one exported transaction snapshot."""

import json

import adbc_source
from adbc_source import Database
from connector_request import Request, Result, UserError

KEYS = adbc_source.KEYS
HAS_VERSIONS = False
# The server prints every other type, since the driver returns some in their binary format and overflows on
# infinite dates and timestamps.
NATIVE_TYPES = {"bool", "int2", "int4", "int8", "float4", "float8", "text", "varchar", "bytea"}
BEGIN_TRANSACTION = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
SETTINGS = ["DateStyle = ISO", "IntervalStyle = postgres", "client_encoding = UTF8", "extra_float_digits = 3"]


def quote_string(text: str) -> str:
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'"


def format_column(name: str, type_name: str) -> str:
    identifier = '"' + name.replace('"', '""') + '"'
    if type_name in NATIVE_TYPES:
        return identifier
    value = f"({identifier} AT TIME ZONE 'UTC')" if type_name == "timestamptz" else identifier
    return f"{value}::text AS {identifier}"


def format_member_oids(request: Request) -> str:
    """The table and its descendants in the transaction's snapshot. A scan also reads newer partitions."""
    return f"""ARRAY(
        WITH RECURSIVE members(oid) AS (
            SELECT {quote_string(request.location)}::regclass::oid
            UNION SELECT inhrelid FROM pg_inherits JOIN members ON inhparent = members.oid)
        TABLE members)"""


def query_column_types(database: Database) -> dict[str, str]:
    """A domain is replaced by its base type."""
    columns = database.query_table(f"""
        WITH RECURSIVE columns(name, oid) AS (
            SELECT attname, atttypid FROM pg_attribute
            WHERE attrelid = {quote_string(database.request.location)}::regclass AND attnum > 0
            UNION SELECT name, typbasetype FROM columns JOIN pg_type USING (oid))
        SELECT name::text, typname::text FROM columns JOIN pg_type USING (oid)
        WHERE typtype <> 'd' ORDER BY 1""")
    return {column["name"]: column["typname"] for column in columns.to_pylist()}


def plan_read(request: Request) -> Result:
    database = Database(request)
    relation = f"to_regclass({quote_string(request.location)})"
    if database.query_row(f"SELECT {relation} IS NULL AS is_missing")["is_missing"]:
        raise UserError("the database has no such table or view")
    layout = database.query_row(f"""
        SELECT bool_and(relkind IN ('r', 'p')) AND has_table_privilege({relation}, 'SELECT') AS is_divisible,
            max(pg_relation_size(oid)) / current_setting('block_size')::int8 AS page_count
        FROM pg_class WHERE oid = ANY({format_member_oids(request)})""")
    if not layout["is_divisible"]:
        return request.make_plan("", 1)
    # TRUNCATE and table rewrites ignore snapshots, so the lock precedes the snapshot.
    database.execute_statement(BEGIN_TRANSACTION)
    database.execute_statement("SET LOCAL idle_in_transaction_session_timeout = 0")
    database.execute_statement(f"LOCK TABLE {request.location} IN ACCESS SHARE MODE")
    snapshot_id = database.query_row("SELECT pg_export_snapshot() AS id")["id"]
    request.held_connection = database
    return request.make_plan(json.dumps([snapshot_id, layout["page_count"]]), layout["page_count"])


def format_page_filter(request: Request, page_count: int) -> str:
    """The last range has no end, so `page_count` only affects the balance."""
    first_page = page_count * request.shard_index // request.shard_count
    end_page = page_count * (request.shard_index + 1) // request.shard_count
    is_last = request.shard_index + 1 == request.shard_count
    return f"ctid >= '({first_page},0)'" + ("" if is_last else f" AND ctid < '({end_page},0)'")


def read_shard(request: Request) -> Result:
    database = Database(request)
    for setting in SETTINGS:
        database.execute_statement(f"SET {setting}")
    condition = "true"
    if request.pin:
        snapshot_id, page_count = json.loads(request.pin)
        database.execute_statement(BEGIN_TRANSACTION)
        # Without NOWAIT, it would queue behind a TRUNCATE that waits for the plan's lock.
        database.execute_statement(f"LOCK TABLE {request.location} IN ACCESS SHARE MODE NOWAIT")
        database.execute_statement(f"SET TRANSACTION SNAPSHOT {quote_string(snapshot_id)}")
        condition = format_page_filter(request, int(page_count))
        condition += f" AND tableoid = ANY({format_member_oids(request)})"
    types = query_column_types(database)
    select_list = ", ".join(format_column(name, types[name]) for name in request.select_columns(types))
    return database.export_query(f"SELECT {select_list} FROM {request.location} WHERE {condition}")
