#!/usr/bin/env python3
"""
Two JVMs each have an actor `Truck/truck`. One is 3 s behind its mail, catches up, and goes on with
light work. The other is released, takes four steps at once, and confirms 12 s later, in its fifth.
That breaks `within 2 steps`, so there must be a report or a gap. The opposite rule holds, so it
must have no report. There is no fault.
CONTROL=1 leaves the backlog out.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import javac
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.setups.upkeep import App, Rig

RULES = """rule confirms {
  when Dock sends Release(id: s, truck: t)
  must be followed by Truck(t) sends Confirm(id: s) within 2 steps or 20s
}
rule not-at-once {
  when Dock sends Release(id: s, truck: t)
  must not be followed by Truck(t) sends Confirm(id: s) within 2 steps or 20s
}
"""

with Rig() as rig:
    rig.class_path = javac(
        rig.libraries, rig.work / "classes", Path(__file__).with_name("CatchingUpDepot.java")
    )
    rig.start()
    rig.require_ready()
    rig.apply(RULES)
    for name in ("docks", "yard"):
        rig.programs.append(
            App(name, [*rig.java(name, ""), "CatchingUpDepot"], rig.work / f"{name}.out")
        )
    docks, yard = rig.programs
    docks.wait_for("READY")
    yard.wait_for("READY")
    time.sleep(5)
    if not CONTROL:
        yard.tell("load 4")
    time.sleep(1)
    docks.tell("release 1")
    time.sleep(2.5)
    for _ in range(40):
        yard.tell("one 0")
        time.sleep(0.1)
    time.sleep(5.5)
    docks.tell("finish 1")
    broken = int(docks.lines("RELEASED")[0].split()[1]) / 1000
    if not wait_for(lambda: instant(rig.status()["checkedThrough"]) > broken + 35, 60):
        give_up("checking is behind")
    reports = rig.listed("reports")
    gaps = [it for it in rig.listed("gaps") if not it["to"] or instant(it["to"]) > broken - 0.1]
    gaps = [it for it in gaps if "confirms" in it["rules"]]
    counts = rig.status()["rules"][0]["counts"]
    say({it: counts[it] for it in ("triggers", "held", "violated", "unchecked")})
    for it in reports:
        say(
            f"a report after {instant(it['acknowledgedAt']) - broken:.1f} s:",
            it["rule"],
            it["summary"],
        )
    say("gaps:", [it["reason"] for it in gaps])
    if counts["triggers"] != 1:
        give_up("the trigger was not seen")
missed = not gaps and all(it["rule"] != "confirms" for it in reports)
untrue = any(it["rule"] == "not-at-once" for it in reports)
print(f"A silent miss: {missed}. A false report: {untrue}")
sys.exit(1 if missed or untrue else 0)
