"""What the clients sent and received, and the faults, as one JSON object per line."""

import json
import threading
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

EXIT_REFUSED = 1
EXIT_UNAVAILABLE = 3


@dataclass
class Event:
    operation: str
    organization: str = ""
    request: dict[str, Any] = field(default_factory=dict)
    start_time: float = field(default_factory=time.time)
    end_time: float = field(default_factory=time.time)
    # None: the client was killed, so its request or the response was lost.
    exit_code: int | None = 0
    output: str = ""
    error: str = ""

    def parse_output(self) -> Any:
        """The JSON output of a command that got its response, or None."""
        return json.loads(self.output) if self.exit_code in (0, EXIT_REFUSED) and self.output else None


class HistoryWriter:
    """Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()

    def append_event(self, event: Event) -> None:
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps(asdict(event)) + "\n")


def read_history(path: Path) -> list[Event]:
    events = [Event(**json.loads(line)) for line in path.read_text().splitlines()]
    return sorted(events, key=lambda event: event.end_time)
