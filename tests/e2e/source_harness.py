"""A federation whose owner `north` reads external sources, and the servers of those, all on loopback."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import psycopg

from harness import TIMEOUT_SECONDS, SmallFederation, Tercet, reserve_address, wait_until

ROOT = Path(__file__).resolve().parents[2]
ENVIRONMENTS = ROOT / "build" / "connectors"  # created by `make connectors`
PROGRAMS = Path(sys.prefix) / "bin"
ACCESS_KEY_ID = "key-id-5f1c"
PASSWORD = "password-93ab"
WORKERS = ["worker1", "worker2"]
# Holds each shard, but not the plan, while the file `pause` exists.
PAUSE_SCRIPT = """
case $3 in */shard-*) touch "$0/started-${3##*/}"; while [ -e "$0/pause" ]; do sleep 0.02; done;; esac
exec "$@"
"""


def format_toml(value: Any) -> str:
    if not isinstance(value, dict):
        return json.dumps(value, default=str)
    return "{" + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + "}"


class SourceFederation:
    def __init__(self, tercet: Tercet) -> None:
        self.tercet = tercet
        self.directory = tercet.directory

    def write_credential(self, name: str, value: str) -> dict[str, Path]:
        (self.directory / name).write_text(value + "\n")
        return {"file": self.directory / name}

    def declare_source(self, environment: str, **keys: Any) -> None:
        connector = [ENVIRONMENTS / environment / "bin" / "python", ROOT / "src" / "connectors"]
        keys.setdefault("command", ["/bin/sh", "-c", PAUSE_SCRIPT, self.directory, *connector])
        (self.directory / "sources.toml").write_text(f"bank = {format_toml(keys)}\n")

    def list_arguments(self, location: str) -> list[str]:
        return [
            "snapshot",
            "add",
            "sales",
            "--as=north",
            "--source=bank",
            f"--from={location}",
            "--allow-shrink",
        ]

    def add_snapshot(self, location: str, *options: str, expected_exit_code: int = 0) -> str:
        result = self.tercet.run(
            *self.list_arguments(location), *options, expected_exit_code=expected_exit_code
        )
        output = result.stdout + result.stderr
        assert PASSWORD not in output and ACCESS_KEY_ID not in output
        return output

    @contextmanager
    def pause_after_plan(self, location: str, expected_error: str = "") -> Iterator[None]:
        """Run the body while both workers are about to read a shard."""
        for path in self.directory.glob("started-*"):
            path.unlink()
        (self.directory / "pause").touch()
        with self.tercet.start(*self.list_arguments(location), stderr=subprocess.PIPE) as process:
            try:
                wait_until(
                    lambda: process.poll() is not None or len([*self.directory.glob("started-*")]) == 2
                )
                assert process.poll() is None, process.communicate()[1]
                yield
            finally:
                (self.directory / "pause").unlink()
            error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert expected_error in error and (process.returncode != 0) == bool(expected_error), error

    def query_row(self, select_list: str = "count(*) AS n, sum(amount) AS total") -> str:
        (self.directory / "query.sql").write_text(f"SELECT {select_list} FROM sales")
        for owner in ["north", "south"]:
            self.tercet.run("approve", "query.sql", f"--as={owner}")
        return self.tercet.run("run", "query.sql", "--as=office", "--format=csv").stdout.splitlines()[1]


@contextmanager
def run_source_federation(
    executable: Path, directory: Path, columns: str = "", has_unique_key: bool = True
) -> Iterator[SourceFederation]:
    """`columns` are appended to those of SmallFederation's table."""
    tercet = Tercet(executable, directory)
    # A connector may use these only if its declaration names them.
    tercet.environment |= {
        "PGPASSWORD": PASSWORD,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY": PASSWORD,
    }
    federation = SmallFederation(directory / "shops")
    schema_path = federation.directory / "schema.sql"
    schema_path.write_text(schema_path.read_text().replace(");", columns + ");"))
    if not has_unique_key:
        policy = federation.federation_file.read_text()
        federation.federation_file.write_text(policy.replace('unique = [["sale_id"]]\n', ""))
    tercet.run("dev", "up", f"--federation={federation.federation_file}", "--workers=2", "--threads=1")
    tercet.environment["TERCET_CONFIG"] = str(directory / ".tercet" / "office" / "user.toml")
    try:
        for worker in WORKERS:
            path = directory / ".tercet" / "north" / f"{worker}.toml"
            path.write_text(f'sources_file = "{directory}/sources.toml"\n' + path.read_text())
            tercet.run("dev", "restart", f"north/{worker}")
        tercet.run("snapshot", "add", "sales", "--as=south", "--empty")
        yield SourceFederation(tercet)
    finally:
        tercet.run("dev", "down", expected_exit_code=None)
    tercet.check_sanitizer_reports()
    stored_paths = [path for path in (directory / ".tercet").rglob("*") if path.is_file()]
    assert any(path.suffix == ".log" for path in stored_paths)
    assert not [path for path in stored_paths if PASSWORD.encode() in path.read_bytes()]


