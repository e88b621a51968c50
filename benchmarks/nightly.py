"""Generate nightly data, run the 30 reports with `tercet dev run`, and verify them against plain DuckDB."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from answers import find_wrong_answers

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
NIGHTLY_DIRECTORY = SOURCE_DIRECTORY / "examples" / "nightly"
WORKLOADS_DIRECTORY = SOURCE_DIRECTORY / "tests" / "workloads"
DEFAULT_EXECUTABLE = SOURCE_DIRECTORY / "build" / "release" / "bin" / "tercet"


def get_night_directory(night: str) -> Path:
    return NIGHTLY_DIRECTORY if night == "nightly" else WORKLOADS_DIRECTORY / night


def list_queries(name_prefix: str = "", night: str = "nightly") -> list[Path]:
    return sorted((get_night_directory(night) / "queries").glob(f"{name_prefix}*.sql"))


def run_script(path: Path, *arguments: object) -> None:
    subprocess.run([sys.executable, path, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def prepare_workload(
    directory: Path, row_count: int, seed: int, largest_share: float = 0.7, night: str = "nightly"
) -> tuple[Path, Path]:
    """Return the directories of the data and of DuckDB's answers, and create them unless they exist."""
    workload_directory = directory / f"{night}-rows{row_count}-seed{seed}-share{largest_share}"
    if not workload_directory.exists():
        directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=directory) as temporary_directory:
            partial_directory = Path(temporary_directory) / "workload"
            directories = [partial_directory / "data", partial_directory / "expected"]
            options = [f"--rows={row_count}", f"--seed={seed}", f"--output-directory={directories[0]}"]
            if night == "nightly":
                run_script(NIGHTLY_DIRECTORY / "generate.py", *options, f"--largest-share={largest_share}")
                run_script(NIGHTLY_DIRECTORY / "reference.py", *directories)
            else:
                run_script(WORKLOADS_DIRECTORY / night / "generate.py", *options)
                run_script(WORKLOADS_DIRECTORY / "reference.py", night, *directories)
            partial_directory.rename(workload_directory)
    return workload_directory / "data", workload_directory / "expected"


def write_federation(directory: Path, night: str, policy: str, size_disclosure: str) -> Path:
    """Copy a night's federation file and schema into `directory`, and return the path of the former."""
    directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(get_night_directory(night) / "schema.sql", directory)
    setting = "" if size_disclosure == "tables" else f'size_disclosure = "{size_disclosure}"\n'
    path = directory / "federation.toml"
    path.write_text(setting + (get_night_directory(night) / f"{policy}.toml").read_text())
    return path


def clear_index_cache(worker_state_directory: Path) -> None:
    cache_directory = worker_state_directory / "runtime" / "cache"
    if cache_directory.exists():
        shutil.rmtree(cache_directory)


def print_figures(figures: dict[str, object]) -> None:
    for name, value in figures.items():
        print(f"{name:<27}{value}")


def print_summary(report: dict[str, Any], wrong_names: Sequence[str]) -> None:
    for query in report["queries"]:
        if query["name"] in wrong_names:
            print(f"{query['name']}: {query['status']}: {query['error'] or 'the answer differs from DuckDB'}")
    query_count = len(report["queries"])
    total_bytes = sum(link["bytes"] for link in report["links"])
    link = max(report["links"], key=lambda link: link["bytes"])
    process = max(report["processes"], key=lambda process: process["peak_resident_bytes"])
    summary = {
        "answers equal to DuckDB's": f"{query_count - len(wrong_names)} of {query_count}",
        "snapshots": f"{report['snapshot_seconds']:.1f} s",
        "batch": f"{report['batch_seconds']:.1f} s",
        "rounds": report["rounds"],
        "between organizations": f"{total_bytes / 1e6:,.1f} MB",
        "busiest link": f"{link['bytes'] / 1e6:,.1f} MB ({link['from']} to {link['to']})",
        "peak memory": f"{process['peak_resident_bytes'] / 2**20:,.0f} MiB ({process['name']})",
        "node restarts": sum(process["restarts"] for process in report["processes"]),
    }
    print_figures(summary)


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rows", type=int, default=240_000, help="loan and trade rows of all banks")
    parser.add_argument("--seed", type=int, default=1, help="of the data")
    parser.add_argument(
        "--largest-share", type=float, default=0.7, help="bank1's fraction of the example's rows"
    )
    parser.add_argument(
        "--policy", choices=["hybrid", "strict"], default="hybrid", help="the federation file"
    )
    parser.add_argument("--workers", type=int, default=2, help="per organization")
    parser.add_argument("--delay-ms", type=float, default=0, help="each way")
    parser.add_argument("--bandwidth-mbit", type=float, default=0, help="per directed link; 0 is unlimited")
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE, help="the build to measure")
    parser.add_argument(
        "--cache-directory", type=Path, help="keep the data and DuckDB's answers for later runs"
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_workload_arguments(parser)
    parser.add_argument("--night", default="nightly", help="the example, or a directory of tests/workloads")
    parser.add_argument(
        "--size-disclosure",
        choices=["tables", "approved_queries"],
        default="tables",
        help="as in the federation file",
    )
    parser.add_argument("--encrypt", action="store_true", help="enable encryption at rest")
    parser.add_argument("--query", default="", help="run only the queries with this name prefix")
    parser.add_argument("--output-directory", type=Path, help="keep the answers and report.json")
    arguments = parser.parse_args()
    if not list_queries(arguments.query, arguments.night):
        parser.error(f"no query name starts with --query {arguments.query!r}")
    return arguments


def run_benchmark(arguments: argparse.Namespace, cache_directory: Path, output_directory: Path) -> bool:
    """Return whether every answer is right."""
    print(f"Preparing {arguments.rows:,} rows and DuckDB's answers", flush=True)
    data_directory, expected_directory = prepare_workload(
        cache_directory, arguments.rows, arguments.seed, arguments.largest_share, arguments.night
    )
    queries = list_queries(arguments.query, arguments.night)
    print(f"Running {len(queries)} reports under {arguments.policy}.toml", flush=True)
    report_path = output_directory / "report.json"
    report_path.unlink(missing_ok=True)
    federation_path = write_federation(
        output_directory / "policy", arguments.night, arguments.policy, arguments.size_disclosure
    )
    options = [
        f"--federation={federation_path}",
        f"--data={data_directory}",
        f"--output-directory={output_directory}",
        f"--workers={arguments.workers}",
        f"--delay-ms={arguments.delay_ms}",
        f"--bandwidth-mbit={arguments.bandwidth_mbit}",
        *(["--encrypt"] if arguments.encrypt else []),
    ]
    exit_code = subprocess.run([arguments.executable, "dev", "run", *options, *queries]).returncode
    if not report_path.exists():
        return False
    wrong_names = find_wrong_answers(queries, output_directory, expected_directory)
    print_summary(json.loads(report_path.read_text()), wrong_names)
    return exit_code == 0 and not wrong_names


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="tercet-nightly-") as temporary_directory:
        cache_directory = arguments.cache_directory or Path(temporary_directory)
        output_directory = arguments.output_directory or Path(temporary_directory) / "answers"
        is_correct = run_benchmark(arguments, cache_directory, output_directory)
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
