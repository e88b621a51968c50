"""A snapshot of an Iceberg table, through PyIceberg, from an SQL catalog or a metadata file."""

import functools
import json
from pathlib import PurePosixPath
from typing import Any

import pyarrow.dataset
import pyarrow.fs
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import NoSuchTableError
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.io.pyarrow import (
    ArrowScan,
    PyArrowFileIO,
    _read_all_delete_files,
    pyarrow_to_schema,
    schema_to_pyarrow,
)
from pyiceberg.manifest import FileFormat
from pyiceberg.schema import Schema
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import StaticTable, Table
from pyiceberg.table.refs import MAIN_BRANCH, SnapshotRefType
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import TimestampNanoType, TimestamptzNanoType

from connector_request import Request, Result, UserError
from data_file_checks import READ_OPTIONS, check_data_file, check_orc_file, convert_data_errors
from iceberg_manifests import list_tasks
from object_store import STORE_KEYS, ObjectStore
from parquet_output import ShardWriter

KEYS = STORE_KEYS | {"root", "catalog_name", "catalog_uri", "require_totals"}
HAS_VERSIONS = True


class DeclaredFileIO(PyArrowFileIO):  # type: ignore[misc]
    """Ignores a table's properties, which could select another endpoint or a default credential chain."""

    store: ObjectStore | None = None  # a class attribute, since PyIceberg creates the instances

    def __init__(self, properties: Any = None) -> None:
        super().__init__({})
        self.fs_by_scheme = self.open_file_system

    def open_file_system(self, scheme: str, netloc: str | None = None) -> pyarrow.fs.FileSystem:
        if self.store is None and scheme == "file":
            return pyarrow.fs.LocalFileSystem()
        if self.store is None or scheme not in ("s3", "s3a", "s3n"):
            raise UserError(
                f"the table has a file with the scheme {scheme}, which the source does not declare"
            )
        return pyarrow.fs.S3FileSystem(
            endpoint_override=self.store.endpoint,
            region=self.store.region,
            access_key=self.store.access_key_id,
            secret_key=self.store.secret_access_key,
            session_token=self.store.session_token,
        )


class DeclaredCatalog(SqlCatalog):  # type: ignore[misc]
    def _load_file_io(self, properties: Any = None, location: str | None = None) -> DeclaredFileIO:
        return DeclaredFileIO()


def load_metadata_file(url: str) -> Table:
    """StaticTable.from_metadata would instantiate the FileIO class that the table's properties name."""
    file_io = DeclaredFileIO()
    metadata = FromInputFile.table_metadata(file_io.new_input(url))
    return StaticTable(("static", url), metadata, url, file_io, NoopCatalog("static"))


def load_table(request: Request) -> Table:
    if ("root" in request.declaration) == ("catalog_uri" in request.declaration):
        raise UserError("the source's declaration needs either root or catalog_uri")
    DeclaredFileIO.store = ObjectStore(request) if STORE_KEYS & request.declaration.keys() else None
    properties = {"py-io-impl": f"{__name__}.{DeclaredFileIO.__name__}"}
    try:
        if "root" not in request.declaration:
            properties |= {"uri": request.get_option("catalog_uri"), "init_catalog_tables": "false"}
            return DeclaredCatalog(request.get_option("catalog_name"), **properties).load_table(
                request.location
            )
        if request.location.endswith(".metadata.json"):
            return load_metadata_file(request.resolve_location())
        raise UserError("without a catalog, --from must name a file TABLE/metadata/*.metadata.json")
    except (NoSuchTableError, FileNotFoundError) as error:
        raise UserError(f"there is no such Iceberg table: {error}") from error


def find_current_snapshot_id(table: Table) -> int | None:
    """Table.current_snapshot also returns None if the metadata lacks the snapshot that it names."""
    snapshot_id: int | None = table.metadata.current_snapshot_id
    main_branch = table.refs().get(MAIN_BRANCH)
    if main_branch is not None and main_branch.snapshot_id != snapshot_id:
        cause = f"its current-snapshot-id is not {main_branch.snapshot_id}, that of the branch {MAIN_BRANCH}"
    elif snapshot_id is not None and table.snapshot_by_id(snapshot_id) is None:
        cause = f"it lacks its current snapshot {snapshot_id}"
    else:
        return snapshot_id
    raise UserError(
        f"{table.metadata_location} is inconsistent: {cause}; "
        "restore it, or read another snapshot with --source-version"
    )


