"""Connects real PostgreSQL clients to the coordinators of a `tercet dev` federation."""

import os
import subprocess
import sys
import tomllib
from pathlib import Path
from urllib.parse import quote

import pytest

from harness import TIMEOUT_SECONDS, Tercet

DRIVER_DIRECTORY = Path(__file__).parent / "drivers"
JDBC_JAR = Path("/usr/share/java/postgresql.jar")
ASYNCPG_DIRECTORY = Path("/usr/lib/python3/dist-packages/asyncpg")


def make_token_url(tercet: Tercet, organization: str = "office") -> str:
    config = tomllib.loads((tercet.directory / ".tercet" / organization / "coordinator.toml").read_text())
    token = quote(tercet.run("token", f"--as={organization}").stdout.strip(), safe="")
    return (
        f"postgresql://{config['postgres_listen_address']}/tercet?user=user&sslmode=require&password={token}"
    )


def run_client(command: list[object], required_path: Path, input_text: str = "") -> str:
    if not required_path.exists():
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test(f"{required_path} is not installed")
    return subprocess.check_output(
        list(map(str, command)), input=input_text, text=True, timeout=TIMEOUT_SECONDS
    )


def run_psql(url: str, *arguments: object) -> str:
    path = Path(sys.executable).parent / "psql"
    return run_client([path, "-XAt", "-vON_ERROR_STOP=1", url, *arguments], path)


def run_jdbc(program: str, url: str, *arguments: str, input_text: str = "") -> str:
    command = [
        "java",
        "-cp",
        JDBC_JAR,
        DRIVER_DIRECTORY / program,
        f"jdbc:{url}&prepareThreshold=2",
        *arguments,
    ]
    return run_client(command, JDBC_JAR, input_text)


def run_asyncpg(url: str, input_text: str) -> str:
    command = ["/usr/bin/python3", DRIVER_DIRECTORY / "python_client.py", "asyncpg", url]
    return run_client(command, ASYNCPG_DIRECTORY, input_text)
