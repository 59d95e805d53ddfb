#!/usr/bin/env python3
"""`credentials` hands out the old hash key again, without a word.

A key that is written to `agent/hash.key` is one that "a renewal keeps" (deployment.md, The hash key).

The new key is put there by a rename, as editors and tools for configuration write files. The `agent` folder is later
removed and made again, which was the renewal of earlier manuals. The new key may then be beyond saving. The command must
keep it, refuse, or say something about the hash key. CONTROL=1 writes the new key into the old file.
"""

import base64
import os
import shutil
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.up import causeline
from harness.workspace import Workspace

with Workspace() as run:
    folder, new = run.work / "issued", base64.b64encode(os.urandom(32)).decode()
    key = folder / "agent/hash.key"
    causeline("credentials", folder)
    if CONTROL:
        key.write_text(new)
    else:
        run.file("new", new).replace(key)
    shutil.rmtree(folder / "agent")
    again = causeline("credentials", folder, check=False)
    wrong = not again.returncode and "hash" not in again.text and key.read_text() != new
print(again.text, f"{int(wrong)} of 1 renewals brought back the old key without a word", sep="\n")
sys.exit(int(wrong))
