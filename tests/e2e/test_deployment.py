"""A deployment as docs/deployment.md describes it."""

import re
import shutil
import subprocess
import tarfile
import tomllib
import urllib.request
from contextlib import ExitStack

import pytest

import nightly
from harness import OWNERS, POLICY, Tercet, reserve_address, wait_until

ORGANIZATIONS = ["office", *OWNERS]


class Deployment(ExitStack):
    """Commands 2 and 3 of the guide, for three organizations. Stops their nodes on exit."""

    def __init__(self, tercet, federation, init_options=None):
        super().__init__()
        self.tercet = tercet
        self.processes = {}
        self.init_arguments = {
            name: [
                "init",
                f"--organization={name}",
                f"--policy={federation.federation_file}",
                f"--coordinator={reserve_address(self)}",
                f"--worker={reserve_address(self)}",
                *["--analyst=ada", "--postgres-port=0", "--web-port=0", "--metrics-host=none"],
            ]
            for name in ORGANIZATIONS
        }
        for name in ORGANIZATIONS:
            self.init_arguments[name] += (init_options or {}).get(name, [])
            self.run_init(name)

    def run_init(self, organization, *options):
        self.tercet.run(*self.init_arguments[organization], *options)

    def send_member_file(self, sender):
        for recipient in set(ORGANIZATIONS) - {sender}:
            directory = self.tercet.directory
            shutil.copy(directory / sender / "members" / f"{sender}.toml", directory / recipient / "members")

    def start_nodes(self, organization, *nodes):
        process = self.processes[organization] = self.enter_context(
            self.tercet.start("start", organization, *nodes)
        )
        self.callback(process.terminate)

    def restart_nodes(self, organization):
        process = self.processes[organization]
        process.terminate()
        process.wait()
        self.start_nodes(organization)

    def start_all(self):
        for name in ORGANIZATIONS:
            self.send_member_file(name)
        for name in ORGANIZATIONS:
            self.start_nodes(name)

    def run_doctor(self, organization):
        return self.tercet.run("doctor", f"--config={organization}/user.toml", expected_exit_code=None)


def add_and_approve(tercet, federation):
    for owner in OWNERS:
        tercet.run(
            "snapshot", "add", f"--config={owner}/user.toml", "--all", federation.data_directory / owner
        )
        tercet.run("approve", f"--config={owner}/user.toml", federation.customers_query)


def check_answer(tercet, federation):
    query = federation.customers_query
    answer = tercet.run("run", "--config=office/ada.toml", "--format=csv", query).stdout
    assert answer == federation.compute_expected_csv(query)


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


def install_unusable_openssl_configuration(tercet):
    """Points the packaged libcrypto's built-in directory to the working directory. Returns the file there."""
    (library,) = tercet.executable.parents[1].rglob("libcrypto.so.3")
    content = library.read_bytes()
    directory = re.search(rb'OPENSSLDIR: "([^"]+)"', content)[1]
    library.write_bytes(content.replace(directory + b"\0", b".".ljust(len(directory) + 1, b"\0")))
    path = tercet.directory / "openssl.cnf"
    path.write_text("openssl_conf = a\n[a]\nalg_section = b\n[b]\ndefault_properties = provider=missing\n")
    return path


def test_packaged_nodes_answer_a_query(packaged_tercet, federation, tmp_path):
    tercet = packaged_tercet
    libraries = subprocess.run(["ldd", tercet.executable], check=True, capture_output=True, text=True).stdout
    assert "libduckdb" in libraries and "/.env/" not in libraries and "not found" not in libraries

    openssl_configuration = install_unusable_openssl_configuration(tercet)
    with Deployment(tercet, federation) as deployment:
        tercet.environment["OPENSSL_CONF"] = str(openssl_configuration)
        assert tercet.run("token", "--config=office/user.toml", expected_exit_code=None).returncode != 0
        del tercet.environment["OPENSSL_CONF"]
        assert "members/north.toml" in tercet.run("start", "office", expected_exit_code=1).stderr
        deployment.start_all()
        add_and_approve(tercet, federation)
        check_answer(tercet, federation)
        query = federation.totals_query
        error = tercet.run("approve", "--config=north/ada.toml", query, expected_exit_code=1).stderr
        assert "permission denied" in error
        tercet.run("approve", "--config=south/user.toml", "--recipient=north", query)
        answer = tercet.run(
            "run", "--config=north/user.toml", "--recipient=north", "--approve", "--format=csv", query
        )
        assert answer.stdout == federation.compute_expected_csv(query)

    installer = tercet.executable.parents[1] / "share/tercet/systemd/install-nodes"
    root = tmp_path / "root"
    subprocess.run([installer, tmp_path / "north", "worker1"], env={"DESTDIR": str(root)}, check=True)
    assert [path.name for path in root.rglob("*.key")] == ["worker1.key"]
    assert "/opt/tercet/bin/tercet node" in (root / "etc/systemd/system/tercet@.service").read_text()
    subprocess.run([root / "opt/tercet/bin/tercet", "--version"], check=True)

    config = tmp_path / "north/coordinator.toml"
    config.write_text(
        "web_certificate_file = 'tls/web.crt'\nweb_private_key_file = \"tls/web.key\"\n" + config.read_text()
    )
    command = [installer, tmp_path / "north", "coordinator"]
    result = subprocess.run(command, env={"DESTDIR": str(root)}, capture_output=True, text=True)
    assert result.returncode == 1 and "tls/web.crt is missing" in result.stderr
    (tmp_path / "north/tls").mkdir()
    for name in ["web.crt", "web.key"]:
        (tmp_path / "north/tls" / name).touch()
    subprocess.run(command, env={"DESTDIR": str(root)}, check=True)
    modes = {path.name: path.stat().st_mode & 0o777 for path in (root / "var/lib/tercet/tls").iterdir()}
    assert modes == {"web.crt": 0o600, "web.key": 0o600}


