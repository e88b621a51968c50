"""A version of a Delta Lake table, through delta-rs, which refuses the reader features that it lacks."""

import hashlib
import json
from collections.abc import Iterable
from pathlib import PurePosixPath

import pyarrow
import pyarrow.dataset
from deltalake import DeltaTable
from deltalake.exceptions import DeltaProtocolError, TableNotFoundError

from connector_request import Request, Result, UserError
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


def open_dataset(request: Request, version: int | None) -> tuple[pyarrow.dataset.Dataset, str]:
    """Also return its pin. A table that was created again has the same versions, but other files."""
    url = request.resolve_location()
    # In nanoseconds, Spark's INT96 timestamps would overflow after the year 2262.
    read_options = pyarrow.dataset.ParquetReadOptions(coerce_int96_timestamp_unit="us")
    try:
        table = DeltaTable(url, storage_options=get_storage_options(request, url))
        if version is not None and version != table.version():
            if version > table.version():
                raise UserError(f"the table has no version {version}; its latest is {table.version()}")
            table.load_as_version(version)
        dataset = table.to_pyarrow_dataset(parquet_read_options=read_options)
    except (DeltaProtocolError, TableNotFoundError) as error:
        raise UserError(f"it is not a Delta table that delta-rs can read: {error}") from error
    paths_hash = hashlib.sha256(json.dumps(sorted(dataset.files)).encode()).hexdigest()
    return dataset, json.dumps([table.version(), paths_hash])


def plan_read(request: Request) -> Result:
    if request.version and not request.version.isdecimal():
        raise UserError(f"--source-version of a Delta table must be a number, not {request.version}")
    dataset, pin = open_dataset(request, int(request.version) if request.version else None)
    return request.make_plan(pin, len(dataset.files))


def read_fragment(
    fragment: pyarrow.dataset.Fragment, table_schema: pyarrow.Schema, columns: list[str]
) -> Iterable[pyarrow.RecordBatch]:
    """Delta's names are case-insensitive, whereas Arrow reads a column of another letter case as NULLs."""
    file_names = {name.lower(): name for name in fragment.physical_schema.names}
    projection = {}
    for name in columns:
        file_name = name if name in fragment.physical_schema.names else file_names.get(name.lower(), name)
        if file_name != name:
            table_schema = table_schema.append(table_schema.field(name).with_name(file_name))
        projection[name] = pyarrow.dataset.field(file_name)
    yield from fragment.to_batches(schema=table_schema, columns=projection, use_threads=False)


def read_shard(request: Request) -> Result:
    dataset, pin = open_dataset(request, int(json.loads(request.pin)[0]))
    if pin != request.pin:
        raise UserError("the table has been replaced since the command started; add it again")
    columns = request.select_columns(dataset.schema.names)
    schema = pyarrow.schema([dataset.schema.field(name) for name in columns])
    writer = ShardWriter(request)
    for fragment in request.select_shard(dataset.get_fragments(), lambda fragment: fragment.path):
        # The worker needs Spark's marks of the legacy calendar.
        metadata = fragment.metadata.metadata or {}
        spark_metadata = {key: metadata[key] for key in metadata if key.startswith(b"org.apache.spark.")}
        batches = read_fragment(fragment, dataset.schema, columns)
        writer.write_file(PurePosixPath(fragment.path).name, schema.with_metadata(spark_metadata), batches)
    if not writer.display_names:
        writer.write_file("no data files", schema, [])
    return writer.get_result()
