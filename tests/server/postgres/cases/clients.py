"""The command line and the PostgreSQL server must deliver the answer of the requested query, unchanged."""

import contextlib
import re
import socket
import ssl
import struct
import threading
import tomllib
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from typing import Any

import duckdb
import psycopg
import psycopg.types.numeric
from psycopg import pq

from support import (
    ALLOW_ROWS,
    EXIT_INVALID,
    Federation,
    check_condition,
    check_rows,
    check_success,
    read_memory_mib,
)

SCHEMA = """CREATE TABLE t (quantity INTEGER NOT NULL, amount DECIMAL(12,2), currency VARCHAR,
                            trade_date DATE, trade_time TIMESTAMP);"""
COUNT_SQL = "SELECT count(*) FROM t"
SUM_SQL = "SELECT sum(quantity) FROM t"
CURRENCY_TEMPLATE = (
    "-- param $currency VARCHAR IN ({})\nSELECT sum(quantity) FROM t WHERE currency = $currency"
)
CURRENCY_SQL = "SELECT sum(quantity) FROM t WHERE currency = %s"
# DuckDB matches this pattern by backtracking, inside one call that it cannot interrupt.
SLOW_LOCAL_SQL = f"SELECT '{'a' * 200}' LIKE '{'%a_' * 12}%b'"
LOCAL_TIMEOUT_SECONDS = 5
BIGINT_OID = 20
VARCHAR_OID = 1043
NUMERIC_OID = 1700


def load_trades(federation: Federation, row_count: int) -> None:
    """Adds the quantities 0 to `row_count` - 1 at b, six hours apart. Even quantities are in EUR."""
    federation.load_table(
        "b",
        "t",
        f"""SELECT range::INTEGER AS quantity, (range * 0.75)::DECIMAL(12,2) AS amount,
                   if(range % 2 = 0, 'EUR', 'USD') AS currency, trade_time::DATE AS trade_date, trade_time
            FROM (SELECT range, TIMESTAMP '2027-01-08' + INTERVAL (6 * range) HOUR AS trade_time
                  FROM range({row_count}))""",
    )


def start_trades(federation: Federation) -> None:
    federation.start_nodes(SCHEMA, '[tables.t]\nowners = ["b"]\n' + ALLOW_ROWS)
    load_trades(federation, 10)


def approve_sql(federation: Federation, sql: str, *options: str) -> str:
    """Approves `sql` at b, and returns the name of its file."""
    query_file = federation.write_query(sql)
    check_success(federation.run_command("approve", query_file, *options, organization="b"), "`approve`")
    return query_file


def get_postgres_address(federation: Federation) -> tuple[str, int]:
    config = tomllib.loads((federation.state_directory / "a/coordinator.toml").read_text())
    host, port = config["postgres_listen_address"].rsplit(":", 1)
    return host, int(port)


@contextlib.contextmanager
def open_connection(federation: Federation) -> Iterator[psycopg.Connection[Any]]:
    """Connects to the PostgreSQL port of a's coordinator, with the certificate of a's owner."""
    directory = federation.state_directory / "a"
    host, port = get_postgres_address(federation)
    with psycopg.connect(
        host=host,
        port=port,
        user="user",
        dbname="tercet",
        sslmode="verify-full",
        sslrootcert=str(directory / "ca.crt"),
        sslcert=str(directory / "user.crt"),
        sslkey=str(directory / "user.key"),
        autocommit=True,
    ) as connection:
        yield connection


def execute_sql(
    connection: psycopg.Connection[Any], sql: str, parameters: Sequence[Any] | Mapping[str, Any] | None = None
) -> list[tuple[Any, ...]] | str:
    """Returns the rows of `sql`, or the SQLSTATE and message of its error."""
    try:
        return connection.execute(sql, parameters).fetchall()
    except psycopg.Error as error:
        return f"error {error.sqlstate}: {error}"


def check_sql(
    connection: psycopg.Connection[Any],
    sql: str,
    parameters: Sequence[Any] | Mapping[str, Any] | None,
    expected_rows: list[tuple[Any, ...]],
) -> None:
    rows = execute_sql(connection, sql, parameters)
    check_condition(rows == expected_rows, expected_rows, rows)


