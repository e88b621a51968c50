"""Lists the data files of an Iceberg snapshot with their deletes, and checks that none is missing.

PyIceberg's own scan reads the current snapshot for the ID 0, and takes a truncated manifest for a whole one.
"""

import math
import struct
from typing import Any

from pyiceberg.avro.file import AvroFile
from pyiceberg.avro.reader import DoubleReader
from pyiceberg.manifest import DataFileContent, ManifestEntry
from pyiceberg.table import FileScanTask, Table
from pyiceberg.table.delete_file_index import DeleteFileIndex
from pyiceberg.typedef import Record
from pyiceberg.utils.concurrent import ExecutorFactory

from connector_request import Request, UserError

# In PyIceberg 0.11.1 this setter overwrites the status, so no sequence number is inherited (its issue 3256),
# and the compiled decoder rounds a DOUBLE to a FLOAT (its issue 3808).
ManifestEntry.snapshot_id = ManifestEntry.snapshot_id.setter(lambda entry, value: entry.__setitem__(1, value))
DoubleReader.read = lambda reader, decoder: struct.unpack("<d", decoder.read(8))[0]


def check_count(path: str, unit: str, count: int, expected_count: int | None) -> None:
    if expected_count is not None and count < expected_count:
        raise UserError(
            f"{path} is incomplete: it has {count} {unit}, but the metadata records {expected_count}; "
            "restore it, or read another snapshot with --source-version"
        )


def read_manifest(table: Table, manifest: Any) -> list[Any]:
    path = manifest.manifest_path
    check_count(path, "bytes", len(table.io.new_input(path)), manifest.manifest_length)
    entries = list(manifest.fetch_manifest_entry(table.io, discard_deleted=True))
    check_count(
        path, "files", len(entries), (manifest.added_files_count or 0) + (manifest.existing_files_count or 0)
    )
    if any(entry.sequence_number is None for entry in entries):
        raise UserError(f"{path} has an entry without a sequence number; rewrite the table's manifests")
    return entries


def check_manifest_list_end(table: Table, path: str) -> None:
    """An Avro file ends with the marker that also follows its header."""
    with table.io.new_input(path).open() as file:
        content = file.read()
    with AvroFile(table.io.new_input(path)) as reader:
        if not content.endswith(reader.header.sync):
            raise UserError(
                f"{path} is truncated; restore it, or read another snapshot with --source-version"
            )


def check_total(request: Request, snapshot: Any, kind: str, file_count: int) -> None:
    """Only this total shows that a manifest list was not cut after one of its Avro blocks."""
    requires_totals = request.declaration.get("require_totals", True)
    if not isinstance(requires_totals, bool):
        raise UserError("require_totals must be true or false")
    key = f"total-{kind}-files"
    total = snapshot.summary[key] if snapshot.summary is not None else None
    if total:
        check_count(snapshot.manifest_list, f"{kind} files", file_count, int(total))
    # A snapshot of format version 1 has the sequence number 0, and no delete files.
    elif requires_totals and (kind == "data" or snapshot.sequence_number):
        raise UserError(
            f"{snapshot.manifest_list} may be truncated: it has {file_count} {kind} files, and the "
            f"snapshot's summary has no {key} to confirm that; restore it, or, if the table's writer "
            "records no totals, set require_totals = false in the source's declaration"
        )


def make_partition_key(entry: Any) -> Any:
    """Partitions of NaN are equal in Iceberg, but not as keys of a dictionary."""
    values = entry.data_file.partition or ()
    return Record(
        *(repr(value) if isinstance(value, float) and math.isnan(value) else value for value in values)
    )


def list_tasks(request: Request, table: Table, snapshot_id: int | None) -> list[Any]:
    if snapshot_id is None:
        return []
    snapshot = table.snapshot_by_id(snapshot_id)
    check_manifest_list_end(table, snapshot.manifest_list)
    data_entries, delete_index, delete_file_count = [], DeleteFileIndex(), 0
    manifests = snapshot.manifests(table.io)
    for entries in ExecutorFactory.get_or_create().map(lambda item: read_manifest(table, item), manifests):
        request.worker_pipe.report_progress()
        for entry in entries:
            if entry.data_file.content == DataFileContent.DATA:
                data_entries.append(entry)
            elif entry.data_file.content == DataFileContent.POSITION_DELETES:
                delete_index.add_delete_file(entry, make_partition_key(entry))
                delete_file_count += 1
            else:
                raise UserError("the table has equality deletes, which are not supported; compact it")
    check_total(request, snapshot, "data", len(data_entries))
    check_total(request, snapshot, "delete", delete_file_count)
    return [
        FileScanTask(
            entry.data_file,
            delete_index.for_data_file(entry.sequence_number, entry.data_file, make_partition_key(entry)),
        )
        for entry in data_entries
    ]
