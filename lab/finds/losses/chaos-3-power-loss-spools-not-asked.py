#!/usr/bin/env python3
"""After a power loss, confirmed records count as lost although the agents' spools still hold them.

Promises: if all monitors lose power, "the agents send again what no disk has", and there is a gap only
"for what no spool still holds" (docs/monitors.md). On nodes that had joined, an outage leaves no
ordinary trigger unchecked (docs/losses.md).

Two JVMs run on throughout, with a few messages a second. All five monitors lose power. Linux writes
a file back after 30 s, and each machine at its own moment: here one has just done so, and four did so
25 s ago. Those four lose what they have since appended to log/, checkpoints/ and archive/ and not
synced. Each order that was booked, or paid for with no order to its release, must then get its report.
CONTROL=1 has all five write back just before the power fails. It needs a C compiler.
"""

import sys
import time
from pathlib import Path

from five_monitors import Run

from harness.processes import execute
from harness.reports import reported
from harness.script import CONTROL, give_up

RULES = """
rule paid-first { when any receives Release(k: k) must be preceded by any receives Pay(k: k) within 10m }
rule picked-up { when any receives Book(k: k) must be followed by any receives Hop(k: k) within 40s }
"""
KEYS = [f"order-{number}" for number in range(200)]


class Machines(Run):
    def set_up(self):
        source = Path(__file__).with_name("syncs.c")
        execute("cc", "-shared", "-fPIC", "-o", self.work / "syncs.so", source, "-ldl")
        super().set_up()

    def start(self):
        preload = {"LD_PRELOAD": f"{self.work}/syncs.so", "SYNCS": f"{self.work}/syncs"}
        super().start(environment=preload)

    def files(self, monitors):
        folders = [
            self.data(it) / name for it in monitors for name in ("log", "checkpoints", "archive")
        ]
        listing = execute("find", *folders, "-type", "f", "-printf", "%i %s %p\\n", check=False)
        return [line.split(" ", 2) for line in listing.stdout.splitlines()]

    def write_back(self, monitors):
        with (self.work / "syncs").open("ab", buffering=0) as notes:
            notes.write(
                "".join(f"{inode} {size}\n" for inode, size, _ in self.files(monitors)).encode()
            )

    def lose_power(self):
        self.kill(*self.members)
        safe = dict(line.split() for line in (self.work / "syncs").read_text().splitlines())
        for inode, size, path in self.files(self.members):
            with open(path, "r+b") as file:
                file.truncate(min(int(size), int(safe.get(inode, 0))))


with Machines(RULES) as run:
    dock, till = run.member("dock", 0), run.member("till", 1)
    dock.wait_for("up", 2)
    run.settle(6)
    run.write_back(run.members)
    for number, key in enumerate(KEYS):
        till.tell(f"{key} Pay@own:till-{number}\n{key} Book@own:books")
        time.sleep(23 / len(KEYS))
    run.settle(0.5)
    run.write_back(run.members if CONTROL else [0])
    run.lose_power()
    time.sleep(10)
    run.start()
    run.await_ready(limit=120)
    run.settle(10, 90)
    for key in KEYS:
        dock.tell(f"{key} Release@own:dock")
        time.sleep(0.02)
    run.settle(12)
    reports, gaps, nodes = run.reports(), run.gaps(), run.ask("status")["nodes"]

if [node["state"] for node in nodes] != ["live", "live"]:
    give_up(f"the nodes did not run on: {nodes}")
missing = [gap for gap in gaps if "did not arrive" in gap["reason"]]
paid, picked = (len(set(KEYS) - reported(reports, rule)) for rule in ("paid-first", "picked-up"))
print(
    f"Of {len(KEYS)} violations of each rule, {paid} of paid-first and {picked} of picked-up have no"
    f" report, and {len(missing)} gaps say that records of a JVM which ran on did not arrive"
)
sys.exit(1 if paid or picked else 0)
