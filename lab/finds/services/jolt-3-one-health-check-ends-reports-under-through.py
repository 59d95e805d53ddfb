#!/usr/bin/env python3
"""After one HTTP request from outside, every race under `through` is only a suspect, though no path joins its events.

Promise: a run with no fault has no gap (docs/semantics.md), and a crossing leaves a trigger unchecked only if the
only path passes it, or in the other cases of docs/losses.md.
Situation: the race that docs/reports.md shows, with flows that one long-running thread begins. The JVM answers one
health check, which touches no actor. No future or callback is in use.
Control: no health check. RELEASE=0.7.0 runs that release's monitors and agent.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.api import http
from harness.builds import build, build_release
from harness.java import agent_flag, javac
from harness.program import Program
from harness.script import CONTROL, PORT, give_up, instant, say, wait_for
from harness.setups import programs
from harness.setups.faults import FaultyCluster

CLAUSE = "when Dock sends DockRelease(shipment: s) must be preceded by Payment sends CaptureAck(shipment: s)"
RULES = f"rule plain {{ {CLAUSE} within 3s }}\nrule through {{ {CLAUSE} through Shipment(s) within 3s }}"

with FaultyCluster(False, "384m -XX:TieredStopAtLevel=1") as run:
    release = os.environ.get("RELEASE")
    home = build_release(release, run.work) if release else build()
    run.program = str(home / "causeline")
    run.start()
    class_path = javac(
        programs.libraries(), run.work / "classes", Path(__file__).with_name("Berth.java")
    )
    run.await_ready()
    wait_for(lambda: run.call(0, "rules", {"name": "case.rules", "text": RULES})[0] == 200, 30)
    command = [
        "java",
        agent_flag(home, run.addresses(separator="+"), "berth"),
        "-Xmx260m",
        "-XX:TieredStopAtLevel=1",
    ]
    app = Program(
        "berth", [*command, "-cp", class_path, "Berth", PORT + 30], run.work / "berth.log"
    )
    run.programs.append(app)
    app.wait_for("released", 80)
    moment = time.time()
    if not CONTROL and http(f"http://127.0.0.1:{PORT + 30}/health")[0] != 204:
        give_up("the health check failed")
    wait_for(
        lambda: instant(run.status().get("checkedThrough") or "2000-01-01") > moment + 35, 90
    ) or give_up("no checking")

    reports = [change["report"] for change in run.feed(0, "changes/reports", "&chains=false")]
    rows = [line.split() for line in app.lines("released")]
    missing = {}
    for span, began, ended in ("the 10 s before", moment - 11, moment - 1), (
        "10 to 25 s after",
        moment + 10,
        moment + 25,
    ):
        keys = {int(key) for key, at in rows if began < int(at) / 1000 < ended}
        for rule in "plain", "through":
            reported = keys & {it["bindings"]["s"] for it in reports if it["rule"] == rule}
            say(f"{span}, {rule}: {len(reported)} of {len(keys)} violations are reported")
            missing[span, rule] = len(keys - reported)
    say(
        "gaps:",
        {(it["gap"]["cause"], *it["gap"]["rules"]) for it in run.feed(0, "gaps", "&chains=false")}
        or "none",
    )

lacking = missing.pop(("10 to 25 s after", "through"))
if any(missing.values()):
    give_up("other reports are missing too")
print(f"{lacking} violations under `through` have no report, in a run with no fault")
sys.exit(int(lacking > 0))
