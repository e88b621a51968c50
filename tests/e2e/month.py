"""Runs separately configured organizations for many nights, with the events that docs/nightly.md describes.

Every answer is compared with plain DuckDB on the snapshots that its provenance names.
"""

import argparse
import datetime
import json
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import duckdb

from harness import Tercet, reserve_address, wait_until

FIRST_DATE = datetime.date(2027, 1, 1)
KEPT_COUNT = 3  # of snapshots per table, and of batches
LOANS = """
    SELECT range + $seed * 1000000 AS loan_id, (hash(range, $seed) % 700)::BIGINT AS customer,
        $products[1 + range % len($products)] AS product, DATE '2026-12-01' + (range % 90)::INTEGER AS due,
        ((hash($seed, range) % 1000000)::INTEGER * 0.01)::DECIMAL(12,2) AS amount {}
    FROM range($row_count)
"""
REGISTRY = "SELECT range AS customer, hash(range, $seed) % 5 = 0 AS is_watched FROM range(700)"
REPORTS = {
    "products": "SELECT product, count(*) AS n, sum(amount) AS total FROM loans GROUP BY 1 ORDER BY 1",
    "watched": "SELECT sum(amount * weight) AS total FROM loans JOIN registry USING (customer) "
    "JOIN weights USING (product) WHERE is_watched",
}
TEMPLATE = (
    "-- param $as_of DATE BETWEEN '2027-01-01' AND '2027-12-31'\n"
    "SELECT count(DISTINCT customer) AS n FROM loans WHERE due < $as_of"
)


def run_in_parallel(function: Callable[[str], object], names: Iterable[str]) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(function, names))


