#!/usr/bin/env python3
"""Write the manifests of the transmission workload at any size, without generating its data."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(WORKLOAD_DIRECTORY.parent))

import generate  # noqa: E402
from manifest_derivation import write_manifests  # noqa: E402

if __name__ == "__main__":
    write_manifests(generate)
