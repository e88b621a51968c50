"""A deployment as docs/operations.md describes it: the package, `tercet init` and `tercet node`."""

import shutil
import subprocess
import tarfile
from contextlib import ExitStack

import pytest

import nightly
from harness import OWNERS, POLICY, Tercet, reserve_address


@pytest.fixture
def packaged_tercet(tercet, tmp_path):
    """The package of the build under test, unpacked outside the checkout."""
    cpack = nightly.SOURCE_DIRECTORY / ".env" / "bin" / "cpack"
    config = tercet.executable.parents[1] / "CPackConfig.cmake"
    subprocess.run([cpack, "--config", config, "-B", tmp_path / "package"], check=True)
    (archive_path,) = (tmp_path / "package").glob("tercet-*-linux-x86_64.tar.gz")
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path / "installed", filter="data")
    (executable,) = (tmp_path / "installed").glob("*/bin/tercet")
    return Tercet(executable, tmp_path)


def test_packaged_nodes_answer_a_query(packaged_tercet, federation, tmp_path):
    tercet = packaged_tercet
    libraries = subprocess.run(["ldd", tercet.executable], check=True, capture_output=True, text=True).stdout
    assert "libduckdb" in libraries and "/.env/" not in libraries and "not found" not in libraries

    organizations = ["office", *OWNERS]
    with ExitStack() as stack:
        policy = POLICY
        for name in organizations:
            addresses = [f"--coordinator={reserve_address(stack)}", f"--worker={reserve_address(stack)}"]
            policy += tercet.run("init", f"--organization={name}", *addresses, "--analyst=ada").stdout
        for name in organizations:
            (tmp_path / name / "federation.toml").write_text(policy)
            shutil.copy(federation.directory / "schema.sql", tmp_path / name)
            for node in ["coordinator", "worker1"]:
                process = stack.enter_context(tercet.start("node", f"--config={name}/{node}.toml"))
                stack.callback(process.terminate)

        query = federation.customers_query
        for owner in OWNERS:
            tercet.run(
                "snapshot", "add", f"--config={owner}/user.toml", "sales", federation.get_sales_path(owner)
            )
        for owner in OWNERS:
            tercet.run("approve", f"--config={owner}/user.toml", query)
        answer = tercet.run("run", "--config=office/ada.toml", "--format=csv", query).stdout
        assert answer == federation.compute_expected_csv(query)
        error = tercet.run("approve", "--config=north/ada.toml", query, expected_exit_code=1).stderr
        assert "permission denied" in error


def test_repeated_init_adds_a_worker_and_keeps_every_file(tercet, tmp_path):
    arguments = ["init", "--organization=bank", "--coordinator=127.0.0.1:7000", "--worker=127.0.0.1:7001"]
    federation_lines = tercet.run(*arguments).stdout
    contents = {path: path.read_bytes() for path in (tmp_path / "bank").iterdir()}

    assert tercet.run(*arguments, "--worker=127.0.0.1:7002").stdout == federation_lines
    assert {path: path.read_bytes() for path in contents} == contents
    assert "PRIVATE" not in federation_lines
    modes = {path.name: path.stat().st_mode & 0o777 for path in (tmp_path / "bank").glob("*.key")}
    assert modes == dict.fromkeys(
        ["ca.key", "coordinator.key", "user.key", "worker1.key", "worker2.key"], 0o600
    )


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("--organization=../bank --worker=127.0.0.1:2", "invalid --organization"),
        ("--organization=bank --worker=127.0.0.1", "expected HOST:PORT"),
        ("--organization=bank --worker=127.0.0.1:1", "same address"),
        ("--organization=bank --worker=127.0.0.1:2 --analyst=ca", "invalid --analyst"),
    ],
)
def test_invalid_init_writes_nothing(tercet, tmp_path, options, cause):
    assert (
        cause
        in tercet.run("init", "--coordinator=127.0.0.1:1", *options.split(), expected_exit_code=1).stderr
    )
    assert list(tmp_path.iterdir()) == [tercet.temporary_directory]
