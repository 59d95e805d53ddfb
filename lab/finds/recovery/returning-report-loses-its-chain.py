#!/usr/bin/env python3
"""
Reports whose chains pass two JVMs are acknowledged as complete on three monitors, which are then
lost. One JVM has exited. After the recovery the other hands in its spool, and the violations are
found again, with half a chain. When a lost monitor returns, the whole chains must come back.
CONTROL=1 ends both JVMs before the loss, so that nothing is found again.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import javac
from harness.script import CONTROL, PORT, give_up, say, wait_for
from harness.setups.upkeep import App
from left_out import Recovered

with Recovered() as rig:
    source = Path(__file__).with_name("Lagoon.java")
    rig.class_path = javac(rig.libraries, rig.work / "classes", source)
    rig.start()
    rig.require_ready()
    rig.apply("rule no-barges { never Barge receives Release(id: s) where s > 1000000 }")
    for n, name in enumerate(("trucks", "docks")):
        command = [*rig.java(name, ""), "Lagoon", name, PORT + 50 + n, PORT + 50, n]
        rig.programs.append(App(name, command, rig.work / f"{name}.out"))
        rig.programs[-1].wait_for("READY")
    trucks, docks = rig.programs
    time.sleep(3)
    rig.fall_behind()
    docks.tell("")
    time.sleep(8)
    docks.tell("stop")
    time.sleep(1)
    docks.exit()
    if CONTROL:
        trucks.tell("\nstop")
        time.sleep(1)
        trucks.exit()
    time.sleep(5)
    whole = {it["id"]: it for it in rig.listed("reports") if it["complete"]}
    if not whole:
        give_up("no complete report was acknowledged")
    rig.lose_and_recover()
    time.sleep(12)
    say(len(whole.keys() & rig.report_ids()), "of", len(whole), "were found again")
    rig.come_back(1)
    if not wait_for(lambda: "is handed in" in rig.log_of(1), 60):
        give_up("the monitor handed nothing in")
    now = {it["id"]: it for it in rig.listed("reports")}
    worse = [it for it in whole if it not in now or not now[it]["complete"]]
    for name in worse[:1]:
        for when, report in (("acknowledged:", whole[name]), ("now:", now.get(name, {}))):
            say(
                when,
                [(it["node"], it["kind"], it.get("message")) for it in report.get("events", ())],
            )
print(f"{len(worse)} of {len(whole)} acknowledged chains did not come back whole")
sys.exit(1 if worse else 0)
