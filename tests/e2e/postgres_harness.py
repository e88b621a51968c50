"""A running federation for the tests of the PostgreSQL listener."""

import json
import shlex
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import duckdb

from harness import OWNERS, SmallFederation, Tercet


@dataclass
class PostgresFederation:
    tercet: Tercet
    data: SmallFederation
    url: str  # of the office's user, as `tercet dev up` prints it

    def get_directory(self, organization: str) -> Path:
        return self.tercet.directory / ".tercet" / organization

    def get_address(self, organization: str, key: str) -> str:
        return tomllib.loads((self.get_directory(organization) / "coordinator.toml").read_text())[key]

    def get_url(self, organization: str) -> str:
        address = self.get_address(organization, "postgres_listen_address")
        url = self.url.replace(urlsplit(self.url).netloc, f"user@{address}")
        return url.replace("/office/", f"/{organization}/")

    def approve_query(self, name: str, sql: str) -> Path:
        path = self.data.write_query(name, sql)
        for owner in OWNERS:
            self.tercet.run("approve", f"--as={owner}", path)
        return path

    def count_batches(self) -> int:
        return len(json.loads(self.tercet.run("status", "--format=json").stdout))

    def compute_expected_rows(self, sql: str) -> list[tuple[Any, ...]]:
        with duckdb.connect() as connection:
            connection.execute("PRAGMA disable_optimizer")
            paths = [str(self.data.get_sales_path(owner)) for owner in OWNERS]
            connection.read_parquet(paths).create_view("sales")
            return connection.sql(sql).fetchall()


@contextmanager
def start_postgres_federation(executable: Path, directory: Path) -> Iterator[PostgresFederation]:
    tercet = Tercet(executable, directory)
    data = SmallFederation(directory / "shops")
    exports = tercet.run("dev", "up", *data.options, "--workers=1", data.totals_query, data.customers_query)
    try:
        for line in exports.stdout.splitlines():
            name, value = shlex.split(line)[1].split("=", 1)
            tercet.environment[name] = value
        yield PostgresFederation(tercet, data, tercet.environment["TERCET_POSTGRES_URL"])
    finally:
        tercet.run("dev", "down", expected_exit_code=None)
    tercet.check_sanitizer_reports()
