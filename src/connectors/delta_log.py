"""Checks that the log of a Delta table is complete. delta-rs replays whichever files and lines it finds."""

import json
import re
from collections import Counter
from collections.abc import Callable
from typing import Any
from urllib.parse import unquote

import pyarrow.dataset
import pyarrow.fs

from connector_request import UserError

REMEDY = "restore it, or read an earlier --source-version"
# The operationMetrics by which delta-rs counts a commit's actions, and the kinds of actions that each counts.
ACTION_METRICS = {
    "num_added_files": ["add", "cdc"],
    "num_target_files_added": ["add", "cdc"],
    "numFilesAdded": ["add"],
    "num_removed_files": ["remove"],
    "num_target_files_removed": ["remove"],
    "numFilesRemoved": ["remove"],
}


def read_actions(file_system: pyarrow.fs.FileSystem, path: str) -> list[dict[str, Any]]:
    with file_system.open_input_stream(path) as stream:
        lines = [line for line in stream.read().splitlines() if line.strip()]
    if not lines:
        raise UserError(f"{path} is empty; {REMEDY}")
    try:
        actions = [json.loads(line) for line in lines]
    except ValueError as error:
        raise UserError(f"{path} is not valid JSON; {REMEDY}") from error
    counts = Counter(kind for action in actions for kind in action)
    for action in actions:
        metrics = (action.get("commitInfo") or {}).get("operationMetrics") or {}
        for name in ACTION_METRICS.keys() & metrics.keys():
            count = sum(counts[kind] for kind in ACTION_METRICS[name])
            if isinstance(metrics[name], int) and count < metrics[name]:
                raise UserError(
                    f"{path} is incomplete: it has {count} such actions, but records {name} = "
                    f"{metrics[name]}; {REMEDY}"
                )
    return actions


def is_complete_checkpoint(name: str, log_names: set[str]) -> bool:
    """delta-rs ignores a checkpoint that lacks a part, and a file of another name, such as a partial copy."""
    if match := re.fullmatch(r"(\d{20}\.checkpoint)\.\d{10}\.(\d{10})\.parquet", name):
        part_names = (f"{match[1]}.{part:010}.{match[2]}.parquet" for part in range(1, int(match[2]) + 1))
        return int(match[2]) > 0 and all(part_name in log_names for part_name in part_names)
    return re.fullmatch(r"\d{20}\.checkpoint\.(parquet|[0-9a-fA-F-]{36}\.(json|parquet))", name) is not None


def check_log(dataset: pyarrow.dataset.Dataset, version: int, report_progress: Callable[[], None]) -> None:
    """`dataset` is the table at `version`. The commits up to its last checkpoint are not read."""
    entries = dataset.filesystem.get_file_info(pyarrow.fs.FileSelector("_delta_log"))
    log_names = {entry.base_name for entry in entries}
    commit_paths, compacted_paths, first_version = {}, [], 0
    for entry in entries:
        match = re.fullmatch(r"(\d{20})\.(json|checkpoint\..*|\d{20}\.compacted\.json)", entry.base_name)
        if match is None or int(match[1]) > version:
            continue
        if match[2] == "json":
            commit_paths[int(match[1])] = entry.path
        elif match[2].endswith("compacted.json"):
            compacted_paths.append(entry.path)
        elif int(match[1]) >= first_version and is_complete_checkpoint(entry.base_name, log_names):
            first_version = int(match[1]) + 1
    for entry in entries:
        if entry.base_name.startswith(f"{first_version - 1:020}.checkpoint.") and entry.size == 0:
            raise UserError(f"{entry.path} is empty; {REMEDY}")
    is_current_by_path = {}
    for commit_version in range(first_version, version + 1):
        if commit_version not in commit_paths:
            raise UserError(
                f"_delta_log lacks commit {commit_version}, and no checkpoint covers it; restore it"
            )
        actions = read_actions(dataset.filesystem, commit_paths[commit_version])
        for kind in ["remove", "add"]:
            for action in actions:
                if action.get(kind):
                    is_current_by_path[unquote(action[kind]["path"])] = kind == "add"
        report_progress()
    # delta-rs reads a compacted file in place of the commits that it summarizes.
    data_paths = set(dataset.files)
    for path, is_current in is_current_by_path.items():
        if compacted_paths and is_current != (path in data_paths):
            raise UserError(
                f"the commits and a compacted file such as {min(compacted_paths)} disagree on {path}; "
                "delete the compacted files, which are optional"
            )
