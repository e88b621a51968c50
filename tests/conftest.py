import signal
from pathlib import Path

import pytest

import nightly


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--executable", type=Path, default=nightly.DEFAULT_EXECUTABLE, help="the tercet to test")


def pytest_configure() -> None:
    # A shell's background job ignores SIGINT, and so would the commands that tests interrupt.
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session")
def executable(request: pytest.FixtureRequest) -> Path:
    return request.config.getoption("--executable").resolve()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Keeps the tests that share a module's fixture in one process, in their order."""
    for item in items:
        definitions = item._fixtureinfo.name2fixturedefs.values()
        if any(overrides[-1].scope == "module" for overrides in definitions):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
