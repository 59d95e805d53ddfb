#!/usr/bin/env python3
"""A new hash key is moved over the agents', and their whole folder is later removed for a renewal.

CONTROL=1 writes the key into the file, as documented.
"""

import shutil
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from harness.builds import build
from harness.processes import execute
from harness.script import CONTROL

KEY = "a" * 44
program = build() / "causeline"

with tempfile.TemporaryDirectory() as work:
    issued = Path(work) / "issued"
    file = issued / "agent/hash.key"
    execute(program, "credentials", issued)
    if not CONTROL:
        file.unlink()
    file.write_text(KEY)
    shutil.rmtree(file.parent)
    execute(program, "credentials", issued)
    is_lost = file.read_text() != KEY
print("The old key is back" if is_lost else "The new key is kept")
sys.exit(1 if is_lost else 0)
