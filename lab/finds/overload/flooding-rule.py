#!/usr/bin/env python3
"""K12: one rule that is broken all the time puts the other rules under gaps."""

import collections
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.faults import REFERENCE, FaultyCluster

with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready()
    flood = "rule flood {\n  when any sends Position(truck: t)\n  must be preceded by any sends NoSuchMessage(truck: t) within 1s\n}\n"
    (c.work / "all.rules").write_text(REFERENCE.read_text() + (flood if not CONTROL else ""))
    sim = c.sim(
        "--rules",
        c.work / "all.rules",
        "--rate",
        20000,
        "--nodes",
        4,
        "--ramp",
        10,
        "--seconds",
        40,
        "--bug-rate",
        0.03,
    )
    c.await_load()
    sim.wait(200)
    time.sleep(5)
    gaps = [change["gap"] for change in c.feed(0, "gaps", "&chains=false&keys=false")]
    say("gaps:", dict(collections.Counter(gap["reason"] for gap in gaps)))
    others = [gap for gap in gaps if gap["rules"] != ["flood"]]
    print(
        f"{c.status()['reports']} reports were stored, and {len(others)} gaps name other rules than the flooding one"
    )
    sys.exit(bool(others))
