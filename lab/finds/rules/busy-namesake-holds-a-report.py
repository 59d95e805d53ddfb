#!/usr/bin/env python3
"""
Two JVMs each have an actor `Truck/truck`. One works through a mailbox of 40 s. The other is released,
takes four steps at once and never confirms, which breaks `within 2 steps`. Its report, or a gap, is
due within 10 s, and before checkedThrough passes it. There is no fault.
CONTROL=1 leaves the other truck idle. SERVICES=1 puts that truck in a service that the rule does not
apply to.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import javac
from harness.script import CONTROL, give_up, instant, say
from harness.setups.upkeep import App, Rig

SERVICES = os.environ.get("SERVICES") == "1"
RULES = (
    'applies to service "docks"\n' * SERVICES
    + """rule confirms {
  when Dock sends Release(id: s, truck: t)
  must be followed by Truck(t) sends Confirm(id: s) within 2 steps
}
"""
)

with Rig() as rig:
    rig.class_path = javac(
        rig.libraries, rig.work / "classes", Path(__file__).with_name("BusyDepot.java")
    )
    rig.start()
    rig.require_ready()
    rig.apply(RULES)
    apps = []
    for name in ("docks", "yard"):
        command = [*rig.java(name, f",service={name}" * SERVICES), "BusyDepot"]
        apps.append(App(name, command, rig.work / f"{name}.out"))
        rig.programs.append(apps[-1])
    for app in apps:
        app.wait_for("READY")
    docks, yard = apps
    time.sleep(5)
    if not CONTROL:
        yard.tell("load 40")
    time.sleep(2)
    docks.tell("release 1")
    docks.wait_for("RELEASED")
    broken = int(docks.lines("RELEASED")[0].split()[1]) / 1000
    answer, passed = None, 0.0
    while not answer and time.time() < broken + 60:
        time.sleep(0.3)
        through = instant(rig.status()["checkedThrough"])
        changes = rig.get(0, "changes?after=0")["changes"]
        gaps = [it["gap"] for it in changes if "gap" in it]
        gaps = [it for it in gaps if not it["to"] or instant(it["to"]) > broken - 0.1]
        answer = [it["report"] for it in changes if "report" in it] or gaps
        passed = passed if answer else through - broken
    took = time.time() - broken
    if answer:
        shown = {
            it: answer[0].get(it) for it in ("summary", "reason", "settledAt", "acknowledgedAt")
        }
        say(shown)
    elif CONTROL:
        give_up("the control got no answer")
print(
    f"{'The answer came' if answer else 'No answer'} after {took:.1f} s. Before it, checkedThrough was {passed:.1f} s past the violation"
)
sys.exit(1 if took > 10 or passed > 1 else 0)
