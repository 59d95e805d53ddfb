#!/usr/bin/env python3
"""
Promise (docs/semantics.md): finding an actor gone comes after its end, and "violated" is said only
if it is true whatever the monitors did not see.

Workers send acks, and stop while their node is switched off. It is switched on again. Others then
find them gone, and send the releases. None is concurrent with its ack, so none may be reported.

CONTROL=1 stops the workers before the node is switched off.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from loft import LoftRig

CLAUSE = "must not be concurrent with any sends Ack(k: k) within 50s"

with LoftRig(CLAUSE, "path", "wildcard", "ask", "terminated", "child", "spawn") as rig:
    rig.each("ack")
    if CONTROL:
        rig.each("stop")
    rig.run("off", "node", "loft")
    time.sleep(2)
    if not CONTROL:
        rig.each("stop")
    rig.run("on", "node", "loft")
    time.sleep(8)
    rig.each("look")
    rig.conclude()
