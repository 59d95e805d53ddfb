#!/usr/bin/env python3
"""
Promise (docs/http-api.md): `steady` gives 200 only if no "archived slice lacks a copy". And
(docs/recovery.md): `status` warns when disks are nearly full.

Another program's files take all the inodes of five monitors' disks, so no archive stores a slice.
After 40 s of that, `steady` must refuse or `status` must warn.

CONTROL=1 leaves the inodes free.
"""

import contextlib
import itertools
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import sh
from harness.script import CONTROL, give_up, say
from harness.setups.upkeep import PAID
from steps import StepsRig

NUMBERS = itertools.count()


def take_inodes(seconds: float) -> None:
    end = time.time() + seconds
    while time.time() < end:
        for monitor in [] if CONTROL else rig.members:
            with contextlib.suppress(OSError):
                for number in NUMBERS:
                    (rig.data(monitor) / f"other-{number}").touch()
        time.sleep(0.02)


def archives() -> list[int]:
    return [it["figures"].get("archiveBytes") for it in rig.status()["monitors"]]


with StepsRig(5) as rig, contextlib.ExitStack() as mounts:
    for folder in map(rig.data, rig.members):
        folder.mkdir()
        sh(f"mount -t tmpfs -o size=600m,nr_inodes=2000,mode=700 tmpfs {folder}")
        mounts.callback(sh, f"umount --lazy {folder}")
    rig.begin(PAID.replace("3s", "1h"))
    rig.app("shop", 1)
    time.sleep(10)
    if not rig.await_ready(path="steady"):
        give_up("the cluster did not become steady")
    take_inodes(10)
    before = archives()
    take_inodes(30)
    after, status, steady = archives(), rig.status(), rig.call(0, "steady")[0]
    told = status.get("warning") or status.get("problem")
    say("the archives' bytes went from", before, "to", after)
print(f"steady gives {steady}, and status says: {told}")
sys.exit(1 if before == after and steady == 200 and not told else 0)
