"""Authentication on the PostgreSQL port, and malformed or excessive input on it and on the node port."""

import random
import resource
import socket
import ssl
import struct
from contextlib import ExitStack, suppress
from typing import Any

import psycopg
import pytest

from harness import TIMEOUT_SECONDS
from postgres_harness import PostgresFederation

MAX_SESSION_COUNT = 100
MAX_STARTUP_COUNT = 64
MAX_HANDSHAKE_COUNT = 2048
TLS_REQUEST = struct.pack("!IHH", 8, 1234, 5679)
STARTUP_BODY = b"\0\3\0\0user\0user\0\0"
STARTUP_MESSAGE = struct.pack("!I", 4 + len(STARTUP_BODY)) + STARTUP_BODY


def connect_without_certificate(server: PostgresFederation, **options: Any) -> psycopg.Connection[Any]:
    missing_path = str(server.tercet.directory / "missing")
    return psycopg.connect(server.url, sslcert=missing_path, sslkey=missing_path, **options)


def open_socket(server: PostgresFederation, address_key: str) -> socket.socket:
    host, port = server.get_address("office", address_key).split(":")
    return socket.create_connection((host, int(port)), timeout=TIMEOUT_SECONDS)


def start_tls(server: PostgresFederation, connection: socket.socket) -> ssl.SSLSocket:
    directory = server.get_directory("office")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(directory / "ca.crt")
    context.load_cert_chain(directory / "user.crt", directory / "user.key")
    return context.wrap_socket(connection, server_hostname="127.0.0.1")


def read_until_closed(connection: socket.socket) -> bytes:
    received = b""
    with connection, suppress(ConnectionResetError):
        while chunk := connection.recv(4096):
            received += chunk
    return received


def check_coordinator_is_unharmed(server: PostgresFederation) -> None:
    with psycopg.connect(server.url) as connection:
        assert connection.execute("SELECT current_user").fetchall() == [("user",)]
    server.tercet.run("status")
    assert server.tercet.get_nodes()["office/coordinator"]["restarts"] == 0


@pytest.mark.smoke
def test_a_token_replaces_the_certificate(server: PostgresFederation) -> None:
    token = server.tercet.run("token").stdout.strip()
    with connect_without_certificate(server, password=token) as connection:
        assert connection.execute("SELECT 1").fetchall() == [(1,)]
    with pytest.raises(psycopg.OperationalError, match="require the user name"):
        connect_without_certificate(server, password=token, user="ada")
    with pytest.raises(psycopg.OperationalError, match="TLS is required"):
        connect_without_certificate(server, password=token, sslmode="disable")
    with pytest.raises(psycopg.OperationalError, match="not an access token"):
        connect_without_certificate(server, password="secret")
    with pytest.raises(psycopg.OperationalError, match="not a user of office"):
        connect_without_certificate(server, password=server.tercet.run("token", "--as=north").stdout.strip())


@pytest.mark.parametrize(("organization", "name"), [("north", "user"), ("office", "worker1")])
def test_only_the_organizations_users_connect(
    server: PostgresFederation, organization: str, name: str
) -> None:
    stem = server.get_directory(organization) / name
    with pytest.raises(psycopg.OperationalError, match="not a user of office"):
        psycopg.connect(server.url, user=name, sslcert=f"{stem}.crt", sslkey=f"{stem}.key")


@pytest.mark.smoke
@pytest.mark.parametrize("length", [0, 3, 2**20 + 1, 2**32 - 1])
def test_an_invalid_length_ends_the_connection(server: PostgresFederation, length: int) -> None:
    connection = open_socket(server, "postgres_listen_address")
    connection.sendall(struct.pack("!I", length))
    assert b"expected 4 to 10000" in read_until_closed(connection)

    connection = open_socket(server, "postgres_listen_address")
    connection.sendall(TLS_REQUEST)
    assert connection.recv(1) == b"S"
    connection = start_tls(server, connection)
    connection.sendall(STARTUP_MESSAGE + b"Q" + struct.pack("!I", length))
    assert b"expected 4 to 1048576" in read_until_closed(connection)


@pytest.mark.smoke
def test_random_bytes_harm_neither_port(server: PostgresFederation) -> None:
    generator = random.Random(1)
    for address_key, prefix in [
        ("postgres_listen_address", b""),
        ("postgres_listen_address", TLS_REQUEST),
        ("listen_address", b"\x16\3\1"),
    ]:
        for _ in range(50):
            connection = open_socket(server, address_key)
            connection.sendall(prefix + generator.randbytes(generator.randrange(1, 300)))
            with suppress(OSError):  # the server may have closed it already
                connection.shutdown(socket.SHUT_WR)
            read_until_closed(connection)
    for _ in range(20):
        connection = start_tls(server, open_socket(server, "listen_address"))
        connection.sendall(b"\1\0\0\4" + generator.randbytes(20))  # a request of a random size
        assert read_until_closed(connection) == b""
    check_coordinator_is_unharmed(server)


@pytest.mark.parametrize(
    ("address_key", "max_count"),
    [("postgres_listen_address", MAX_STARTUP_COUNT), ("listen_address", MAX_HANDSHAKE_COUNT)],
)
def test_idle_connections_do_not_lock_users_out(
    server: PostgresFederation, address_key: str, max_count: int
) -> None:
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with ExitStack() as stack:
        connections = [stack.enter_context(open_socket(server, address_key)) for _ in range(max_count + 1)]
        assert read_until_closed(connections[0]) == b""
        connections[-1].setblocking(False)
        with pytest.raises(BlockingIOError):
            connections[-1].recv(1)
        check_coordinator_is_unharmed(server)


def test_sessions_are_limited(server: PostgresFederation) -> None:
    with ExitStack() as stack, pytest.raises(psycopg.OperationalError, match="at most 100 sessions"):
        for _ in range(MAX_SESSION_COUNT + 1):
            stack.enter_context(psycopg.connect(server.get_url("south")))


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT " + "(" * 100_000, "nested"),
        ("SELECT 1" + " + 1" * 5000, "nested"),
        ("SELECT '" + "x" * 300_000 + "'", "above the limit"),
        ("SELECT 1 FROM " + ", ".join(f"pg_type t{index}" for index in range(6)), "at most 100000 rows"),
    ],
    ids=["parentheses", "operators", "length", "rows"],
)
def test_an_oversized_statement_is_refused(server: PostgresFederation, sql: str, message: str) -> None:
    with psycopg.connect(server.url) as connection, pytest.raises(psycopg.Error, match=message):
        connection.execute(sql.encode())
    check_coordinator_is_unharmed(server)
