#!/usr/bin/env python3
"""
Promise (docs/recording.md): an agent of another protocol gives a gap, and so no wrong verdict.

An application still has the agent of 0.5.0. Its messages name one shipment in `id` and more in
`others`, so the rules say `Ack(id: s) or ... Ack(others[]: s)`. Twenty correct releases must give no
report. Twenty unpaid loads must each have a report or a gap.

CONTROL=1 gives the application this checkout's agent. OLD_050 may name a built checkout of 0.5.0.
"""

import sys

sys.dont_write_bytecode = True
import time
from pathlib import Path

from harness.builds import build_release
from harness.java import javac
from harness.reports import covers_rule, covers_time
from harness.script import CONTROL, give_up, instant, wait_for
from harness.setups.upkeep import App, Rig

RULES = """rule released {
  when Dock sends Release(id: s)
  must be preceded by Payment sends Ack(id: s) or Payment sends Ack(others[]: s) within 3s
}
rule loaded {
  when Dock sends Load(id: s) or Dock sends Load(others[]: s)
  must be preceded by Payment sends Ack(id: s) within 3s
}
"""

with Rig() as rig:
    rig.members = [0]
    source = Path(__file__).with_name("Batches.java")
    rig.class_path = javac(rig.libraries, rig.work / "classes", source)
    if not CONTROL:
        rig.home = build_release("0.5.0", rig.work)
    rig.start()
    rig.require_ready()
    if rig.apply(RULES).returncode:
        give_up("the rules were refused")
    app = App("batches", [*rig.java("batches", ""), "Batches"], rig.work / "batches.out")
    rig.programs.append(app)
    app.wait_for("DONE")
    done = time.time()
    if not wait_for(lambda: instant(rig.status()["checkedThrough"]) > done + 3, 40):
        give_up("checkedThrough did not reach the end of the run")
    reports, gaps = rig.listed("reports"), rig.listed("gaps")
    errors = [rule["counts"].get("errors") for rule in rig.status()["rules"]]

false = [it for it in reports if it["rule"] == "released"]
told = {it["bindings"]["s"] for it in reports if it["rule"] == "loaded"}
near = [gap for gap in gaps if covers_rule(gap, "loaded") and covers_time(gap, done - 1, 1.5)]
silent = [
    key
    for key in [*range(201, 211), *range(301, 311)]
    if key not in told
    and not any(one.get("s", key) == key for gap in near for one in gap.get("keys") or [{}])
]
if CONTROL and not told:
    give_up("not even the plain field's violations were reported")
print(
    f"{len(false)} of 20 correct releases were reported, and {len(silent)} of 20 unpaid loads have"
    f" neither a report nor a gap. There are {len(gaps)} gaps, and {sum(map(bool, errors))} rules show an error"
)
sys.exit(1 if false or silent else 0)
