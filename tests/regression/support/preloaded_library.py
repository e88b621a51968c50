"""Faults that a preloaded C library injects into the unchanged executable."""

import subprocess
import sys
from pathlib import Path


def compile_preload_prefix(directory: Path, source: str) -> list[str]:
    """Compiles `source` into `directory`, and returns the command prefix that preloads it."""
    library_path = directory / "preloaded.so"
    compiler = min(Path(sys.prefix, "bin").glob("*-gcc"))
    command = [compiler, "-shared", "-fPIC", "-xc", "-", "-o", library_path, "-ldl"]
    subprocess.run(command, input=source, text=True, check=True)
    return ["env", f"LD_PRELOAD={library_path}"]
