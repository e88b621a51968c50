"""A version of a Delta Lake table, through delta-rs, which refuses the reader features that it lacks."""

import hashlib
import json
import re
from pathlib import PurePosixPath
from typing import Any
from urllib.parse import quote, unquote

import pyarrow
import pyarrow.dataset
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError, DeltaProtocolError, TableNotFoundError

from connector_request import Request, Result, UserError
from data_file_checks import READ_OPTIONS, check_data_file, convert_data_errors
from delta_log import check_log
from object_store import STORE_KEYS, ObjectStore
from parquet_output import ShardWriter

KEYS = STORE_KEYS | {"root"}
HAS_VERSIONS = True


def get_storage_options(request: Request, url: str) -> dict[str, str]:
    if url.startswith("/"):
        return {}
    if not url.startswith("s3://"):
        raise UserError("root must be an absolute path, s3://BUCKET or s3://BUCKET/PREFIX")
    store = ObjectStore(request)
    return {
        "AWS_ENDPOINT_URL": store.endpoint,
        "AWS_ALLOW_HTTP": str(store.endpoint.startswith("http://")).lower(),
        "AWS_REGION": store.region,
        "AWS_ACCESS_KEY_ID": store.access_key_id,
        "AWS_SECRET_ACCESS_KEY": store.secret_access_key,
    } | ({"AWS_SESSION_TOKEN": store.session_token} if store.session_token else {})


def open_table(request: Request, version: int | None) -> tuple[DeltaTable, pyarrow.dataset.Dataset, str]:
    """Also return its pin. A table that was created again has the same versions, but other files."""
    url = request.resolve_location()
    storage_options = get_storage_options(request, url)
    if unquote(request.location) != request.location:
        raise UserError(
            "delta-rs would decode the % in --from; write the character itself, or rename the table"
        )
    if storage_options:  # delta-rs parses it as a URL
        location = request.location.removesuffix("/")
        url = url.removesuffix(location) + quote(location)
    try:
        table = DeltaTable(url, storage_options=storage_options)
        if version is not None and version != table.version():
            if version > table.version():
                raise UserError(f"the table has no version {version}; its latest is {table.version()}")
            table.load_as_version(version)
        dataset = table.to_pyarrow_dataset()
    except (DeltaProtocolError, TableNotFoundError) as error:
        raise UserError(f"it is not a Delta table that delta-rs can read: {error}") from error
    except DeltaError as error:
        # The same exception type reports failures of the store.
        if not re.match("Kernel error: (Could not parse|Failed to parse value)", str(error)):
            raise
        raise UserError(
            f"its log has an invalid value, such as a partition value: {error}; rewrite the table"
        ) from error
    paths_hash = hashlib.sha256(json.dumps(sorted(dataset.files)).encode()).hexdigest()
    return table, dataset, json.dumps([table.version(), paths_hash])


def plan_read(request: Request) -> Result:
    if request.version and not request.version.isdecimal():
        raise UserError(f"--source-version of a Delta table must be a number, not {request.version}")
    table, dataset, pin = open_table(request, int(request.version) if request.version else None)
    check_log(dataset, table.version(), request.worker_pipe.report_progress)
    return request.make_plan(pin, len(dataset.files))


def list_data_files(table: DeltaTable) -> dict[str, tuple[int | None, dict[str, pyarrow.Scalar]]]:
    """The row count and the partition values of each, by path. The log's other statistics may be wrong."""
    actions = pyarrow.table(table.get_add_actions(flatten=False))
    has_partitions = bool(table.metadata().partition_columns)
    return {
        unquote(path): (
            actions["num_records"][index].as_py(),
            dict(actions["partition"][index]) if has_partitions else {},
        )
        for index, path in enumerate(actions["path"].to_pylist())
    }


def format_partition_value(name: str, value: pyarrow.Scalar) -> Any:
    if pyarrow.types.is_binary(value.type) and b"\\u" in (value.as_py() or b""):
        raise UserError(f"delta-rs cannot decode the binary partition column {name}; partition by another")
    return pyarrow.dataset.scalar(value)


def copy_data_file(
    writer: ShardWriter,
    file: pyarrow.NativeFile,
    file_name: str,
    schema: pyarrow.Schema,
    row_count: int | None,
    partition_values: dict[str, pyarrow.Scalar],
) -> None:
    fragment = pyarrow.dataset.ParquetFileFormat(pre_buffer=True, **READ_OPTIONS).make_fragment(file)
    # Delta's names are case-insensitive, whereas Arrow reads a column of another letter case as NULLs.
    physical_names = {name.lower(): name for name in fragment.physical_schema.names}
    projection, file_fields = {}, []
    for field in schema:
        name = field.name
        if name in partition_values:
            projection[name] = format_partition_value(name, partition_values[name])
            continue
        physical_name = (
            name if name in fragment.physical_schema.names else physical_names.get(name.lower(), name)
        )
        file_fields.append(field.with_name(physical_name))
        projection[name] = pyarrow.dataset.field(physical_name)
    file_schema = pyarrow.schema(file_fields)
    calendar_marks = check_data_file(file, file_name, row_count, file_schema.names)
    batches = fragment.to_batches(schema=file_schema, columns=projection, use_threads=False)
    writer.write_file(file_name, schema.with_metadata(calendar_marks), batches)


def read_shard(request: Request) -> Result:
    table, dataset, pin = open_table(request, int(json.loads(request.pin)[0]))
    if pin != request.pin:
        raise UserError("the table has been replaced since the command started; add it again")
    columns = request.select_columns(dataset.schema.names)
    schema = pyarrow.schema([dataset.schema.field(name) for name in columns])
    writer = ShardWriter(request)
    data_files = list_data_files(table) if dataset.files else {}
    for path in request.select_shard(dataset.files, lambda path: path):
        file_name = PurePosixPath(path).name
        with dataset.filesystem.open_input_file(path) as file, convert_data_errors(file_name):
            copy_data_file(writer, file, file_name, schema, *data_files[path])
    if not writer.display_names:
        writer.write_file("no data files", schema, [])
    return writer.get_result()
