#!/usr/bin/env python3
"""
Promise (docs/losses.md): "A JVM that ends without ever reaching a monitor leaves a note in its
`spool` folder. Its finder ... declares the time from its start until then lost."

Two JVMs have a wrong port for their monitor, and break a rule. The folder's disk is full only while
the first one starts. One bit of the second one's note is flipped. A third JVM has the right port
and the same folder. Each of the two needs a gap.

CONTROL=1 leaves out both faults of the disk. The script needs root, for namespaces.
"""

import sys

sys.dont_write_bytecode = True
import contextlib
import time

from disks import filled, small_disks
from harness.reports import covers_node, covers_time
from harness.script import CONTROL, say
from harness.setups.upkeep import CONTAINER, PAID, App
from steps import StepsRig

broken_at = {}


def break_rule_and_exit(app: App) -> None:
    time.sleep(5)
    broken_at[app.name] = time.time()
    app.tell("release 1")
    time.sleep(15)
    app.exit()


with StepsRig(1) as rig, small_disks(32, rig.spool):
    rig.begin(PAID)
    rig.members = [20]  # Nothing listens on that monitor's port.
    with contextlib.nullcontext() if CONTROL else filled(rig.spool, 0):
        first = rig.steps("full-disk", CONTAINER)
    break_rule_and_exit(first)
    earlier = set(rig.spool.iterdir())
    break_rule_and_exit(rig.steps("damaged-note", CONTAINER))
    if not CONTROL:
        (note,) = set(rig.spool.glob("*.unheard")) - earlier
        content = bytearray(note.read_bytes())
        content[-1] ^= 1
        note.write_bytes(content)
    rig.members = [0]
    finder = rig.steps("finder")
    rig.require_checked(time.time() + 20)
    rig.nodes()
    say("the finder's warnings:", finder.warnings())
    gaps = rig.listed("gaps")
missed = [
    name
    for name, at in broken_at.items()
    if not any(covers_time(gap, at, 1) and covers_node(gap, name) for gap in gaps)
]
print(f"{len(missed)} of {len(broken_at)} runs have no gap:", *missed)
sys.exit(1 if missed else 0)
