#!/usr/bin/env python3
"""Each edit of the rules leaves types of record in a monitor's heap, until it is restarted.

With the argument "clauses", each edit changes some clauses, and it counts those.
CONTROL=1 applies the same text each time.
"""

import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.faults import REFERENCE, FaultyCluster

EDITS = 100
CLAUSES = sys.argv[1:] == ["clauses"]
COUNTED = ".plan.Check" if CLAUSES else ".plan.RecordType"


def types(c):
    command = ["jcmd", str(c.monitors[0].pid), "GC.class_histogram"]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    counts = [int(line.split()[1]) for line in lines if line.endswith(COUNTED)]
    if not counts:
        sys.exit(print("the monitor's heap could not be read, so the run shows nothing") or 2)
    return counts[0]


with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready()
    c.sim("--nodes", 2, "--rate", 1000, "--actors", 500, "--seconds", 400, "--bug-rate", 0)
    c.await_load()
    time.sleep(10)
    before = types(c)
    for number in range(EDITS):
        text = REFERENCE.read_text() + f"# {0 if CONTROL else number}\n"
        if CLAUSES and not CONTROL:
            text = text.replace("within 5s", f"within {5001 + number}ms")
        c.call(0, "rules", {"name": "r", "text": text})
        time.sleep(0.3)
    time.sleep(60)
    after = types(c)
    say(f"a monitor held {before} of {COUNTED}, and a minute after {EDITS} edits {after}")
    sys.exit(1 if after > 10 * before else 0)
