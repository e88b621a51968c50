"""Runs a statement with a parameter, after the owner has approved the text in its refusal's notice."""

from collections.abc import Callable
from typing import Any

import psycopg

from clients import (
    approve_sql,
    describe_statement,
    execute_sql,
    get_first_value,
    open_connection,
    start_trades,
)
from support import Federation, check_condition

NOTICE_PREFIX = "submitted text: "


def check_approved_result(
    federation: Federation, execute_statement: Callable[[psycopg.Connection[Any]], object], expected: object
) -> None:
    start_trades(federation)
    with open_connection(federation) as connection:
        notices: list[str] = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary or ""))
        execute_statement(connection)
        for notice in notices:
            if notice.startswith(NOTICE_PREFIX):
                approve_sql(federation, notice.removeprefix(NOTICE_PREFIX))
        result = execute_statement(connection)
    check_condition(result == expected, expected, result)


def check_parameter(federation: Federation, sql: str, value: object, expected_value: int) -> None:
    check_approved_result(
        federation, lambda connection: execute_sql(connection, sql, [value]), [(expected_value,)]
    )


def check_described_statement(federation: Federation, sql: str, value: bytes, expected_text: str) -> None:
    """Describes `sql` before its execution, as asyncpg does."""

    def execute_statement(connection: psycopg.Connection[Any]) -> object:
        describe_statement(connection, b"", sql)
        return get_first_value(connection.pgconn.exec_prepared(b"", [value]))

    check_approved_result(federation, execute_statement, expected_text)
