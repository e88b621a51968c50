from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import SmallFederation, Tercet, run_dev_federation
from postgres_harness import PostgresFederation, start_postgres_federation


@pytest.fixture
def tercet(executable: Path, tmp_path: Path) -> Tercet:
    return Tercet(executable, tmp_path)


@pytest.fixture
def federation(tmp_path: Path) -> SmallFederation:
    return SmallFederation(tmp_path / "shops")


@pytest.fixture
def running_federation(tercet: Tercet, federation: SmallFederation) -> Iterator[SmallFederation]:
    with run_dev_federation(tercet, federation):
        yield federation


@pytest.fixture(scope="module")
def server(executable: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[PostgresFederation]:
    with start_postgres_federation(executable, tmp_path_factory.mktemp("postgres")) as federation:
        yield federation
