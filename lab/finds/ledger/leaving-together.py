#!/usr/bin/env python3
"""
Five new monitors take over from the five old ones while matches are open. Each of those must get
its report, with a whole chain. The argument says how the old ones leave.

dead    Two have died. `monitors replace` is given for all five. CONTROL=1 lets none die.
low     All are low on disk. `monitors replace` is given for all five.
        CONTROL=1 starts each successor once the last has its copies.
"""

import os
import sys

sys.dont_write_bytecode = True
(HOW,) = sys.argv[1:]
if HOW == "low" and os.environ.get("INSIDE") != "1":
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})

import shutil
import signal
import subprocess
import time

from harness.script import CONTROL, instant, say, wait_for
from harness.setups.upkeep import Rig

# Only the flows that skip the payment break it, 70 s after their release.
RULE = """rule noted {
  when Dock receives Skip(id: s)
  must be followed by Payment sends Ack(id: s) within 70s
}
"""


def voters(rig):
    status = rig.get(5, "status") or {}
    return {it["name"] for it in status.get("monitors", []) if it["voter"]}


def play(rig):
    old, new = rig.members, list(range(5, 10))
    rig.start()
    rig.require_ready()
    rig.apply(RULE)
    app = rig.app("shop", 1000)
    began = time.time() + 3
    time.sleep(35)
    rig.await_ready(old, 60, "steady")
    if HOW == "dead" and not CONTROL:
        rig.stop(old[:2], signal.SIGKILL)
        time.sleep(8)
    if HOW == "low":
        for folder in map(rig.data, old):
            size = shutil.disk_usage(folder).free - (80 << 20)
            subprocess.run(["fallocate", "-l", str(size), folder / "ballast"], check=True)
        time.sleep(5)
    for one, other in zip(old, new):
        rig.run("monitors", "replace", rig.address(one), rig.address(other))
    rig.members = old + new
    for index in new:
        rig.start([index])
        if HOW == "low" and CONTROL:
            wait_for(lambda: rig.address(index) in voters(rig), 60)
            time.sleep(4)
            wait_for(lambda: "fetching" not in (rig.get(5, "status") or {}).get("warning", ""), 60)
    if not wait_for(lambda: voters(rig) == set(map(rig.address, new)), 120):
        sys.exit(print("the new monitors did not get the votes") or 2)
    moved, rig.members = time.time(), new
    say("the new ones vote; steady:", rig.await_ready(new, 40, "steady"))
    rig.stop([index for index in old if index in rig.monitors])
    time.sleep(max(0, moved + 82 - time.time()))
    rig.show_gaps()
    gaps = rig.listed("gaps")
    say({gap["reason"] for gap in gaps}, app.warnings())
    # What is found while most voters are low on disk rightly becomes a gap.
    began = max([began] + [instant(gap["to"]) + 0.5 for gap in gaps if "too full" in gap["reason"]])
    cut = [report for report in rig.listed("reports") if not report["complete"]]
    return rig.check(app, "noted", after=began, before=moved), cut


with Rig() as rig:
    disks = list(map(rig.data, rig.members)) if HOW == "low" else []
    try:
        for disk in disks:
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "none", disk], check=True)
        result, cut = play(rig)
    finally:
        rig.stop(how=signal.SIGKILL)
        for disk in disks:
            subprocess.run(["umount", "-l", disk], check=False)
unreported = result["violations"] - result["reported"]
print(
    f"{unreported} of {result['violations']} violations have no report; {len(cut)} chains are cut"
)
sys.exit(1 if unreported or cut or result["false"] else 0)
