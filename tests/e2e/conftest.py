from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import SmallFederation, Tercet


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
