#!/usr/bin/env python3
"""In a backlog, one monitor's short log costs verdicts and chains, though two others hold its records.

One monitor has the smallest log, and four have room for the whole run. All are short of processor
time for a while. No record is lost and nothing is skipped. CONTROL=1 gives all five the large log.
"""

import collections
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "random/braid"))
os.environ |= {"LONGEST": "10", "RARITY": "3", "STORIES": "0", "PAD": "1"}
from check import Check
from harness.script import CONTROL, give_up, say, wait_for
from rig import Rig


class Uneven(Rig):
    def monitor_command(self, monitor):
        return [
            *super().monitor_command(monitor),
            "--log-size",
            "1g" if monitor or CONTROL else "16m",
        ]


with Uneven(options="--archive-size 256m") as rig:
    rig.begin(["pre", "npre", "fol", "nfol", "steps"], flows=4, chatter=8000, hooks=False)
    time.sleep(18)
    rig.starve(rig.members, 0.035)
    time.sleep(35)
    (rig.truth / "chatter").write_text("0")
    rig.starve(rig.members, 1)
    record = rig.finish(os.environ.get("RECORD"), drain=30)

check = Check(record)
broken = check.run()
causes = {each[-1][2]["cause"] for each in check.versions["gap"].values()}
if "behind" not in causes or causes & {"ring-full", "outage"} or not record["settled"]:
    give_up(f"there was no plain backlog: {causes}")
lost = sum(len(cases) for under, cases in check.unreported.items() if "close-call" not in under)
cut = check.n["reports with an incomplete chain"]
say(
    lost,
    "of",
    check.n["violations"],
    "violations have no report, and",
    cut,
    "reports have an incomplete chain",
)
sys.exit(1 if lost or cut else 0)
