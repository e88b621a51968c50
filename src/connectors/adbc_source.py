"""Any database with an ADBC driver. One statement reads the table, since ADBC has no shared snapshots."""

import re
from typing import Any

import pyarrow
from adbc_driver_manager import AdbcConnection, AdbcDatabase, AdbcStatement

from connector_request import Request, Result, UserError
from parquet_output import ShardWriter

KEYS = {"driver", "entrypoint", "uri"}
HAS_VERSIONS = False
IDENTIFIER = r'(?:[^\W\d]\w*|"[\w $-]+")'


class Database:
    def __init__(self, request: Request) -> None:
        if not re.fullmatch(rf"{IDENTIFIER}(?:\.{IDENTIFIER}){{0,2}}", request.location):
            raise UserError('--from must name a table or view, such as risk.loans or risk."Loans"')
        options = {key: request.get_option(key) for key in ["driver", "uri"]}
        if entrypoint := request.get_option("entrypoint", ""):
            options["entrypoint"] = entrypoint
        self.request = request
        self.connection = AdbcConnection(AdbcDatabase(**options))

    def execute_statement(self, sql: str) -> None:
        with AdbcStatement(self.connection) as statement:
            statement.set_sql_query(sql)
            statement.execute_update()

    def query_table(self, sql: str) -> pyarrow.Table:
        with AdbcStatement(self.connection) as statement, open_reader(statement, sql) as reader:
            return reader.read_all()

    def query_row(self, sql: str) -> Any:
        return self.query_table(sql).to_pylist()[0]

    def export_query(self, sql: str) -> Result:
        writer = ShardWriter(self.request)
        with AdbcStatement(self.connection) as statement, open_reader(statement, sql) as reader:
            writer.write_file(f"shard {self.request.shard_index}", reader.schema, reader)
        return writer.get_result()


def open_reader(statement: AdbcStatement, sql: str) -> pyarrow.RecordBatchReader:
    statement.set_sql_query(sql)
    stream, _ = statement.execute_query()
    return pyarrow.RecordBatchReader.from_stream(stream)


def plan_read(request: Request) -> Result:
    return request.make_plan("", 1)


def read_shard(request: Request) -> Result:
    # Dialects differ in how they quote column names.
    return Database(request).export_query(f"SELECT * FROM {request.location}")
