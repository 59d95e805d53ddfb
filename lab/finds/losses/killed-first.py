#!/usr/bin/env python3
"""
When a machine is out of memory, Linux kills the process with the highest score, and in Kubernetes
its whole container. So the agent's process must not raise its own above the application's.
"""

import sys

sys.dont_write_bytecode = True
from pathlib import Path

from harness.setups.upkeep import Rig

with Rig() as rig:
    pid = str(rig.app("shop", 1000).process.pid)
    children = "".join(it.read_text() for it in Path("/proc", pid).glob("task/*/children")).split()
    own, *others = [int(Path("/proc", it, "oom_score_adj").read_text()) for it in [pid, *children]]
print(f"oom_score_adj is {own} for the application, and {others} for the agent's process")
sys.exit(2 if not others else int(max(others) > own))
