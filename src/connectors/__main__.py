"""Plans a read of an external source, or copies one shard of it into files (docs/sources.md).

A worker passes a directory with request.json, and reads the files and the result from its output.pipe.
The files are validated by the worker, like uploaded ones.
"""

import importlib
import json
import signal
import sys
from pathlib import Path

from connector_request import Request, Result, UserError

# Each is imported on demand, since an environment has the libraries of only some kinds.
MODULES = {
    "adbc": "adbc_source",
    "postgresql": "postgresql_source",
    "s3": "s3_source",
    "delta": "delta_source",
    "iceberg": "iceberg_source",
}


def run_request(request: Request) -> Result:
    kind = request.get_option("kind")
    if kind not in MODULES:
        raise UserError(f"kind must be one of {', '.join(MODULES)}")
    request.load_credentials()
    request.replace_environment()
    try:
        module = importlib.import_module(MODULES[kind])
    except ImportError as error:
        raise UserError(f"the source's command lacks a library for kind {kind}: {error}") from error
    request.check_keys(module.KEYS)
    if request.version and not module.HAS_VERSIONS:
        raise UserError(f"--source-version does not apply to kind {kind}")
    result: Result = module.plan_read(request) if request.is_plan else module.read_shard(request)
    return result


def main() -> None:
    request = Request(Path(sys.argv[1]))
    try:
        result = run_request(request)
    except UserError as error:
        result = {"error": request.redact_credentials(str(error)), "is_user_error": True}
    except Exception as error:
        result = {"error": request.redact_credentials(f"{type(error).__name__}: {error}")}
    request.worker_pipe.send_frame(b"R", json.dumps(result).encode())
    if request.held_connection is not None:
        signal.pause()  # until the worker kills this process or closes the pipe


if __name__ == "__main__":
    main()
