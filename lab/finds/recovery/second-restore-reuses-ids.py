#!/usr/bin/env python3
"""
A backup is restored, and a shop runs and breaks a rule. The disks are lost again, the same backup is
restored, and another shop runs. Their violations must have different ids, and when a disk of the time
between comes back, its reports must too.
CONTROL=1 makes a new backup just after the first restore, and restores that.
"""

import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.upkeep import Rig


def shop(name: str, first: int) -> dict[str, dict]:
    app = rig.app(name, first)
    time.sleep(10)
    app.exit()
    time.sleep(3)
    found = {it["id"]: it for it in rig.listed("reports")}
    say(
        name,
        "has",
        len(found),
        "reports; nodes:",
        [(it["id"], it["name"]) for it in rig.status()["nodes"]],
    )
    return found or give_up("nothing was reported")


def told(report: dict) -> list[tuple]:
    return [(it["id"], it["node"], it["kind"], it["fields"], it["time"]) for it in report["events"]]


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply("show id\nrule no-skips { never Dock receives Skip }\n")
    rig.back_up()
    rig.lose_all_disks()
    rig.founds = False
    rig.restore()
    if CONTROL:
        shutil.rmtree(rig.work / "backup")
        rig.back_up()
    first = shop("monday", 1000)
    rig.stop(how=signal.SIGKILL)
    rig.data(1).rename(rig.work / "lost-disk")
    rig.lose_all_disks()
    rig.restore()
    second = shop("tuesday", 5000)
    shared = sorted(first.keys() & second.keys())
    for name in shared[:1]:
        say("the id", name, "was", told(first[name]))
        say("and is now", told(second[name]))
    rig.stop([1])
    shutil.rmtree(rig.data(1))
    (rig.work / "lost-disk").rename(rig.data(1))
    rig.start([1])
    if not wait_for(lambda: "is handed in" in rig.log_of(1), 60):
        give_up("the monitor handed nothing in")
    now = rig.listed("reports")
    kept = {it["settledAt"] for it in now}
    lost = [it for it in first.values() if it["settledAt"] not in kept]
    mixed = [it for it in now if len({event["node"] for event in it["events"]}) > 1]
    for report in mixed[:1]:
        say("one chain has both shops:", told(report))
print(
    f"{len(shared)} ids stand for two violations. {len(lost)} of {len(first)} returning reports were dropped"
)
sys.exit(1 if shared or lost else 0)
