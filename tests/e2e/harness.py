"""Runs the executable as a user would, on a three-organization federation that is quick to compute."""

import functools
import json
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import duckdb

TIMEOUT_SECONDS = 900
OUTAGE_ERROR_TIMEOUT_SECONDS = 120
# A call of the command itself timed out without a response.
NO_RESPONSE_ERROR = re.compile(
    r"(?m)^error: (the coordinator does not respond: |cannot upload \S+ to worker \w+: )?"
    r"call to (?P<organization>\w+) at \S+ failed: "
    r"(no response within \d+ ms|no TLS handshake within \d+ s)(;|$)"
)
SANITIZER_REPORT = re.compile(r"ERROR: \w+Sanitizer|:\d+: runtime error: ")
OWNERS = ["north", "south"]
SCHEMA = (
    "CREATE TABLE sales (sale_id BIGINT NOT NULL, customer VARCHAR, region VARCHAR, amount DECIMAL(9,2));"
)
POLICY = """
schema = "schema.sql"
computing_parties = ["office", "north", "south"]
recipients = ["office", "north"]

[tables.sales]
owners = ["north", "south"]
unique = [["sale_id"]]
keys = [["customer"]]
domains.region = ["EU", "US"]
visible_to.customer = ["office"]
"""
SALES = """
    SELECT range AS sale_id, 'C' || hash(range, $owner) % 40 AS customer,
        ['EU', 'US', NULL][1 + range % 3] AS region,
        ((hash($owner, range) % 100000)::INTEGER * 0.01 - 100)::DECIMAL(9,2) AS amount
    FROM range(500)
"""


@functools.cache
def read_approve_help(executable: Path) -> str:
    """An earlier release has fewer options."""
    return subprocess.run([executable, "approve", "--help"], capture_output=True, text=True).stdout


class Tercet:
    """The executable, in a working directory of its own and with an almost empty environment."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.temporary_directory = directory / "tmp"
        self.temporary_directory.mkdir(exist_ok=True)
        self.environment = {"TMPDIR": str(self.temporary_directory)}
        # Most tests aggregate a handful of rows. A test of the default terms clears this list.
        self.approval_terms = ["--allow-detail", "--allow-changing=*"]

    def start(self, *arguments: object, **options: Any) -> subprocess.Popen[str]:
        command = [self.executable, *map(str, arguments)]
        if arguments[:1] == ("approve",):
            command += [
                term
                for term in self.approval_terms
                if term.partition("=")[0] in read_approve_help(self.executable)
            ]
        return subprocess.Popen(command, cwd=self.directory, env=self.environment, text=True, **options)

    def run(self, *arguments: object, expected_exit_code: int | None = 0) -> subprocess.CompletedProcess[str]:
        with self.start(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
            finally:
                process.kill()
        assert expected_exit_code in (None, process.returncode), stderr
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def wait_for_outage_error(self, text: str, *arguments: object, organization: str = "office") -> str:
        """Repeats a command with a short --timeout until its error contains `text`, and returns that error.

        Each attempt must exit with 3. On a slow machine, one can time out before it learns the cause: it
        must then match NO_RESPONSE_ERROR for a node of `organization`, as whose user it runs.
        """
        arguments = (*arguments, f"--as={organization}")
        deadline = time.monotonic() + OUTAGE_ERROR_TIMEOUT_SECONDS
        while text not in (error := self.run(*arguments, expected_exit_code=3).stderr):
            match = NO_RESPONSE_ERROR.search(error)
            has_no_response = match is not None and match["organization"] == organization
            assert has_no_response and time.monotonic() < deadline, f"expected {text!r}, got {error!r}"
        return error

    def get_nodes(self) -> dict[str, dict[str, Any]]:
        status = json.loads(self.run("dev", "status", "--format=json").stdout)
        return {node["name"]: node for node in status["nodes"]}

    def check_sanitizer_reports(self) -> None:
        """A node that a sanitizer aborts is restarted, so only its log may show the error."""
        for path in self.directory.glob(".tercet/*/*.log"):
            log = path.read_text(errors="replace")
            assert not SANITIZER_REPORT.search(log), f"{path}:\n{log}"


class SmallFederation:
    """Two owners of one table, and an office without data."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.data_directory = directory / "data"
        self.federation_file = directory / "federation.toml"
        self.options = [f"--federation={self.federation_file}", f"--data={self.data_directory}"]
        for owner in OWNERS:
            self.write_sales(owner)
        (directory / "schema.sql").write_text(SCHEMA)
        organizations = "".join(f"[organizations.{name}]\n" for name in ["office", *OWNERS])
        self.federation_file.write_text(POLICY + organizations)
        self.totals_query = self.write_query(
            "totals",
            "SELECT region, count(*) AS n, sum(amount) AS total FROM sales GROUP BY ALL ORDER BY ALL",
        )
        self.customers_query = self.write_query(
            "customers",
            "SELECT customer, sum(amount) AS total FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        )

    def get_sales_path(self, owner: str) -> Path:
        return self.data_directory / owner / "sales" / "part.parquet"

    def write_sales(self, owner: str, select_list: str = "*") -> None:
        path = self.get_sales_path(owner)
        path.parent.mkdir(parents=True, exist_ok=True)
        duckdb.sql(f"SELECT {select_list} FROM ({SALES})", params={"owner": owner}).write_parquet(str(path))

    def write_query(self, name: str, sql: str) -> Path:
        path = self.directory / f"{name}.sql"
        path.write_text(sql)
        return path

    def compute_expected_csv(self, query: Path, owners: list[str] = OWNERS) -> str:
        path = self.directory / "expected.csv"
        with duckdb.connect() as connection:
            connection.execute("PRAGMA disable_optimizer")
            connection.read_parquet([str(self.get_sales_path(owner)) for owner in owners]).create_view(
                "sales"
            )
            connection.sql(query.read_text()).write_csv(str(path), header=True)
        return path.read_text()


@contextmanager
def run_dev_federation(tercet: Tercet, federation: SmallFederation) -> Iterator[None]:
    """`tercet dev up`, with both queries approved, and the office's user as the default user."""
    tercet.run("dev", "up", *federation.options, federation.totals_query, federation.customers_query)
    tercet.environment["TERCET_CONFIG"] = str(tercet.directory / ".tercet" / "office" / "user.toml")
    try:
        yield
    finally:
        tercet.run("dev", "down", expected_exit_code=None)
    tercet.check_sanitizer_reports()


def read_report(output_directory: Path) -> dict[str, Any]:
    return json.loads((output_directory / "report.json").read_text())


def reserve_address(stack: ExitStack) -> str:
    """Hold a free port on which a node can still listen."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def is_running(process_id: int) -> bool:
    try:
        return "\nState:\tZ" not in Path(f"/proc/{process_id}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


def wait_until(
    condition: Callable[[], object], interval_seconds: float = 0.02, timeout_seconds: float = TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {timeout_seconds} s"
        time.sleep(interval_seconds)
