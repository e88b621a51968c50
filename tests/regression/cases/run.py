#!/usr/bin/env python3
"""Runs the cases of this directory: run.py [--list] [--group GROUP] [--jobs COUNT] [NAME...]"""

import importlib
import sys
from pathlib import Path

from runner import run_cases

if __name__ == "__main__":
    paths = [path for path in sorted(Path(__file__).parent.glob("*.py")) if "\ndef case_" in path.read_text()]
    sys.exit(run_cases([importlib.import_module(path.stem) for path in paths]))