class Month(ExitStack):
    """The organizations' operators, owners and analyst. Stops all nodes on exit."""

    def __init__(
        self, tercet: Tercet, bank_count: int, row_count: int, previous_executable: Path | None = None
    ) -> None:
        super().__init__()
        self.tercet = tercet
        self.current_executable = tercet.executable
        tercet.executable = previous_executable or tercet.executable
        self.directory = tercet.directory
        self.row_count = row_count
        self.banks = [f"bank{index + 1}" for index in range(bank_count)]
        self.products = ["CARD", "MORTGAGE"]
        self.has_collateral = False
        self.date = FIRST_DATE
        self.reports: list[str] = []
        self.init_arguments: dict[str, list[str]] = {}
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.files_by_version: dict[int, list[str]] = {}
        self.latest_files: dict[str, list[str]] = {}
        self.seeds = iter(range(1, 1_000_000))

    @property
    def organizations(self) -> list[str]:
        return ["office", *self.banks]

    def list_date_options(self) -> list[str]:
        return [f"--as-of={self.date}"] if self.tercet.executable == self.current_executable else []

    def run_as(self, name: str, *arguments: object, user: str = "user", expected_exit_code: int = 0) -> str:
        result = self.tercet.run(
            *arguments, f"--config={name}/{user}.toml", expected_exit_code=expected_exit_code
        )
        return result.stderr if expected_exit_code else result.stdout

    def write_policy(self) -> None:
        directory = self.directory / "policy"
        (directory / "members").mkdir(parents=True, exist_ok=True)
        (directory / "schema.sql").write_text(
            "CREATE TABLE loans (loan_id BIGINT, customer BIGINT, product VARCHAR, due DATE, "
            f"amount DECIMAL(12,2){', collateral INTEGER' if self.has_collateral else ''});\n"
            "CREATE TABLE registry (customer BIGINT, is_watched BOOLEAN);\n"
            "CREATE TABLE weights (product VARCHAR, weight INTEGER);\n"
        )
        (directory / "federation.toml").write_text(
            'schema = "schema.sql"\ncomputing_parties = ["office", "bank1", "bank2"]\n'
            f'recipients = ["office"]\n[tables.loans]\nowners = {self.banks}\nunique = [["loan_id"]]\n'
            f'keys = [["customer"]]\ndomains.product = {self.products}\n'
            '[tables.registry]\nowners = ["office"]\nunique = [["customer"]]\nkeys = [["customer"]]\n'
            "[tables.weights]\npublic = true\n"
            + ("max_age_days = 90\n" if self.list_date_options() else "")
            + "".join(f"[organizations.{name}]\n" for name in self.organizations)
        )

    def initialize_organization(self, name: str, *options: str) -> None:
        if name not in self.init_arguments:
            addresses = [f"--{node}={reserve_address(self)}" for node in ["coordinator", "worker"]]
            self.init_arguments[name] = [f"--organization={name}", *addresses, "--metrics-host=none"]
            options = (*options, "--policy=policy/federation.toml")
        loader = ["--loader=cron"] if self.list_date_options() else []
        self.tercet.run(
            "init", *self.init_arguments[name], "--postgres-port=0", "--web-port=0", *loader, *options
        )
        shutil.copy(self.directory / name / "members" / f"{name}.toml", self.directory / "policy" / "members")

    def start_nodes(self, name: str) -> None:
        shutil.copytree(
            self.directory / "policy" / "members", self.directory / name / "members", dirs_exist_ok=True
        )
        self.processes[name] = self.enter_context(self.tercet.start("start", name, stderr=subprocess.DEVNULL))
        self.callback(self.processes[name].terminate)

    def stop_nodes(self, name: str) -> None:
        self.processes[name].terminate()
        self.processes[name].wait()

    def deliver_table(
        self, owner: str, table: str, select: str, parameters: dict[str, Any], is_append: bool = False
    ) -> None:
        path = str(self.directory / f"{table}{next(self.seeds)}.parquet")
        with duckdb.connect() as connection:
            connection.sql(select, params=parameters).write_parquet(path)
        options = [*self.list_date_options(), f"--keep-last={KEPT_COUNT}", *["--append"] * is_append]
        output = self.run_as(
            owner,
            "snapshot",
            "add",
            table,
            path,
            *options,
            user="cron" if self.list_date_options() else "user",
        )
        self.latest_files[owner] = [*self.latest_files[owner], path] if is_append else [path]
        (version,) = re.findall(r"added snapshot (\d+)", output)
        self.files_by_version[int(version)] = self.latest_files[owner]

    def deliver_data(self, owner: str, is_append: bool = False) -> None:
        seed = next(self.seeds)
        if owner == "office":
            self.deliver_table(owner, "registry", REGISTRY, {"seed": seed})
            return
        select = LOANS.format(", (range % 1000)::INTEGER AS collateral" if self.has_collateral else "")
        parameters = {"seed": seed, "products": self.products, "row_count": self.row_count}
        self.deliver_table(owner, "loans", select, parameters, is_append)

    def deliver_weights(self) -> None:
        self.deliver_table(
            "office", "weights", "FROM (VALUES ('CARD', 3), ('MORTGAGE', 1)) t(product, weight)", {}
        )

    def approve_report(self, name: str, sql: str) -> None:
        (self.directory / f"{name}.sql").write_text(sql)
        self.reports.append(f"{name}.sql")
        options = ["--allow-absent=bank3"] if self.list_date_options() else []
        run_in_parallel(
            lambda owner: self.run_as(owner, "approve", f"{name}.sql", *options), self.organizations
        )

    def start_federation(self) -> None:
        self.write_policy()
        for name in self.organizations:
            self.initialize_organization(name)
        for name in self.organizations:
            self.start_nodes(name)
        self.deliver_weights()
        for name, sql in REPORTS.items():
            self.approve_report(name, sql)

    def check_answers(self, directory: Path) -> None:
        (provenance_path,) = directory.glob("*.provenance.json")
        provenance = json.loads(provenance_path.read_text())
        if self.list_date_options():
            assert set(provenance["input_dates"]["loans"].values()) == {str(self.date)}
        with duckdb.connect() as connection:
            connection.execute("PRAGMA disable_optimizer")
            for table, versions in provenance["versions"].items():
                paths = [path for version in versions.values() for path in self.files_by_version[version]]
                connection.read_parquet(paths, union_by_name=True).create_view(table)
            for query in provenance["queries"]:
                sql = (self.directory / f"{query['name']}.sql").read_text()
                connection.sql(sql.replace("< $as_of", f"< DATE '{self.date}'")).write_csv(
                    str(directory / "expected"), header=True
                )
                suffix = ".partial.csv" if query.get("absent_owners") else ".csv"
                assert (directory / (query["name"] + suffix)).read_text() == (
                    directory / "expected"
                ).read_text(), query

    def run_reports(self, *options: str, reports: list[str] | None = None) -> None:
        directory = self.directory / f"answers{next(self.seeds)}"
        self.run_as(
            "office",
            "run",
            *(reports or self.reports),
            *self.list_date_options(),
            f"--output-directory={directory}",
            *options,
        )
        self.check_answers(directory)

    def change_policy(self, voters: list[str]) -> None:
        self.write_policy()
        proposal = json.loads(
            self.run_as("office", "policy", "accept", "policy/federation.toml", "--format=json")
        )
        assert proposal["missing_voters"] == sorted(voters) and proposal["differences"]
        run_in_parallel(lambda name: self.run_as(name, "policy", "accept", f"--id={proposal['id']}"), voters)
        wait_until(lambda: not json.loads(self.run_as("office", "policy", "show", "--format=json"))["delay"])

    def measure_state_bytes(self) -> int:
        result = subprocess.run(
            ["du", "-sbc", *self.directory.glob("*/state")], capture_output=True, text=True, check=False
        )
        return int(result.stdout.split()[-2])

    # Each of the following methods is one night.

    def run_ordinary_night(self) -> None:
        run_in_parallel(self.deliver_data, self.organizations)
        self.run_reports()

    def upgrade_and_add_template(self) -> None:
        if self.tercet.executable != self.current_executable:
            self.run_ordinary_night()
            batch_id = json.loads(self.run_as("office", "status", "--format=json"))[-1]["batch_id"]
            answers = self.run_as("office", "fetch", batch_id)
            run_in_parallel(self.stop_nodes, self.organizations)
            self.tercet.executable = self.current_executable
            for name in self.organizations:
                self.initialize_organization(name)
                self.start_nodes(name)
            assert self.run_as("office", "fetch", batch_id) == answers
            assert self.run_as("office", "run", *self.reports) == answers
            self.change_policy(self.banks)  # adds max_age_days
            self.deliver_weights()  # with a date
        self.approve_report("overdue", TEMPLATE)
        self.run_ordinary_night()

    def wait_for_late_bank_and_correct(self) -> None:
        run_in_parallel(self.deliver_data, self.organizations[:-1])
        error = self.run_as(
            "office", "run", *self.reports, *self.list_date_options(), "--deadline=0", expected_exit_code=1
        )
        assert re.findall(r"loans of (\w+)", error) == self.banks[-1:], error
        with ThreadPoolExecutor() as executor:
            night = executor.submit(self.run_reports)
            self.deliver_data(self.banks[-1])
            night.result()
        self.deliver_data("bank1")
        self.run_reports()
        self.deliver_data("office")
        assert "second answer" in self.run_as("office", "run", "watched.sql", expected_exit_code=1)

    def run_without_bank_and_renew_its_certificates(self) -> None:
        self.stop_nodes("bank3")
        run_in_parallel(self.deliver_data, set(self.organizations) - {"bank3"})
        self.run_reports("--without=bank3", reports=["overdue.sql"])
        certificate_path = self.directory / "bank3" / "coordinator.crt"
        certificate = certificate_path.read_text()
        self.initialize_organization("bank3", "--renew")
        assert certificate_path.read_text() != certificate
        self.start_nodes("bank3")

    def add_column_and_code_then_append(self) -> None:
        run_in_parallel(self.deliver_data, self.organizations)
        self.products.append("OVERDRAFT_FACILITY")
        self.has_collateral = True
        self.change_policy(self.banks)
        self.deliver_data("bank1", is_append=True)
        self.approve_report(
            "collateral", "SELECT count(collateral) AS n, sum(collateral) AS total FROM loans"
        )
        self.run_reports()

    def add_bank(self) -> None:
        run_in_parallel(self.deliver_data, self.organizations)
        self.banks.append("newbank")
        self.write_policy()
        self.initialize_organization("newbank")
        self.change_policy(self.banks[:-1])
        self.start_nodes("newbank")
        self.deliver_data("newbank")
        self.run_as("newbank", "approve", *self.reports)
        self.run_reports()

    def remove_bank_and_replace_disk(self) -> None:
        self.stop_nodes("bank3")
        self.banks.remove("bank3")
        self.change_policy(self.banks)
        self.stop_nodes("bank2")
        shutil.rmtree(self.directory / "bank2" / "state" / "coordinator")
        self.start_nodes("bank2")
        self.run_ordinary_night()
        self.run_as("bank1", "audit")

    def run_nights(self, night_count: int = 0) -> None:
        """Spreads the events over `night_count` nights, or runs one per night."""
        events = [
            self.upgrade_and_add_template,
            self.wait_for_late_bank_and_correct,
            self.run_without_bank_and_renew_its_certificates,
            self.add_column_and_code_then_append,
            self.add_bank,
            self.remove_bank_and_replace_disk,
        ]
        night_count = max(night_count, len(events))
        events_by_night = {index * night_count // len(events): event for index, event in enumerate(events)}
        self.start_federation()
        for night in range(night_count):
            self.date = FIRST_DATE + datetime.timedelta(days=night)
            event = events_by_night.get(night, self.run_ordinary_night)
            event()
            self.run_as("office", "purge", f"--keep-last={KEPT_COUNT}")
            print(
                f"{self.date} {event.__name__}: exact; {self.measure_state_bytes() / 1e6:.1f} MB of state",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/release/bin/tercet"))
    parser.add_argument("--previous-executable", type=Path, help="start with this release, and upgrade")
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--banks", type=int, default=6, help="at least 3")
    parser.add_argument("--rows", type=int, default=100_000, help="per bank and night; at most 1,000,000")
    arguments = parser.parse_args()
    previous_executable = arguments.previous_executable and arguments.previous_executable.resolve()
    with tempfile.TemporaryDirectory() as directory:
        tercet = Tercet(arguments.executable.resolve(), Path(directory))
        with Month(tercet, arguments.banks, arguments.rows, previous_executable) as month:
            month.run_nights(arguments.nights)


if __name__ == "__main__":
    main()
