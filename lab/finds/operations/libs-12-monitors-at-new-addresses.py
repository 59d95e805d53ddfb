#!/usr/bin/env python3
"""Each monitor in turn returns at a new address under its old name, as in a rollout.

The cluster must become steady each time, and an application that ran throughout must still be checked.
CONTROL=1 keeps the addresses. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
from names import MOVED, NamedCluster
from harness.script import CONTROL, wait_for

with NamedCluster() as run:
    desk = run.desk("desk")
    for monitor in run.members:
        run.stop([monitor])
        MOVED[f"m{monitor}"] = run.options[1] = f"127.0.0.{1 if CONTROL else 10 + monitor}"
        run.start([monitor])
        if not wait_for(lambda: all(map(run.is_steady, run.members)), 120):
            print(f"the cluster did not become steady after the return of m{monitor}")
            sys.exit(1)
    desk.tell("ship 1")
    reports = wait_for(lambda: run.status(0).get("reports"), 60)
print(f"after the rollout, {reports or 0} of 1 violations were reported")
sys.exit(0 if reports else 1)