def find_snapshot_id(table: Table, version: str) -> int | None:
    """None if the table's main branch has never been written."""
    if not version:
        return find_current_snapshot_id(table)
    snapshot = table.snapshot_by_name(version)
    if snapshot is None and version.isdecimal():
        snapshot = table.snapshot_by_id(int(version))
    if snapshot is None:
        raise UserError(f"the table has no snapshot, tag or branch {version}")
    return int(snapshot.snapshot_id)


def get_schema_id(table: Table, version: str, snapshot_id: int | None) -> int:
    """A tag or a snapshot ID has the schema of its time. A branch has the current one, which may be newer."""
    reference = table.refs().get(version)
    is_current = not version or (reference and reference.snapshot_ref_type == SnapshotRefType.BRANCH)
    schema_id = None if is_current else table.snapshot_by_id(snapshot_id).schema_id
    return int(table.schema().schema_id if schema_id is None else schema_id)


def add_partition_defaults(projection: Schema, table: Table, file: Any) -> Schema:
    """A file may lack a partition column, and PyIceberg then reads NULL for a value of 0, false or ''."""
    updates = {
        field.source_id: {"initial_default": file.partition[index]}
        for index, field in enumerate(table.specs()[file.spec_id].fields)
        if isinstance(field.transform, IdentityTransform)
    }
    return Schema(*(field.model_copy(update=updates.get(field.field_id)) for field in projection.fields))


def check_file(table: Table, file: Any, projection: Schema) -> dict[bytes, bytes]:
    """`file` has rows or deletes. Return the marks of its calendar."""
    name = PurePosixPath(file.file_path).name
    with table.io.new_input(file.file_path).open() as stream:
        is_orc = file.file_format == FileFormat.ORC
        if not is_orc and file.file_format != FileFormat.PARQUET:
            return {}
        field_ids = {
            field.field_id
            for field in projection.fields
            if not isinstance(field.field_type, TimestampNanoType | TimestamptzNanoType)
        }
        column_names = []
        if field_ids:
            file_format = pyarrow.dataset.OrcFileFormat() if is_orc else pyarrow.dataset.ParquetFileFormat()
            arrow_schema = file_format.make_fragment(stream).physical_schema
            file_schema = pyarrow_to_schema(
                arrow_schema, table.name_mapping(), downcast_ns_timestamp_to_us=True
            )
            column_names = [field.name for field in file_schema.fields if field.field_id in field_ids]
        if is_orc:
            check_orc_file(stream, name, file.record_count, column_names)
            return {}
        return check_data_file(stream, name, file.record_count, column_names)


def plan_read(request: Request) -> Result:
    table = load_table(request)
    snapshot_id = find_snapshot_id(table, request.version)
    schema_id = get_schema_id(table, request.version, snapshot_id)
    pin = json.dumps([str(table.metadata.table_uuid), snapshot_id, schema_id])
    return request.make_plan(pin, len(list_tasks(request, table, snapshot_id)))


def read_shard(request: Request) -> Result:
    table = load_table(request)
    table_uuid, snapshot_id, schema_id = json.loads(request.pin)
    has_expired = snapshot_id is not None and table.snapshot_by_id(snapshot_id) is None
    if table_uuid != str(table.metadata.table_uuid) or has_expired:
        raise UserError("the table has been replaced, or its snapshot has expired, since the command started")
    table_schema = table.schemas()[schema_id]
    projection = table_schema.select(*request.select_columns(field.name for field in table_schema.fields))
    schema = schema_to_pyarrow(projection, include_field_ids=False)
    # PyIceberg has no parameter for these options.
    pyarrow.dataset.ParquetFileFormat = functools.partial(pyarrow.dataset.ParquetFileFormat, **READ_OPTIONS)
    writer = ShardWriter(request)
    tasks = list_tasks(request, table, snapshot_id)
    tasks = request.select_shard(tasks, lambda task: (task.file.file_size_in_bytes, task.file.file_path))
    for delete_file in {file for task in tasks for file in task.delete_files}:
        with convert_data_errors(PurePosixPath(delete_file.file_path).name):
            check_file(table, delete_file, Schema())
        request.worker_pipe.report_progress()
    for task in tasks:
        file_name = PurePosixPath(task.file.file_path).name
        with convert_data_errors(file_name):
            calendar_marks = check_file(table, task.file, projection)
            scan = ArrowScan(
                table.metadata, table.io, add_partition_defaults(projection, table, task.file), AlwaysTrue()
            )
            # to_record_batches would return nothing until it has read the whole file.
            batches = scan._record_batches_from_scan_tasks_and_deletes(
                [task], _read_all_delete_files(table.io, [task])
            )
            writer.write_file(file_name, schema.with_metadata(calendar_marks), batches)
    if not writer.display_names:
        writer.write_file("no data files", schema, [])
    return writer.get_result()
