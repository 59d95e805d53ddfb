#!/usr/bin/env python3
"""blame-2: a replaced member that restarts before its archive is copied is removed without it.

Promise (docs/recovery.md, Changing the monitors): a monitor stays "while it has the only copy of an
old slice and no other disk has room for that". Giving such slices up takes a stop and a removal.

Other files fill the five voters' disks, so only the sixth monitor keeps an archive. It is replaced,
and rightly stays. It is then killed, and started again 20 s later with its disk. Room is made, and its
successor starts. Releases then break the rule for early acks. Each must be reported.

FAULT=pause pauses it for as long instead.
CONTROL=1 leaves the fault out.
"""

import contextlib
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path += ["lab/finds/recovery"]
from shelves import SEARCHED_IN_MEMORY, QuayRig, filled, small_disks
from harness.network import own_namespaces
from harness.script import CONTROL, give_up, say, wait_for

OLD, NEW = 5, 6


def stays(rig):
    return any(it["name"] == rig.address(OLD) for it in rig.status()["monitors"])


own_namespaces(["--mount"])
with QuayRig(6, "8g") as rig, small_disks(450, *map(rig.data, range(OLD))):
    rig.begin()
    began = time.time()
    time.sleep(10)
    ended = time.time()
    with contextlib.ExitStack() as shortage:
        for voter in range(OLD):
            shortage.enter_context(filled(rig.data(voter), 280))
            time.sleep(5)  # The others fetch what one drops.
        time.sleep(32)  # After 30 s a shortage counts as lasting.
        if rig.run("monitors", "replace", rig.address(OLD), rig.address(NEW)).returncode:
            give_up("the replacement was refused")
        time.sleep(15)
        rig.show_archives()
        if not stays(rig):
            give_up("it left before the fault")
        if not CONTROL and os.environ.get("FAULT") == "pause":
            rig.pause(OLD)
            time.sleep(20)
            rig.resume(OLD)
        elif not CONTROL:
            rig.kill(OLD)
            time.sleep(20)
            rig.start([OLD])
        rig.members[OLD] = NEW
        time.sleep(10)
        say("it is still a member" if stays(rig) else "it was removed with the only copies")
    rig.start([NEW])
    if not wait_for(lambda: not stays(rig), 120):
        give_up("the replacement did not end")
    rig.require_steady()
    time.sleep(max(0, ended + SEARCHED_IN_MEMORY - time.time()))
    keys = rig.acks(began, ended - 3)
    rig.show_archives()
    reported = rig.release(keys)
print(f"{reported} of {len(keys)} violations were reported")
sys.exit(0 if reported == len(keys) else 1)
