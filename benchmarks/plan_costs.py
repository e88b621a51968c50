"""Plan each night that has full-scale manifests, and write the bytes and rounds to PLAN_COSTS_PATH."""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nightly

PLAN_COSTS_PATH = nightly.WORKLOADS_DIRECTORY / "plan_costs.csv"


def plan_night(executable: Path, night: str, policy: str, size_disclosure: str) -> str:
    """Return one CSV line per query, and one for the batch."""
    with tempfile.TemporaryDirectory() as directory:
        options = [
            f"--federation={nightly.write_federation(Path(directory), night, policy, size_disclosure)}",
            f"--manifests={nightly.get_night_directory(night) / 'manifests.json'}",
        ]
        queries = nightly.list_queries(night=night)
        result = subprocess.run(
            [executable, "explain", "--no-advice", "--format=json", *options, *queries],
            stdout=subprocess.PIPE,
        )
    plan = json.loads(result.stdout)
    return "".join(
        f"{night},{policy},{size_disclosure},{entry.get('name', 'batch')},"
        + ("refused,\n" if entry.get("refusal") else f"{entry['bytes']},{entry['rounds']}\n")
        for entry in [*plan["queries"], plan]
    )


def compute_plan_costs(executable: Path) -> str:
    settings = []
    for directory in [nightly.NIGHTLY_DIRECTORY, *sorted(nightly.WORKLOADS_DIRECTORY.iterdir())]:
        if (path := directory / "manifests.json").exists():
            has_size_bounds = bool(json.loads(path.read_text()).get("size_bounds"))
            settings += [
                (directory.name, policy, size_disclosure)
                for policy in ("hybrid", "strict")
                for size_disclosure in ("tables", "approved_queries")
                if size_disclosure == "tables" or has_size_bounds
            ]
    with ThreadPoolExecutor(4) as executor:
        lines = executor.map(lambda setting: plan_night(executable, *setting), settings)
    return "night,policy,size_disclosure,query,bytes,rounds\n" + "".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=nightly.DEFAULT_EXECUTABLE)
    PLAN_COSTS_PATH.write_text(compute_plan_costs(parser.parse_args().executable))


if __name__ == "__main__":
    main()
