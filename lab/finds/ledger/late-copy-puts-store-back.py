#!/usr/bin/env python3
"""One fsync hangs while a monitor copies the ledger. The monitor catches up by the log meanwhile.

Its disk is full for some seconds, and the leader changes. CONTROL=1 ends the hang before those.
It needs root and a C compiler.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.network import own_namespaces
from harness.script import CONTROL, say, wait_for
from harness.setups.faults import FaultyCluster

RULE = "rule %s {\n  never Dock sends Nothing\n}\n"
OTHERS = [1, 2, 3, 4]


def give_up(why):
    sys.exit(print(why + ", so the run shows nothing") or 2)


def apply(c, name):
    (c.work / "one.rules").write_text(RULE % name)
    if c.run("rules", "apply", c.work / "one.rules", only=OTHERS).returncode:
        give_up("a rule was not confirmed")


def elect(c, wanted):
    """Pauses each leader for a moment, until one of the wanted monitors leads."""
    for _ in range(20):
        leader = wait_for(lambda: c.leader(OTHERS), 20, 0.2)
        if leader in wanted:
            return say("monitor", leader, "leads")
        c.pause(leader)
        wait_for(
            lambda: c.leader([i for i in OTHERS if i != leader]) not in (None, leader), 10, 0.2
        )
        c.resume(leader)
        c.await_ready(OTHERS)
    give_up("the wanted monitor was not elected")


def report_ids(c, i):
    changes = c.feed(i, "changes/reports", "&chains=false")
    if changes is None:
        give_up(f"monitor {i} serves no reports")
    return {one["report"]["id"] for one in changes}


own_namespaces()
with FaultyCluster(heap="384m") as c:
    library, hang = c.work / "slow_sync.so", c.work / "hang"
    source = Path(__file__).with_name("slow_sync.c")
    subprocess.run("ip link set lo up".split(), check=True)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    c.own_disk(0, "400m")
    c.start(c.members)
    c.await_ready()
    c.kill(0)
    c.await_ready(OTHERS)
    apply(c, "first")
    time.sleep(3)
    c.kill(4)
    c.start([4])
    c.await_ready(OTHERS)
    say("monitor 4 was restarted, so its log does not reach back to where monitor 0 stopped")
    elect(c, [4])
    hang.touch()
    os.environ.update(LD_PRELOAD=str(library), HANG=str(hang))
    c.start([0])
    del os.environ["LD_PRELOAD"]
    wait_for(Path(f"{hang}.begun").exists, 60, 0.2) or give_up("monitor 0 made no copy")
    say("monitor 0 has copied the ledger, and an fsync hangs")
    if CONTROL:
        hang.unlink()
        c.await_ready()
    filler = c.data(0) / "filler"
    for _ in range(4):  # The monitor first gives up its spare file.
        subprocess.run(f"cat /dev/zero >>{filler}", shell=True, capture_output=True)
        time.sleep(0.7)
    elect(c, [1, 2, 3])
    filler.unlink()
    c.await_ready()
    say("monitor 0 is ready")
    apply(c, "second")
    c.sim("--nodes", 2, "--rate", 300, "--bug-rate", 0.1, "--seconds", 5).wait()
    time.sleep(5)
    acknowledged = report_ids(c, 0)
    hang.unlink(missing_ok=True)
    time.sleep(5)
    say("the fsync has returned. Monitor 0 says:", c.call(0, "status")[1].get("problem"))
    c.kill(*c.members)
    c.start(c.members)
    c.await_ready()
    say("all five were restarted")
    time.sleep(15)
    acknowledged or give_up("no report was acknowledged")
    lost = [len(acknowledged - report_ids(c, i)) for i in c.members]
    without = [i for i in c.members if "second" not in c.call(i, "rules")[1]["text"]]
    say("lost reports by monitor:", lost, "and monitors without the confirmed rule:", without)
    print(f"{max(lost)} of {len(acknowledged)} acknowledged reports are missing on some monitor")
    sys.exit(1 if max(lost) or without else 0)