def describe_statement(connection: psycopg.Connection[Any], name: bytes, sql: str) -> Any:
    """Prepares `sql` without parameter types and describes it, as asyncpg and pgJDBC do."""
    connection.pgconn.prepare(name, sql.encode())
    result = connection.pgconn.describe_prepared(name)
    check_condition(
        result.status == pq.ExecStatus.COMMAND_OK, f"a description of {sql!r}", result.error_message.decode()
    )
    return result


def list_inferred_types(connection: psycopg.Connection[Any], sql: str) -> list[int]:
    """Returns the parameters' types for a client that lists each as unspecified, as pgJDBC does."""
    connection.pgconn.prepare(b"", sql.encode(), [0] * len(set(re.findall(r"\$\d+", sql))))
    result = connection.pgconn.describe_prepared(b"")
    return [result.param_type(index) for index in range(result.nparams)]


def get_first_value(result: Any) -> str:
    """Returns the first value of the libpq result `result` as text, or its error message."""
    is_success = result.status == pq.ExecStatus.TUPLES_OK
    return (result.get_value(0, 0) if is_success else result.error_message).decode().strip()


class CachingStatement:
    """A named statement, executed as pgJDBC does: only its first execution asks for the row description."""

    def __init__(self, federation: Federation, sql: str, parameter_oid: int) -> None:
        directory = federation.state_directory / "a"
        context = ssl.create_default_context(cafile=directory / "ca.crt")
        context.load_cert_chain(directory / "user.crt", directory / "user.key")
        address = get_postgres_address(federation)
        plain_socket = socket.create_connection(address, timeout=60)
        plain_socket.sendall(struct.pack("!IHH", 8, 1234, 5679))  # SSLRequest
        plain_socket.recv(1)
        self._stream = context.wrap_socket(plain_socket, server_hostname=address[0]).makefile("rwb")
        self._type_oid: int | None = None
        self._exchange_messages([(b"", struct.pack("!HH", 3, 0) + b"user\0user\0\0")])
        parse_body = b"report\0" + sql.encode() + b"\0" + struct.pack("!HI", 1, parameter_oid)
        self._exchange_messages([(b"P", parse_body), (b"S", b"")])

    def _exchange_messages(self, messages: Sequence[tuple[bytes, bytes]]) -> dict[bytes, bytes]:
        """Sends `messages`, and returns the last body of each message type up to ReadyForQuery."""
        for message_type, body in messages:
            self._stream.write(message_type + struct.pack("!I", len(body) + 4) + body)
        self._stream.flush()
        responses: dict[bytes, bytes] = {}
        while b"Z" not in responses:
            message_type, length = struct.unpack("!cI", self._stream.read(5))
            responses[message_type] = self._stream.read(length - 4)
        return responses

    def fetch_value(self, parameter: str) -> int | Decimal | None:
        """Returns the only value of the binary result, decoded by the cached type. None is an error."""
        value = struct.pack("!HHI", 0, 1, len(parameter)) + parameter.encode()
        messages = [(b"B", b"\0report\0" + value + struct.pack("!HH", 1, 1))]
        messages += [] if self._type_oid else [(b"D", b"P\0")]
        responses = self._exchange_messages([*messages, (b"E", b"\0" + bytes(4)), (b"S", b"")])
        if b"E" in responses:
            return None
        if not self._type_oid:
            (self._type_oid,) = struct.unpack("!I", responses[b"T"][-12:-8])
        field = responses[b"D"][6:]
        if self._type_oid == NUMERIC_OID:
            return psycopg.types.numeric.NumericBinaryLoader(NUMERIC_OID).load(field)
        return int.from_bytes(field[: 8 if self._type_oid == BIGINT_OID else 4], signed=True)


def start_local_select(federation: Federation, sql: str) -> threading.Thread:
    """Runs `sql` in a new session. The thread ends at the result, an error or a lost connection."""

    def run_select() -> None:
        with contextlib.suppress(psycopg.Error), open_connection(federation) as connection:
            execute_sql(connection, sql)

    thread = threading.Thread(target=run_select, daemon=True)
    thread.start()
    return thread


