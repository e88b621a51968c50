from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import SmallFederation, Tercet
from postgres_harness import PostgresFederation, start_postgres_federation


@pytest.fixture
def tercet(executable: Path, tmp_path: Path) -> Tercet:
    return Tercet(executable, tmp_path)


@pytest.fixture
def federation(tmp_path: Path) -> SmallFederation:
    return SmallFederation(tmp_path / "shops")


@pytest.fixture
def running_federation(tercet: Tercet, federation: SmallFederation) -> Iterator[SmallFederation]:
    """`tercet dev up`, with both queries approved, and the office's user as the default user."""
    tercet.run("dev", "up", *federation.options, federation.totals_query, federation.customers_query)
    tercet.environment["TERCET_CONFIG"] = str(tercet.directory / ".tercet" / "office" / "user.toml")
    yield federation
    tercet.run("dev", "down", expected_exit_code=None)
    tercet.check_sanitizer_reports()


@pytest.fixture(scope="module")
def server(executable: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[PostgresFederation]:
    with start_postgres_federation(executable, tmp_path_factory.mktemp("postgres")) as federation:
        yield federation
