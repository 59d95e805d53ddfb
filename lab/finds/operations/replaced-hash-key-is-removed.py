#!/usr/bin/env python3
"""The hash key is changed as documented, and the agents' whole folder is later removed for a renewal.

The credentials have been copied before, so their two keys are two files. CONTROL=1 does not copy them.
With the argument `by-hand`, the new key is written into the agents' file instead.
"""

import shutil
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from harness.builds import build
from harness.processes import execute
from harness.script import CONTROL

program = build() / "causeline"

with tempfile.TemporaryDirectory() as work:
    issued = Path(work) / "issued"
    file = issued / "agent/hash.key"
    execute(program, "credentials", issued)
    old = file.read_text()
    if not CONTROL:
        file.unlink()
        file.write_text(old)
    if sys.argv[1:] == ["by-hand"]:
        file.write_text("a" * 44)
    else:
        execute(program, "credentials", issued, "--new-hash-key", check=False)
    new = file.read_text()
    shutil.rmtree(file.parent)
    execute(program, "credentials", issued)
    is_lost = file.read_text() != new or new == old
print("The old key is back" if is_lost else "The new key is kept")
sys.exit(1 if is_lost else 0)