@contextmanager
def run_server(command: list[Any], probe_command: list[Any], **options: Any) -> Iterator[None]:
    with subprocess.Popen(command, **options) as process:
        try:
            wait_until(
                lambda: (
                    process.poll() is not None
                    or subprocess.run(probe_command, capture_output=True, env={}).returncode == 0
                )
            )
            assert process.poll() is None
            yield
        finally:
            process.send_signal(signal.SIGINT)


def install_postgresql(prefix: Path) -> Path:
    """Return a directory with the server's programs that the user `nobody` can run."""
    if subprocess.run(["test", "-x", PROGRAMS / "postgres"], user="nobody").returncode == 0:
        return PROGRAMS
    conda = shutil.which("micromamba") or shutil.which("mamba") or "conda"
    options = ["--yes", "--quiet", "--override-channels", "--channel=conda-forge", f"--prefix={prefix}"]
    subprocess.run([conda, "create", *options, "postgresql=18"], check=True, umask=0o022)
    return prefix / "bin"


@contextmanager
def run_postgresql() -> Iterator[tuple[psycopg.Connection, str]]:
    """Yield a connection and its URI. The server refuses to run as root."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
        options: dict[str, Any] = {"cwd": directory, "env": {}}
        programs = PROGRAMS
        (directory / "password").write_text(PASSWORD)
        if os.geteuid() == 0:
            for path in [directory, directory / "password"]:
                shutil.chown(path, "nobody")
            programs = install_postgresql(directory / "environment")
            options["user"] = "nobody"
        arguments = ["--username=bank", "--pwfile=password", "--auth=scram-sha-256", "--no-sync", "-EUTF8"]
        subprocess.run([programs / "initdb", *arguments, "data"], check=True, **options)
        host, port = reserve_address(stack).split(":")
        address = ["-h", host, "-p", port]
        command = [programs / "postgres", "-D", "data", "-F", "-k", "", *address]
        stack.enter_context(run_server(command, [PROGRAMS / "pg_isready", *address], **options))
        uri = f"postgresql://bank:{PASSWORD}@{host}:{port}/postgres"
        yield stack.enter_context(psycopg.connect(uri, autocommit=True)), uri


@contextmanager
def run_object_store(directory: Path) -> Iterator[str]:
    """Yield the endpoint of a MinIO server with the bucket `lake`, whose certificate is public.crt."""
    (directory / "data" / "lake").mkdir(parents=True)
    arguments = "req -x509 -newkey rsa:2048 -nodes -keyout private.key -out public.crt -subj /CN=store"
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([PROGRAMS / "openssl", *arguments.split(), *extensions], cwd=directory, check=True)
    with ExitStack() as stack:
        address = reserve_address(stack)
        command = [PROGRAMS / "minio", "server", "--quiet", "--certs-dir=.", f"--address={address}", "data"]
        probe = (
            "import ssl, urllib.request;"
            f"context = ssl.create_default_context(cafile='{directory}/public.crt');"
            f"urllib.request.urlopen('https://{address}/minio/health/cluster', context=context)"
        )
        environment = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": PASSWORD}
        environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(directory)}
        with run_server(command, [sys.executable, "-c", probe], cwd=directory, env=environment):
            yield f"https://{address}"
