#!/usr/bin/env python3
"""Two monitors at a time get empty disks, each pair once all five are steady and `status` has no warning.

No record may be lost, so releases whose acks are a minute old must still be decided. CONTROL=1 restarts them with their disks.
An argument of 1 or 2 replaces fewer pairs.
"""

import collections
import sys
import time

sys.dont_write_bytecode = True
from harness.script import BEGAN, CONTROL, instant, say, wait_for
from harness.setups.faults import FaultyCluster

with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready()
    sim = c.sim(
        "--rate",
        3000,
        "--nodes",
        4,
        "--seconds",
        120,
        "--bug-rate",
        0.1,
        "--old-acks",
        60,
        "--seed",
        77,
    )
    c.await_load()
    time.sleep(45 + 17 * (3 - int((sys.argv[1:] or [3])[0])))
    for pair in ((0, 1), (2, 3), (4, 0))[-int((sys.argv[1:] or [3])[0]) :]:
        c.kill(*pair)
        if not CONTROL:
            c.wipe(*pair)
        c.start(pair)
        c.await_ready(path="steady")
        wait_for(lambda: (status := c.status()) and "warning" not in status, 60, 0.2)
        say("all are steady after the return of", pair)
    sim.wait(200)
    verdict = c.verify()
    say(
        {
            name: verdict.get(name)
            for name in ("violations", "reported", "underGap", "missed", "false", "late")
        }
    )
    gaps = [change["gap"] for change in c.feed(0, "gaps", "&chains=false&keys=false")]
    cut = sum(
        not change["report"]["complete"] for change in c.feed(0, "changes/reports", "&chains=false")
    )
    say("all gaps:", dict(collections.Counter(gap["reason"] for gap in gaps)))
    say(
        "the seconds at which gaps end:",
        sorted({round(instant(gap["to"]) - BEGAN) for gap in gaps}),
    )
    print(
        f"there are {len(gaps)} gaps, {verdict.get('underGap')} violations have no report, and {cut} chains are incomplete"
    )
    sys.exit(1 if verdict.get("underGap") or cut else 0)
