"""The checks of a lakehouse table's data files that the worker cannot make on re-encoded rows."""

from collections.abc import Collection, Iterator
from contextlib import contextmanager

import pyarrow
import pyarrow.compute
import pyarrow.orc
import pyarrow.parquet

from connector_request import UserError

CALENDAR_KEY_PREFIXES = (b"org.apache.spark.", b"writer.date.proleptic")
GREGORIAN_START_MICROSECONDS = -12219292800 * 10**6  # 1582-10-15
LOST_NANOSECONDS_MESSAGE = "has nanoseconds, which would be lost; round them"
# For pyarrow.dataset.ParquetFileFormat. In nanoseconds, INT96 timestamps would overflow after the year 2262.
READ_OPTIONS = {"coerce_int96_timestamp_unit": "us", "page_checksum_verification": True}


@contextmanager
def convert_data_errors(name: str) -> Iterator[None]:
    """Raise UserError for invalid content of the file `name`. A failure of the store is an OSError."""
    try:
        yield
    except (pyarrow.ArrowInvalid, pyarrow.ArrowTypeError, pyarrow.ArrowNotImplementedError) as error:
        raise UserError(f"{name} cannot be read: {error}; restore or rewrite it") from error


def check_row_count(name: str, row_count: int, expected_row_count: int | None) -> None:
    if expected_row_count is not None and row_count != expected_row_count:
        raise UserError(
            f"{name} has {row_count} rows, but the table's metadata records {expected_row_count}; restore it"
        )


def iterate_timestamps(file: pyarrow.NativeFile, path: str, int96_unit: str) -> Iterator[pyarrow.Array]:
    """The values of the leaf column `path`, as integers."""
    reader = pyarrow.parquet.ParquetFile(file, coerce_int96_timestamp_unit=int96_unit)
    index = [column.path for column in reader.schema].index(path)
    for batch in reader.reader.iter_batches(65536, range(reader.num_row_groups), [index], use_threads=False):
        values = batch.column(0)
        while pyarrow.types.is_nested(values.type):
            values = values.flatten()[0] if pyarrow.types.is_struct(values.type) else values.flatten()
        yield values.view(pyarrow.int64())


def check_timestamps(
    file: pyarrow.NativeFile, name: str, column: pyarrow.parquet.ColumnSchema, is_julian: bool
) -> None:
    is_int96 = column.physical_type == "INT96"
    batches = zip(
        iterate_timestamps(file, column.path, "ns"), iterate_timestamps(file, column.path, "us"), strict=True
    )
    for nanoseconds, values in batches:
        microseconds = values if is_int96 else pyarrow.compute.divide(values, 1000)
        # Both sides wrap around alike.
        if not pyarrow.compute.multiply(microseconds, 1000).equals(nanoseconds):
            raise UserError(f"column {column.path} of {name} {LOST_NANOSECONDS_MESSAGE}")
        earliest = pyarrow.compute.min(microseconds).as_py()
        if is_int96 and is_julian and earliest is not None and earliest < GREGORIAN_START_MICROSECONDS:
            raise UserError(
                f"column {column.path} of {name} has a value before 1582-10-15 in the legacy calendar of "
                "Spark and Hive, so it would shift; rewrite it with int96RebaseModeInWrite set to CORRECTED"
            )


def has_nanoseconds(values: pyarrow.Array) -> bool:
    if pyarrow.types.is_struct(values.type):
        return any(map(has_nanoseconds, values.flatten()))
    if pyarrow.types.is_nested(values.type):
        return has_nanoseconds(values.values)
    return pyarrow.types.is_timestamp(values.type) and bool(
        pyarrow.compute.any(pyarrow.compute.nanosecond(values).cast(pyarrow.bool_())).as_py()
    )


def check_orc_file(
    file: pyarrow.NativeFile, name: str, expected_row_count: int, column_names: Collection[str]
) -> None:
    """`column_names` are read in microseconds."""
    reader = pyarrow.orc.ORCFile(file)
    check_row_count(name, reader.nrows, expected_row_count)
    for field in reader.schema:
        if field.name not in column_names or "timestamp[" not in str(field.type):
            continue
        for index in range(reader.nstripes):
            try:
                values = reader.read_stripe(index, [field.name]).column(0)
            except pyarrow.ArrowInvalid as error:  # such as a year after 2262
                raise UserError(
                    f"column {field.name} of {name} cannot be read: {error}; rewrite the file as Parquet"
                ) from error
            if has_nanoseconds(values):
                raise UserError(f"column {field.name} of {name} {LOST_NANOSECONDS_MESSAGE}")


def check_data_file(
    file: pyarrow.NativeFile, name: str, expected_row_count: int | None, column_names: Collection[str]
) -> dict[bytes, bytes]:
    """Return the marks of its calendar, for the worker. `column_names` are read in microseconds."""
    reader = pyarrow.parquet.ParquetFile(file)
    check_row_count(name, reader.metadata.num_rows, expected_row_count)
    metadata = reader.metadata.metadata or {}
    spark_version = metadata.get(b"org.apache.spark.version", b"")
    is_julian = b"org.apache.spark.legacyINT96" in metadata or spark_version.startswith(b"3.0.")
    for column, path in zip(reader.schema, reader.reader.column_paths, strict=True):
        is_nanosecond = column.logical_type.type == "TIMESTAMP" and "nanoseconds" in str(column.logical_type)
        if path[0] in column_names and (is_nanosecond or column.physical_type == "INT96"):
            check_timestamps(file, name, column, is_julian)
    return {key: value for key, value in metadata.items() if key.startswith(CALENDAR_KEY_PREFIXES)}