def submit_from_owner(federation: Federation, query_file: str, batch_id: str) -> None:
    """Submits `query_file` at b, for the recipient a, and waits for the answer."""
    result = federation.run_command("submit", query_file, "--batch-id", batch_id, organization="b")
    check_success(result, "`submit` at b")
    check_condition(federation.wait_for_batch(batch_id, 60), f"batch {batch_id} to end", "a timeout")


def case_cached_description_with_another_answer(federation: Federation) -> None:
    """A prepared `tercet.answer($1)` whose next answer has other types is an error, or has the right value.

    pgJDBC keeps the row description from the fifth execution on. PostgreSQL reports 0A000 if it changes.
    """
    start_trades(federation)
    for batch_id, sql in (("count", COUNT_SQL), ("sum", SUM_SQL)):
        check_success(federation.run_query(approve_sql(federation, sql), "--batch-id", batch_id), "`run`")
    statement = CachingStatement(federation, "SELECT * FROM tercet.answer($1)", VARCHAR_OID)
    values = [statement.fetch_value(batch_id) for batch_id in ("count", "count", "sum")]
    check_condition(values in ([10, 10, 45], [10, 10, None]), "10, 10, and 45 or an error", values)


def case_purge_with_batch_id_of_two_submitters(federation: Federation) -> None:
    """`purge --keep-last 1` keeps the newest batch, also if another submitter used its ID earlier."""
    start_trades(federation)
    submit_from_owner(federation, approve_sql(federation, COUNT_SQL), "night")
    check_rows(federation.run_query(approve_sql(federation, SUM_SQL), "--batch-id", "night"), [["45"]])
    check_success(federation.run_command("purge", "--keep-last", 1), "`purge`")
    check_rows(federation.run_command("fetch", "night@a", "--format", "csv"), [["45"]])


def case_fetch_with_batch_id_of_two_submitters(federation: Federation) -> None:
    """An answer of b's batch stays fetchable, under an ID that `status` lists, after a submits the same ID.

    A refusal of the second submission also passes.
    """
    start_trades(federation)
    submit_from_owner(federation, approve_sql(federation, COUNT_SQL), "night")
    check_rows(federation.run_command("fetch", "night", "--format", "csv"), [["10"]])
    federation.run_query(approve_sql(federation, SUM_SQL), "--batch-id", "night")
    lines = check_success(federation.run_command("status"), "`status`").stdout.splitlines()
    batch_ids = {"night", "night@b", *(line.split()[0] for line in lines[2:] if line.strip())}
    answers = {
        batch_id: federation.run_command("fetch", batch_id, "--format", "csv").parse_rows()
        for batch_id in sorted(batch_ids)
    }
    check_condition([["10"]] in answers.values(), "one batch ID with the answer 10", answers)


def case_repeated_batch_id_of_another_submitter(federation: Federation) -> None:
    """Two equal `run` commands with one batch ID return one answer, also if b submitted that batch first."""
    start_trades(federation)
    query_file = approve_sql(federation, COUNT_SQL)
    submit_from_owner(federation, query_file, "night")
    check_rows(federation.run_query(query_file, "--batch-id", "night"), [["10"]])
    load_trades(federation, 12)
    check_rows(federation.run_query(query_file, "--batch-id", "night"), [["10"]])


def case_sign_of_zero_in_parquet_answer(federation: Federation) -> None:
    """A Parquet answer has the values of the CSV answer, in a DOUBLE column with both 0.0 and -0.0."""
    start_trades(federation)
    sql = "SELECT quantity, round(sum(quantity - 1) / 1e6, 2) AS millions FROM t GROUP BY 1 ORDER BY 1"
    expected_rows = [[str(quantity), "0.0" if quantity else "-0.0"] for quantity in range(10)]
    query_file = approve_sql(federation, sql)
    check_rows(federation.run_query(query_file, "--batch-id", "zeros"), expected_rows)
    check_success(federation.run_command("fetch", "zeros", "--format", "parquet", "-o", "answers"), "`fetch`")
    path = (federation.directory / "answers" / query_file).with_suffix(".parquet")
    rows = [list(map(str, row)) for row in duckdb.connect().read_parquet(str(path)).fetchall()]
    check_condition(rows == expected_rows, expected_rows[:3], rows[:3])