def test_worker_is_added_and_replaced(tercet, federation, tmp_path):
    with Deployment(tercet, federation) as deployment:
        deployment.start_all()
        deployment.run_init("north", f"--worker={reserve_address(deployment)}")
        metrics_address = reserve_address(deployment)
        with (tmp_path / "north/worker2.toml").open("a") as config:
            config.write(f'metrics_listen_address = "{metrics_address}"\n')
        deployment.start_nodes("north", "worker2")
        wait_until(lambda: "worker worker2" in deployment.run_doctor("north").stdout)
        add_and_approve(tercet, federation)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        assert opener.open(f"http://{metrics_address}/readyz").read() == b"ready\n"

        deployment.processes["north"].terminate()
        deployment.processes["north"].wait()
        assert deployment.run_doctor("north").returncode == 1
        shutil.rmtree(tmp_path / "north/state/worker2")
        deployment.start_nodes("north", "worker2")
        wait_until(lambda: deployment.run_doctor("north").returncode == 0)
        check_answer(tercet, federation)


def test_doctor_names_a_snapshot_whose_only_worker_is_lost(tercet, federation, tmp_path):
    with Deployment(tercet, federation) as deployment:
        deployment.start_all()
        add_and_approve(tercet, federation)
        deployment.processes["north"].terminate()
        deployment.processes["north"].wait()
        shutil.rmtree(tmp_path / "north/state/worker1")
        deployment.start_nodes("north")
        expected = "snapshot 1 of sales has lost a segment: add its files again"
        wait_until(lambda: expected in deployment.run_doctor("north").stdout)


def test_start_logs_in_logfmt(tercet, federation):
    with Deployment(tercet, federation) as deployment:
        for name in OWNERS:
            deployment.send_member_file(name)
        with tercet.start("start", "office", stderr=subprocess.PIPE) as process:
            line = process.stderr.readline()
            process.terminate()
    assert re.match(r"time=\S+Z level=info node=supervisor event=node_starting ", line)


def test_revoked_keys_open_no_connection(tercet, federation, tmp_path):
    with Deployment(tercet, federation) as deployment:
        deployment.start_all()
        add_and_approve(tercet, federation)
        shutil.copytree(tmp_path / "north", tmp_path / "earlier", ignore=shutil.ignore_patterns("state"))
        deployment.run_init("north", "--revoke=coordinator,ada")
        deployment.send_member_file("north")

        # North's coordinator still runs with its revoked key.
        deployment.restart_nodes("office")
        wait_until(lambda: "coordinator of north has been revoked" in deployment.run_doctor("office").stdout)

        # The log still holds its signatures.
        for name in OWNERS:
            deployment.restart_nodes(name)
        check_answer(tercet, federation)
        tercet.run("audit", "--config=office/user.toml")
        tercet.run("status", "--config=north/ada.toml")
        tercet.run("status", "--config=earlier/ada.toml", "--timeout=1", expected_exit_code=3)
        assert "analyst ada of north has been revoked" in (tmp_path / "north/coordinator.log").read_text()


def test_printed_lines_complete_a_federation_file(tercet):
    policy = POLICY
    for name in ORGANIZATIONS:
        policy += tercet.run(
            "init", f"--organization={name}", "--coordinator=c:7000", "--worker=w:7000"
        ).stdout
    assert tomllib.loads(policy)["organizations"]["south"]["address"] == "c:7000"


def test_repeated_init_adds_a_worker_and_keeps_every_file(tercet, tmp_path):
    arguments = ["init", "--organization=bank", "--coordinator=127.0.0.1:7000", "--worker=127.0.0.1:7001"]
    federation_lines = tercet.run(*arguments).stdout
    contents = {path: path.read_bytes() for path in (tmp_path / "bank").rglob("*.*")}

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


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("--organization=north --coordinator=c:9 --worker=w:2 --revoke=user", "has the address c:1, not c:9"),
        ("--organization=north --coordinator=c:1 --worker=w:9,w:2", "has the address w:2, not w:9"),
        ("--organization=north --coordinator=c:1 --worker=w:2 --revoke=user,zoe", "invalid --revoke 'zoe'"),
        ("--organization=south --coordinator=c:1 --worker=w:2", "already identifies"),
    ],
)
def test_refused_repeated_init_changes_nothing(tercet, federation, tmp_path, options, cause):
    def read_files():
        return {path: path.read_bytes() for path in (tmp_path / "north").rglob("*.*")}

    tercet.run("init", "--organization=north", "--coordinator=c:1", "--worker=w:2")
    expected_files = read_files()
    arguments = ["--directory=north", f"--policy={federation.federation_file}", *options.split()]
    assert cause in tercet.run("init", *arguments, expected_exit_code=1).stderr
    assert read_files() == expected_files
