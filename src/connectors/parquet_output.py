"""Writes a shard's Arrow batches as the Parquet files that the worker imports."""

from collections.abc import Iterable
from urllib.parse import quote

import pyarrow
import pyarrow.parquet

from connector_request import Request, Result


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
            for batch in batches:
                writer.write_table(pyarrow.Table.from_batches([batch]).cast(schema))
        # Quoted, since the worker would read NAME=VALUE in a display name as a partition's value.
        self.display_names[str(path)] = f"{quote(self.request.location)} ({name})"

    def get_result(self) -> Result:
        return {"display_names": self.display_names}