def case_sign_of_zero_in_unaggregated_rows(federation: Federation) -> None:
    """-0.0 keeps its sign in an output of unaggregated rows that the query does not order by."""
    start_trades(federation)
    sql = "SELECT quantity, round(-amount / 1e6, 2) FROM t WHERE quantity IN (1, 2) ORDER BY quantity"
    check_rows(federation.run_approved_sql(sql, ["b"]), [["1", "-0.0"], ["2", "-0.0"]])


def case_sign_of_zero_in_public_table(federation: Federation) -> None:
    """-0.0 in a small public table keeps its sign, which a division shows."""
    federation.start_nodes(
        "CREATE TABLE rates (rate DOUBLE);", '[tables.rates]\npublic = true\npublisher = "a"\n'
    )
    rows_file = federation.write_file("rates.csv", "rate\n-0.0\n")
    check_success(federation.add_snapshot("a", "rates", rows_file), "`snapshot add`")
    check_rows(federation.run_approved_sql("SELECT 1 / rate FROM rates", []), [["-inf"]])


def case_stale_table_file_of_refused_query(federation: Federation) -> None:
    """After a query is refused, the output directory has no `--format table` file of its earlier answer."""
    start_trades(federation)
    query_file = approve_sql(federation, COUNT_SQL)
    check_success(federation.run_command("run", query_file, "--format", "table", "-o", "answers"), "`run`")
    check_success(federation.run_command("revoke", query_file, organization="b"), "`revoke`")
    federation.run_command("run", query_file, "-o", "answers")
    file_names = [path.name for path in (federation.directory / "answers").glob("query*")]
    check_condition(not file_names, "no file of the query", file_names)


def case_template_parameter_with_integer_cast(federation: Federation) -> None:
    """An INTEGER parameter matches its template with the `::INTEGER` that SQLAlchemy's `bindparams` adds."""
    start_trades(federation)
    select = "SELECT count(*) FROM t WHERE quantity > {}"
    approve_sql(federation, "-- param $minimum INTEGER BETWEEN 1 AND 9\n" + select.format("$minimum"))
    with open_connection(federation) as connection:
        check_sql(connection, select.format("%s"), [5], [(4,)])
        check_sql(connection, select.format("%s::INTEGER"), [5], [(4,)])


def case_template_batch_id_after_new_approval(federation: Federation) -> None:
    """A statement repeated under its `tercet.batch_id` returns its answer after its template is widened."""
    start_trades(federation)
    approve_sql(federation, CURRENCY_TEMPLATE.format("'EUR'"))
    with open_connection(federation) as connection:
        connection.execute("SET tercet.batch_id = 'report'")
        check_sql(connection, CURRENCY_SQL, ["EUR"], [(20,)])
        check_sql(connection, CURRENCY_SQL, ["EUR"], [(20,)])
        approve_sql(federation, CURRENCY_TEMPLATE.format("'EUR', 'USD'"))
        check_sql(connection, CURRENCY_SQL, ["EUR"], [(20,)])


def case_statement_that_matches_two_templates(federation: Federation) -> None:
    """A statement that one approved template permits runs, although another has its form and excludes it."""
    start_trades(federation)
    select = "SELECT sum(quantity) FROM t WHERE currency = {} AND quantity > {}"
    declaration = "-- param $currency VARCHAR IN ('EUR')\n"
    approve_sql(federation, declaration + select.format("$currency", 0))
    with open_connection(federation) as connection:
        check_sql(connection, select.format("%s", 0), ["EUR"], [(20,)])
        declaration += "-- param $minimum INTEGER BETWEEN 5 AND 9\n"
        approve_sql(federation, declaration + select.format("$currency", "$minimum"))
        check_sql(connection, select.format("%s", 0), ["EUR"], [(20,)])


def case_bigint_template_parameter_in_output(federation: Federation) -> None:
    """A template that outputs its BIGINT parameter answers a client that passes a small integer."""
    start_trades(federation)
    select = "SELECT {0} AS minimum, count(*) AS row_count FROM t WHERE quantity > {0}"
    approve_sql(federation, "-- param $minimum BIGINT BETWEEN 1 AND 9\n" + select.format("$minimum"))
    with open_connection(federation) as connection:
        check_sql(connection, select.format("%(minimum)s"), {"minimum": 5}, [(5, 4)])


