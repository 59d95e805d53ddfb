#!/usr/bin/env python3
"""A rule is removed while some partitions stand still. checkedThrough must not pass its violations with no gap. It needs root.

The partitions stand still as in leader-out-of-touch.py. A twin of the rule stays installed, and its reports show the violations.
CONTROL=1 leaves the rule installed.
"""

import sys
import time

sys.dont_write_bytecode = True
sys.path += ["lab/finds/random"]
from record import covers
from harness.script import CONTROL, instant, say
from harness.setups.faults import FaultyCluster


def rule(name):
    return f"rule {name} {{\n  when Payment sends CaptureAck(shipment: s)\n  must be caused by Bank sends Debited(shipment: s) within 30s\n}}\n"


with FaultyCluster(network=True) as c:
    c.start(c.members)
    c.await_ready()
    (c.work / "two.rules").write_text(rule("removed") + rule("twin"))
    c.sim(
        "--rate",
        4000,
        "--nodes",
        4,
        "--seconds",
        150,
        "--bug-rate",
        0.3,
        "--bugs",
        "ACK_BEFORE_DEBIT",
        "--rules",
        c.work / "two.rules",
    )
    c.await_load()
    time.sleep(10)
    c.await_ready(path="steady")
    victim = c.leader()
    others = [i for i in c.members if i != victim]
    c.drop(others, [victim], (1, 1))
    time.sleep(6)
    ended = time.time()
    if not CONTROL:
        assert c.call(others[0], "rules", {"name": "r", "text": rule("twin")})[0] == 200
    time.sleep(30)
    through = instant(c.status(others)["checkedThrough"])
    asked = c.feed(others[0])
    say(f"checkedThrough is {through - ended:.0f} s past the change of the rules")
    c.heal()
    time.sleep(30)
    told = {
        change["report"]["trigger"]
        for change in asked
        if change.get("report", {}).get("rule") == "removed"
    }
    gaps = [change["gap"] for change in asked if "gap" in change]
    violations = [
        report | {"rule": "removed"}
        for change in c.feed(others[0], "changes/reports")
        if (report := change["report"])["rule"] == "twin"
        and instant(report["settledAt"]) < min(ended, through)
    ]
    silent = [
        each
        for each in violations
        if each["trigger"] not in told and not any(covers(gap, each) for gap in gaps)
    ]
    print(
        f"{len(silent)} of {len(violations)} violations before checkedThrough had neither a report nor a gap"
    )
    sys.exit(1 if silent else 0)
