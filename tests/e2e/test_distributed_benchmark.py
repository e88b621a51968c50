"""benchmarks/distributed.py, with every host on the loopback interface."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import nightly
from harness import TIMEOUT_SECONDS, reserve_address

ORGANIZATIONS = ["office", *(f"bank{number}" for number in range(1, 7))]
DATA_OPTIONS = ["--rows=24000", "--seed=3", "--counterparties=2000"]


@pytest.fixture
def driver_command(executable, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return [
        sys.executable,
        nightly.SOURCE_DIRECTORY / "benchmarks" / "distributed.py",
        f"--executable={executable}",
    ]


def run_driver(driver_command, *arguments, expected_exit_code=0):
    command = [*driver_command, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == expected_exit_code, result.stderr
    return result.stdout + result.stderr


def configure_hosts(driver_command, directory, host_lines, expected_exit_code=0):
    (directory / "hosts.txt").write_text("# Hosts\n\n" + "\n".join(host_lines))
    options = [
        "--host-list=hosts.txt",
        f"--federation={nightly.NIGHTLY_DIRECTORY / 'hybrid.toml'}",
        "--data-directory=data",
        "--state-directory=state",
    ]
    return run_driver(driver_command, "configure", "hybrid", *options, expected_exit_code=expected_exit_code)


def test_measures_and_checks_a_batch(driver_command, tmp_path):
    queries = nightly.list_queries("q01") + nightly.list_queries("q11")
    nightly.run_script(nightly.NIGHTLY_DIRECTORY / "generate.py", *DATA_OPTIONS, "--output-directory=union")
    for query in queries:
        nightly.run_script(
            nightly.NIGHTLY_DIRECTORY / "reference.py", "union", "expected", f"--query={query.stem}"
        )

    with ExitStack() as stack, ThreadPoolExecutor(8) as executor:
        lines = [
            f"{reserve_address(stack)} {name} 1 coordinator={reserve_address(stack).rpartition(':')[2]}"
            for name in ORGANIZATIONS
        ] + [f"{reserve_address(stack)} bank2 1 avoids_secret_tasks"]
        configure_hosts(driver_command, tmp_path, lines)
        hosts = [line.split()[0] for line in lines]

        def run_on_hosts(name, *arguments):
            list(
                executor.map(lambda host: run_driver(driver_command, name, "hybrid", host, *arguments), hosts)
            )

        for host in hosts:
            command = [
                *driver_command,
                "serve",
                "hybrid",
                host,
                "--output-directory=output",
                "--computing-hosts=1",
            ]
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        run_on_hosts("generate", nightly.NIGHTLY_DIRECTORY / "generate.py", *DATA_OPTIONS)
        run_on_hosts("load")
        run_on_hosts("approve", *queries)

        run_arguments = [
            "run",
            "hybrid",
            *queries,
            "--expected-directory=expected",
            "--output-directory=output",
        ]
        output = run_driver(driver_command, *run_arguments, "--batch-id=first", "--organization-mbit=2000")
        assert "2 of 2" in output and "times the roofline" in output and "busiest organization" in output
        assert "exists" in run_driver(
            driver_command, *run_arguments, "--batch-id=first", expected_exit_code=1
        )
        (tmp_path / "expected" / f"{queries[1].stem}.csv").write_text("different\n")
        output = run_driver(driver_command, *run_arguments, "--batch-id=second", expected_exit_code=1)
        assert f"wrong answers: {queries[1].stem}" in output

    report = run_driver(driver_command, "report", "output", "--batch-id=first")
    assert "times the roofline" in report and "office to bank2" in report


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("127.0.0.1 office 1", "hosts.txt:3: expected HOST:PORT"),
        ("127.0.0.1:1 office 1 unknown_flag", "hosts.txt:3: expected HOST:PORT"),
        ("127.0.0.1:1 bank7 1", "has no organization bank7"),
        ("127.0.0.1:1 office 1", "office has 0 hosts with coordinator=PORT"),
    ],
)
def test_invalid_host_list_is_rejected(driver_command, tmp_path, line, cause):
    assert cause in configure_hosts(driver_command, tmp_path, [line], expected_exit_code=1)
