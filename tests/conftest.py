from pathlib import Path

import pytest

import nightly


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--executable", type=Path, default=nightly.DEFAULT_EXECUTABLE, help="the tercet to test")


@pytest.fixture(scope="session")
def executable(request: pytest.FixtureRequest) -> Path:
    return request.config.getoption("--executable").resolve()
