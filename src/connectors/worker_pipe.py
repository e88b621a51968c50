"""Sends files and the result to the worker, in the frames of server/sources/connector_output.h."""

import io
import os
import select
import struct
import threading
from pathlib import Path
from typing import Any

MAX_DATA_FRAME_BYTES = 1 << 20


class WorkerPipe:
    def __init__(self, path: Path) -> None:
        self.pipe = path.open("wb")
        threading.Thread(target=self.exit_when_closed, daemon=True).start()

    def exit_when_closed(self) -> None:
        """The worker kills only its own child, which may be a wrapper. This process may hold locks."""
        poller = select.poll()
        poller.register(self.pipe, select.POLLERR)
        poller.poll()
        os._exit(1)

    def send_frame(self, frame_type: bytes, payload: bytes | memoryview) -> None:
        self.pipe.write(struct.pack("<cQ", frame_type, len(payload)))
        self.pipe.write(payload)
        self.pipe.flush()

    def report_progress(self) -> None:
        """The source has supplied data, which restarts the command's timeout."""
        self.send_frame(b"P", b"")

    def create_file(self, path: Path) -> io.BufferedWriter:
        """Close the result before the next call."""
        self.send_frame(b"F", os.fsencode(path))
        return io.BufferedWriter(DataFrameWriter(self), MAX_DATA_FRAME_BYTES)


class DataFrameWriter(io.RawIOBase):
    def __init__(self, pipe: WorkerPipe) -> None:
        self.pipe = pipe

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        payload = memoryview(data)[:MAX_DATA_FRAME_BYTES]
        self.pipe.send_frame(b"D", payload)
        return len(payload)
