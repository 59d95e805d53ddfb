#!/usr/bin/env python3
"""Two monitors' disks are slow, the leader's among them, and that leader then dies (audit-3).

checkedThrough must never be 10 s old. CONTROL=1 leaves the disks alone.
"""

import struct
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import execute
from harness.script import CONTROL, FINDS, give_up, instant, say, wait_for
from harness.setups.upkeep import PAID, Rig

SYNCS_A_SECOND, BYTES_A_SECOND = 2, 2 << 20


def age() -> float:
    """Of the latest checkedThrough that any monitor gives."""
    asked = time.time()
    answers = [rig.get(monitor, "status") or {} for monitor in rig.monitors]
    times = [instant(it["checkedThrough"]) for it in answers if it.get("checkedThrough")]
    return asked - max(times or give_up("there is no status"))


def oldest_in(seconds: float) -> float:
    end, oldest = time.time() + seconds, 0.0
    while time.time() < end:
        oldest = max(oldest, age())
        time.sleep(0.2)
    return oldest


with Rig() as rig:
    library = rig.work / "machine.so"
    execute("gcc", "-O2", "-shared", "-fPIC", "-o", library, FINDS / "../audit/audit/machine.c")
    disks = [rig.work / f"{monitor}.machine" for monitor in rig.members]
    for monitor, disk in zip(rig.members, disks):
        disk.write_bytes(struct.pack("3l", 0, 0, 0))
        rig.start([monitor], environment={"LD_PRELOAD": str(library), "MACHINE": str(disk)})
    rig.require_ready()
    rig.apply(PAID)
    shop = rig.app("shop", 1000)
    wait_for(lambda: age() < 3, 60) or give_up("the monitors never caught up")
    name = next(it["name"] for it in rig.status()["monitors"] if it["leader"])
    leader = next(monitor for monitor in rig.members if rig.address(monitor) == name)
    for monitor in [] if CONTROL else [leader, (leader + 1) % len(disks)]:
        with disks[monitor].open("r+b") as settings:
            settings.write(struct.pack("3l", 0, SYNCS_A_SECOND, BYTES_A_SECOND))
    oldest = oldest_in(15)
    rig.kill(leader)
    oldest = max(oldest, oldest_in(20))
    counts = rig.check(shop)
say(f"checkedThrough was at most {oldest:.1f} s old")
sys.exit(1 if oldest >= 10 or counts["silent"] or counts["false"] else 0)
