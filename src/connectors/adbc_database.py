"""A connection through an ADBC driver, which the kinds adbc and postgresql share."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pyarrow
from adbc_driver_manager import AdbcConnection, AdbcDatabase, AdbcInfoCode, AdbcStatement, NotSupportedError

from connector_request import Request, UserError

DATABASE_KEYS = {"driver", "entrypoint", "uri"}
IDENTIFIER = r'(?:[^\W\d]\w*|"[\w $-]+")'


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class Database:
    def __init__(self, request: Request) -> None:
        if not re.fullmatch(rf"{IDENTIFIER}(?:\.{IDENTIFIER}){{0,2}}", request.location):
            raise UserError('--from must name a table or view, such as risk.loans or risk."Loans"')
        options = {key: request.get_option(key) for key in ["driver", "uri"]}
        if entrypoint := request.get_option("entrypoint", ""):
            options["entrypoint"] = entrypoint
        self.request = request
        self.connection = AdbcConnection(AdbcDatabase(**options))

    def get_vendor_name(self) -> str:
        """Empty if the driver does not report it."""
        try:
            stream = self.connection.get_info([AdbcInfoCode.VENDOR_NAME])
        except NotSupportedError:
            return ""
        rows = pyarrow.RecordBatchReader.from_stream(stream).read_all().to_pylist()
        return next((str(row["info_value"]) for row in rows if row["info_name"] == 0), "")

    def execute_statement(self, sql: str) -> None:
        with AdbcStatement(self.connection) as statement:
            statement.set_sql_query(sql)
            statement.execute_update()

    @contextmanager
    def open_reader(self, sql: str, **options: str) -> Iterator[pyarrow.RecordBatchReader]:
        with AdbcStatement(self.connection) as statement:
            statement.set_options(**options)
            statement.set_sql_query(sql)
            with pyarrow.RecordBatchReader.from_stream(statement.execute_query()[0]) as reader:
                yield reader

    def query_rows(self, sql: str) -> list[dict[str, Any]]:
        with self.open_reader(sql) as reader:
            return list(reader.read_all().to_pylist())
