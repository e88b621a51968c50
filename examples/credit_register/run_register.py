"""Runs three nights of a credit register, from the banks' databases to feedback files and a chart."""

import argparse
import shlex
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import psycopg
from chart import write_chart
from databases import close_business_day, create_database, run_postgresql

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = EXAMPLE_DIRECTORY.parents[1]
ADBC_ENVIRONMENT = REPOSITORY / "build/connectors/adbc"
QUERIES = sorted(EXAMPLE_DIRECTORY.glob("queries/*.sql"))
BANK_IDS = {"bank1": 1, "bank2": 2, "bank3": 3, "bank4": 4}
BUSINESS_DATES = ["2026-03-02", "2026-03-03", "2026-03-04"]
SOURCE_DECLARATION = """[core]
kind = "postgresql"
command = ["{environment}/bin/python", "{repository}/src/connectors"]
driver = "{environment}/lib/libadbc_driver_postgresql.so"
uri.file = "{uri_path}"
"""


class Federation:
    """All organizations' nodes on this machine."""

    def __init__(self, executable: Path, state_directory: Path) -> None:
        self.executable = executable
        self.state_directory = state_directory
        self.environment = {"TERCET_STATE_DIRECTORY": str(state_directory)}

    def run_command(self, *arguments: str | Path) -> str:
        command = [self.executable, *arguments]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(f"{shlex.join(map(str, command))} failed:\n{result.stdout}{result.stderr}")
        return result.stdout

    def start_nodes(self) -> None:
        policy = EXAMPLE_DIRECTORY / "federation.toml"
        exports = self.run_command("dev", "up", "--federation", policy, "--workers=1", "--threads=2")
        for line in exports.splitlines():
            name, _, value = shlex.split(line)[1].partition("=")
            self.environment[name] = value


def declare_source(federation: Federation, bank: str, uri: str) -> None:
    """Once, by each bank's operator."""
    directory = federation.state_directory / bank
    uri_path = directory / "core.uri"
    uri_path.write_text(uri)
    (directory / "sources.toml").write_text(
        SOURCE_DECLARATION.format(environment=ADBC_ENVIRONMENT, repository=REPOSITORY, uri_path=uri_path)
    )
    config_path = directory / "worker1.toml"
    config_path.write_text('sources_file = "sources.toml"\n' + config_path.read_text())
    federation.run_command("dev", "restart", f"{bank}/worker1")


def approve_reports(federation: Federation, bank: str, output_directory: Path) -> None:
    """Once, by each bank's reviewer. Only the feedback has rows per borrower, and needs --allow-detail."""
    output_directory.mkdir(parents=True, exist_ok=True)
    views_path = output_directory / "reviewed_views.sql"
    federation.run_command("views", "show", "--as", bank, "-o", views_path)
    for query in QUERIES:
        terms = ["--allow-detail"] if query.stem == "borrower_feedback" else []
        review = federation.run_command("approve", query, "--as", bank, "--views", views_path, *terms)
        (output_directory / f"{query.stem}.approval.txt").write_text(review)


def run_night(federation: Federation, business_date: str, output_directory: Path) -> None:
    """The banks deliver, the office runs both reports, and each bank fetches its feedback."""
    batch_id = f"night-{business_date}"
    as_of = f"--as-of={business_date}"
    for bank in BANK_IDS:
        federation.run_command(
            "snapshot", "add", "loans", "--source=core", "--from=loans", as_of, "--as", bank
        )
    office_directory = output_directory / "office" / business_date
    federation.run_command("run", *QUERIES, as_of, "--batch-id", batch_id, "-o", office_directory)
    for bank in BANK_IDS:
        directory = output_directory / bank / business_date
        federation.run_command("fetch", batch_id, "--wait", "--format=parquet", "-o", directory, "--as", bank)


def draw_overdue_shares(federation: Federation, path: Path) -> None:
    """The office's dashboard reads all nights' answers as one table."""
    sql = "SELECT sector, business_date, overdue_percent FROM answers.overdue_by_sector ORDER BY 1, 2"
    percentages: dict[str, dict[str, float]] = {}
    with psycopg.connect(federation.environment["TERCET_POSTGRES_URL"]) as connection:
        for sector, business_date, percent in connection.execute(sql):
            percentages.setdefault(sector, {})[str(business_date)] = percent
    write_chart(path, "Share of all banks' lending that is over 90 days past due", percentages)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "build/credit_register")
    parser.add_argument("--executable", type=Path, default=REPOSITORY / "build/release/bin/tercet")
    parser.add_argument(
        "--postgresql-directory", type=Path, default=Path(sys.prefix, "bin"), help="has pg_ctl"
    )
    options = parser.parse_args()
    with ExitStack() as stack:
        server_uri = stack.enter_context(run_postgresql(options.postgresql_directory.resolve()))
        uris = {bank: create_database(server_uri, bank, bank_id) for bank, bank_id in BANK_IDS.items()}
        federation = Federation(options.executable, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        federation.start_nodes()
        stack.callback(federation.run_command, "dev", "down")

        federation.run_command("views", "apply", EXAMPLE_DIRECTORY / "views.sql")
        for bank, uri in uris.items():
            declare_source(federation, bank, uri)
            approve_reports(federation, bank, options.output_directory / bank)
        for business_date in BUSINESS_DATES:
            print(f"Running the night of {business_date}")
            for uri in uris.values():
                close_business_day(uri)
            run_night(federation, business_date, options.output_directory)
        draw_overdue_shares(federation, options.output_directory / "office/overdue_by_sector.svg")
    print(f"The feedback files and office/overdue_by_sector.svg are in {options.output_directory}")


if __name__ == "__main__":
    main()
