"""Writes a shard's Arrow batches as the Parquet files that the worker imports."""

from collections.abc import Iterable
from urllib.parse import quote

import pyarrow
import pyarrow.parquet

from connector_request import Request, Result

MIN_ROW_GROUP_BYTES = 8 << 20


class ShardWriter:
    def __init__(self, request: Request) -> None:
        self.request = request
        self.display_names: dict[str, str] = {}

    def write_file(self, name: str, schema: pyarrow.Schema, batches: Iterable[pyarrow.RecordBatch]) -> None:
        path = self.request.data_directory / f"{len(self.display_names)}.parquet"
        with (
            self.request.worker_pipe.create_file(path) as file,
            pyarrow.parquet.ParquetWriter(file, schema) as writer,
        ):
            pending_batches, pending_byte_count = [], 0
            for batch in batches:
                self.request.worker_pipe.report_progress()
                pending_batches.append(batch if batch.schema == schema else batch.cast(schema))
                pending_byte_count += batch.get_total_buffer_size()
                if pending_byte_count >= MIN_ROW_GROUP_BYTES:
                    writer.write_table(pyarrow.Table.from_batches(pending_batches, schema))
                    pending_batches, pending_byte_count = [], 0
            if pending_batches:
                writer.write_table(pyarrow.Table.from_batches(pending_batches, schema))
        # Quoted, since the worker would read NAME=VALUE in a display name as a partition's value.
        self.display_names[str(path)] = f"{quote(self.request.location)} ({name})"

    def get_result(self) -> Result:
        return {"display_names": self.display_names}
