#!/usr/bin/env python3
"""record-6. Each edit of the rules, even of a comment, adds to every checkpoint for good.

CONTROL=1 applies the same text each time.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.faults import REFERENCE, FaultyCluster

EDITS = 150


def smallest_checkpoints(c):
    """The smallest size that each of one monitor's chains has in some time, added up."""
    least, end = {}, time.time() + 15
    while time.time() < end:
        for path in (c.data(0) / "checkpoints").iterdir():
            try:
                least[path.name] = min(
                    least.get(path.name, 1 << 60), path.stat().st_size or 1 << 60
                )
            except OSError:
                pass
        time.sleep(0.2)
    sizes = sorted(size for size in least.values() if size < 1 << 60)
    return sizes[len(sizes) // 2]


with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready()
    c.sim("--nodes", 2, "--rate", 1000, "--actors", 500, "--seconds", 400, "--bug-rate", 0)
    c.await_load()
    time.sleep(10)
    before = smallest_checkpoints(c)
    for number in range(EDITS):
        text = REFERENCE.read_text() + f"# {0 if CONTROL else number}\n"
        c.call(0, "rules", {"name": "r", "text": text})
        time.sleep(0.3)
    time.sleep(10)
    after = smallest_checkpoints(c)
    say("state", [m["figures"].get("stateBytes") for m in c.status()["monitors"]])
    say(f"a partition's checkpoint had {before} bytes, and after {EDITS} edits it has {after}")
    sys.exit(1 if after > before + 100_000 else 0)