def case_date_parameter_of_described_statement(federation: Federation) -> None:
    """pgJDBC's `setDate` value gives the same answer after the Describe of its fifth execution."""
    start_trades(federation)
    select = "SELECT count(*) FROM t WHERE trade_time >= {}"
    approve_sql(federation, "-- param $day DATE IN ('2027-01-09')\n" + select.format("$day"))
    parameters = [b"2027-01-09 +01"]
    with open_connection(federation) as connection:
        value = get_first_value(connection.pgconn.exec_params(select.format("$1").encode(), parameters))
        check_condition(value == "6", "6 before Describe", value)
        describe_statement(connection, b"report", select.format("$1"))
        value = get_first_value(connection.pgconn.exec_prepared(b"report", parameters))
        check_condition(value == "6", "6 after Describe", value)


def case_type_of_parameter_with_two_uses(federation: Federation) -> None:
    """A parameter compared first with a DECIMAL is `numeric`, so asyncpg does not truncate it."""
    start_trades(federation)
    with open_connection(federation) as connection:
        sql = "SELECT count(*) FROM t WHERE amount > $1 AND quantity > $1"
        type_oid = describe_statement(connection, b"report", sql).param_type(0)
        check_condition(type_oid == NUMERIC_OID, f"the type OID {NUMERIC_OID}", type_oid)


def case_type_of_parameter_in_arithmetic(federation: Federation) -> None:
    """The parameter of `amount * $1` is described as `numeric`, the type that its context requires."""
    start_trades(federation)
    with open_connection(federation) as connection:
        type_oid = describe_statement(connection, b"report", "SELECT sum(amount * $1) FROM t").param_type(0)
        check_condition(type_oid == NUMERIC_OID, f"the type OID {NUMERIC_OID}", type_oid)


def case_string_parameter_with_form_of_date(federation: Federation) -> None:
    """A string parameter that is compared with a VARCHAR stays a string, whatever its characters."""
    federation.start_nodes("CREATE TABLE t (reference VARCHAR);", '[tables.t]\nowners = ["b"]\n')
    federation.load_table(
        "b", "t", "SELECT unnest(['2027-01-08 -01', '2027-01-08', '2027-01-08']) AS reference"
    )
    select = "SELECT count(*) FROM t WHERE reference = {}"
    declaration = "-- param $reference VARCHAR BETWEEN '2027' AND '2028'\n"
    approve_sql(federation, declaration + select.format("$reference"))
    with open_connection(federation) as connection:
        check_sql(connection, select.format("%s"), ["2027-01-08 -01"], [(1,)])


def case_batch_id_as_parameter_of_answer(federation: Federation) -> None:
    """`tercet.answer($1)` can be described before its parameter is bound, as asyncpg always does."""
    start_trades(federation)
    check_rows(federation.run_query(approve_sql(federation, SUM_SQL), "--batch-id", "night"), [["45"]])
    with open_connection(federation) as connection:
        describe_statement(connection, b"answer", "SELECT * FROM tercet.answer($1)")


def case_unpivot_of_all_columns_through_postgres(federation: Federation) -> None:
    """An approved `UNPIVOT ... ON COLUMNS(*)` has the same answer through PostgreSQL as through `run`."""
    start_trades(federation)
    sql = "UNPIVOT (SELECT min(quantity) AS low, max(quantity) AS high FROM t) ON COLUMNS(*) ORDER BY value"
    check_rows(federation.run_query(approve_sql(federation, sql)), [["low", "0"], ["high", "9"]])
    with open_connection(federation) as connection:
        check_sql(connection, sql, None, [("low", 0), ("high", 9)])


