"""Simulates the banks' own systems: one temporary PostgreSQL server, with a database for each bank."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg

SCRIPT_DIRECTORY = Path(__file__).parent / "bank"


@contextmanager
def run_postgresql(program_directory: Path) -> Iterator[str]:
    """Yield a URI without a database. The server listens only on a socket in a private directory."""
    user = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:

        def run_pg_ctl(*arguments: str) -> None:
            command = [str(program_directory / "pg_ctl"), "--silent", "--pgdata=data", *arguments]
            subprocess.run(command, check=True, cwd=directory, user=user, env={"PGCTLTIMEOUT": "600"})

        if user:
            shutil.chown(directory, user)
        run_pg_ctl("init", "--options=--username=bank --auth=trust --encoding=UTF8 --no-sync")
        run_pg_ctl("start", "--log=server.log", f"--options=-F -h '' -k {directory}")
        try:
            yield f"postgresql://?host={directory}&port=5432&user=bank"
        finally:
            run_pg_ctl("stop")


def create_database(server_uri: str, bank: str, bank_id: int) -> str:
    """Return its URI."""
    with psycopg.connect(server_uri, dbname="postgres", autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE {bank}")
    uri = f"{server_uri}&dbname={bank}"
    with psycopg.connect(uri) as connection:
        connection.execute(f"CREATE TABLE bank AS SELECT {bank_id} AS bank_id")
        connection.execute((SCRIPT_DIRECTORY / "create_loans.sql").read_text())
    return uri


def close_business_day(uri: str) -> None:
    with psycopg.connect(uri) as connection:
        connection.execute((SCRIPT_DIRECTORY / "close_day.sql").read_text())
