"""PostgreSQL through ADBC. As in a parallel pg_dump, all shards read one exported transaction snapshot.

TRUNCATE, table rewrites and name lookups ignore snapshots. So a lock precedes the snapshot, and each reader
finally checks that what it has read is what the snapshot's catalog describes.
"""

import json

import adbc_driver_manager

from adbc_database import DATABASE_KEYS, Database
from connector_request import Request, Result, UserError
from parquet_output import ShardWriter
from postgresql_columns import format_select_list

KEYS = DATABASE_KEYS
HAS_VERSIONS = False
SETTINGS = [
    "client_encoding = UTF8",
    "DateStyle = ISO",
    "IntervalStyle = postgres",
    "extra_float_digits = 3",
    "row_security = off",  # a query fails instead of omitting rows
]
# The size of the server's send buffer, so that the rows of a slow query count as progress when they arrive.
READER_OPTIONS = {"adbc.postgresql.batch_size_hint_bytes": "8192"}
# Those of this transaction, without the system catalogs. They include the tables that a function has read.
LOCKED_OIDS = """ARRAY(
    SELECT relation FROM pg_locks
    WHERE locktype = 'relation' AND pid = pg_backend_pid() AND relation >= 16384)"""


def quote_string(text: str) -> str:
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'"


def apply_settings(database: Database) -> None:
    for setting in SETTINGS:
        database.execute_statement(f"SET {setting}")


def begin_transaction(database: Database, lock_option: str | None) -> None:
    """Lock the relation unless `lock_option` is None. The next query takes the snapshot."""
    database.execute_statement("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    database.execute_statement("SET LOCAL idle_in_transaction_session_timeout = 0")
    if lock_option is not None:
        database.execute_statement(f"LOCK {database.request.location} IN ACCESS SHARE MODE {lock_option}")


def query_relation_oid(database: Database) -> int:
    """By the current catalog, whatever the transaction's snapshot."""
    name = quote_string(database.request.location)
    oid = database.query_rows(f"SELECT to_regclass({name})::oid::int8 AS oid")[0]["oid"]
    if oid is None:
        raise UserError("the database has no such table or view")
    return int(oid)


def format_member_oids(relation_oid: int) -> str:
    """The table and its descendants in the transaction's snapshot. A scan also reads newer partitions."""
    return f"""ARRAY(
        WITH RECURSIVE members(oid) AS (
            SELECT {relation_oid}::oid
            UNION SELECT inhrelid FROM pg_inherits JOIN members ON inhparent = members.oid)
        TABLE members)"""


def plan_read(request: Request) -> Result:
    database = Database(request)
    apply_settings(database)
    oid = query_relation_oid(database)
    [layout] = database.query_rows(f"""
        SELECT bool_and(relkind IN ('r', 'p')) AND has_table_privilege({oid}::oid, 'SELECT') AS is_divisible,
            max(pg_relation_size(oid)) / current_setting('block_size')::int8 AS page_count
        FROM pg_class WHERE oid = ANY({format_member_oids(oid)})""")
    # An extension may keep the rows of a table without pages elsewhere.
    if not layout["is_divisible"] or not layout["page_count"]:
        return request.make_plan("", 1)
    begin_transaction(database, "")
    snapshot_id = database.query_rows("SELECT pg_export_snapshot() AS id")[0]["id"]
    request.held_connection = database
    pin = json.dumps([snapshot_id, layout["page_count"], query_relation_oid(database)])
    return request.make_plan(pin, layout["page_count"])


def format_page_filter(request: Request, page_count: int) -> str:
    """The last range has no end, so `page_count` only affects the balance."""
    first_page = page_count * request.shard_index // request.shard_count
    end_page = page_count * (request.shard_index + 1) // request.shard_count
    is_last = request.shard_index + 1 == request.shard_count
    return f"ctid >= '({first_page},0)'" + ("" if is_last else f" AND ctid < '({end_page},0)'")


def check_relations_unchanged(database: Database, relation_oid: int, oids_sql: str) -> None:
    """The catalog's tables show the snapshot, whereas its functions show the current state.

    REFRESH MATERIALIZED VIEW writes rows that every snapshot sees.
    """
    rows = database.query_rows(f"""
        SELECT current.identity FROM unnest({oids_sql}) AS relations(oid)
        CROSS JOIN pg_identify_object('pg_class'::regclass, relations.oid, 0) AS current
        LEFT JOIN pg_class ON pg_class.oid = relations.oid
        LEFT JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE current.type NOT IN ('index', 'sequence', 'toast table') AND (
            relname IS NULL OR current.identity IS DISTINCT FROM format('%I.%I', nspname, relname)
            OR relkind = 'r' AND relfilenode IS DISTINCT FROM pg_relation_filenode(relations.oid))""")
    if rows or query_relation_oid(database) != relation_oid:
        name = (rows and rows[0]["identity"]) or database.request.location
        raise RuntimeError(
            f"{name} was truncated, rewritten, renamed or replaced during the read; add it again"
        )


def export_rows(database: Database, relation_oid: int, condition: str) -> Result:
    request = database.request
    sql = f"SELECT {format_select_list(database, relation_oid)} FROM {request.location} WHERE {condition}"
    writer = ShardWriter(request)
    try:
        with database.open_reader(sql, **READER_OPTIONS) as reader:
            writer.write_file(f"shard {request.shard_index}", reader.schema, reader)
    except (adbc_driver_manager.Error, OSError) as error:
        if "row-level security" not in str(error):
            raise
        raise UserError(
            "row-level security may hide rows from the source's account; give it BYPASSRLS, or read a view "
            "that selects the rows to deliver and whose owner is exempt from the policies"
        ) from error
    return writer.get_result()


def read_relation(database: Database) -> Result:
    """Read all rows in a transaction of its own."""
    apply_settings(database)
    query_relation_oid(database)
    try:
        begin_transaction(database, "")  # for a view, it also locks the tables
    except adbc_driver_manager.Error as error:
        # A materialized view or a foreign table cannot be locked, nor a table with only column privileges.
        if error.sqlstate not in ("42809", "42501"):
            raise
        database.execute_statement("ROLLBACK")
        begin_transaction(database, None)
    oid = query_relation_oid(database)
    result = export_rows(database, oid, "true")
    check_relations_unchanged(database, oid, LOCKED_OIDS)
    return result


def read_shard(request: Request) -> Result:
    database = Database(request)
    if not request.pin:
        return read_relation(database)
    snapshot_id, page_count, oid = json.loads(request.pin)
    apply_settings(database)
    # Without NOWAIT, it would queue behind a TRUNCATE that waits for the plan's lock.
    begin_transaction(database, "NOWAIT")
    database.execute_statement(f"SET TRANSACTION SNAPSHOT {quote_string(snapshot_id)}")
    member_oids = format_member_oids(oid)
    condition = f"{format_page_filter(request, page_count)} AND tableoid = ANY({member_oids})"
    result = export_rows(database, oid, condition)
    check_relations_unchanged(database, oid, member_oids)
    return result