def case_loader_with_approved_size_disclosure(federation: Federation) -> None:
    """A loader's `snapshot add` exits with 0 under `size_disclosure = "approved_queries"`."""
    policy_file = federation.write_policy(SCHEMA, '[tables.t]\nowners = ["b"]\n', ["a", "b", "c"])
    policy = (federation.directory / policy_file).read_text()
    federation.write_file(policy_file, 'size_disclosure = "approved_queries"\n' + policy)
    options = f"--federation {policy_file} --workers 1 --threads 2 --memory-mib 1024".split()
    check_success(federation.run_command("dev", "up", *options), "`dev up`")
    nodes = federation.get_nodes()
    options = [
        "--organization",
        "b",
        "--directory",
        "state/b",
        "--federation",
        "state/federation.toml",
        "--loader",
        "cron",
    ]
    options += ["--coordinator", nodes["b/coordinator"]["address"], "--worker", nodes["b/worker1"]["address"]]
    check_success(federation.run_command("init", *options), "`init --loader`")
    rows_file = federation.write_file("t.csv", "quantity,amount,currency,trade_date,trade_time\n1,,,,\n")
    result = federation.run_command("snapshot", "add", "t", rows_file, "--config", "state/b/cron.toml")
    is_stored = bool(federation.get_latest_snapshot("b", "t"))
    check_condition(result.exit_code == 0, "exit code 0", f"{result}, and is_stored = {is_stored}")


def case_recursion_depth_in_local_select(federation: Federation) -> None:
    """A local SELECT whose LIKE pattern has 1,000,000 wildcards does not crash the coordinator."""
    start_trades(federation)
    rows = "SELECT '%_' AS s"
    for _ in range(6):
        rows = f"SELECT concat(s, s, s, s, s, s, s, s, s, s) AS s FROM ({rows})"
    with open_connection(federation) as connection:
        execute_sql(connection, f"SELECT s LIKE s FROM ({rows})")
        check_sql(connection, "SELECT 1", None, [(1,)])


def case_recursion_depth_in_submitted_query(federation: Federation) -> None:
    """An unapproved query with a constant LIKE pattern of 1,000,000 wildcards is refused; no node crashes."""
    start_trades(federation)
    pattern = "repeat(repeat('%_', 1000), 1000)"
    query_file = federation.write_query(f"SELECT count(*) FROM t WHERE {pattern} LIKE {pattern}")
    result = federation.run_command("submit", query_file, "--batch-id", "pattern")
    check_condition(
        result.exit_code == EXIT_INVALID, "a refusal", f"{result}; {federation.list_crashes()[:2]}"
    )


def case_timeout_of_local_select(federation: Federation) -> None:
    """A local SELECT ends within its limit of 5 s, with a result or an error."""
    start_trades(federation)
    thread = start_local_select(federation, SLOW_LOCAL_SQL)
    thread.join(4 * LOCAL_TIMEOUT_SECONDS)
    is_running = thread.is_alive()
    federation.control_nodes("kill", "a/coordinator")
    check_condition(not is_running, f"an end within {4 * LOCAL_TIMEOUT_SECONDS} s", "a running statement")


def case_policy_change_during_local_select(federation: Federation) -> None:
    """Queries run after a policy change, although a session started a slow local SELECT before it."""
    start_trades(federation)
    query_file = approve_sql(federation, COUNT_SQL)
    start_local_select(federation, SLOW_LOCAL_SQL).join(LOCAL_TIMEOUT_SECONDS + 2)
    check_success(federation.run_command("policy", "show", "-o", "new"), "`policy show`")
    policy = (federation.directory / "new/federation.toml").read_text()
    policy_file = federation.write_file(
        "new/federation.toml", policy + "\n[limits]\nmax_result_rows = 50000\n"
    )
    for name in "abc":
        result = federation.run_command("policy", "accept", policy_file, organization=name)
        check_success(result, f"`policy accept` at {name}")
    result = federation.run_query(query_file, "--timeout", 30)
    federation.control_nodes("kill", "a/coordinator")
    check_rows(result, [["10"]])


def case_memory_of_local_select(federation: Federation) -> None:
    """A local SELECT, whose limit is 256 MiB, adds at most 768 MiB to the peak of the coordinator."""
    start_trades(federation)
    process_id = federation.get_nodes()["a/coordinator"]["process_id"]
    initial_mib = read_memory_mib(process_id, "VmHWM")
    sql = f"""SELECT concat(s, s, s, s, s, s, s, s, s, s)
              FROM (SELECT '{"x" * 800}' AS s), generate_series(1, 1000) a, generate_series(1, 75) b"""
    start_local_select(federation, sql).join(60)
    added_mib = read_memory_mib(process_id, "VmHWM") - initial_mib
    check_condition(added_mib <= 768, "at most 768 MiB", f"{added_mib} MiB")
