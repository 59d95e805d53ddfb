#!/usr/bin/env python3
"""One node of four is frozen for 25 s, and later another dies (page-42, -43, -44 and -47).

Each fault must be one incident of its true length. The pause must leave only close calls unchecked,
and no loss in a story. The number that `gaps` gives must be that of the rules' own counts.
CONTROL=1 leaves the faults out, and must have no gap.

Two known issues are excused, unless it is given "exact": the number may be up to 1% too high,
and a slow search that was checked late may have a row of its own.
"""

import json
import re
import sys

sys.dont_write_bytecode = True
from harness.api import Json
from harness.script import CONTROL, instant, say
from harness.up import UpCluster

EXACT = sys.argv[1:] == ["exact"]
PAUSE = 25
FAULTS = f"--pause 1=15 --pause-seconds {PAUSE} --kill 2=100 --witness-seconds 15"
LOAD = "--nodes 4 --rate 1000 --actors 5000 --bug-rate 0.03 --seconds 160"


def is_checked(gap: Json) -> bool:
    return list(gap.get("checkedLate", {}).values()) == [0] * 60


with UpCluster() as run:
    run.start_monitors("768m", "--monitors", 3)
    options = (LOAD if CONTROL else f"{LOAD} {FAULTS}").split()
    run.causeline("sim", "--truth", run.work / "truth", *options)
    gaps = run.settle()[1]
    text = run.causeline("gaps")
    unchecked = sum(rule["counts"]["unchecked"] for rule in run.read("status")[0]["rules"])
    heads = {gap["nodes"][0]: gap for gap in gaps if gap["id"].startswith("loss-silence-")}
    shown = [gap for gap in gaps if gap["cause"] != "close-call"]
    if not EXACT and not CONTROL:
        shown = [gap for gap in shown if gap["cause"] != "slow-search" or not is_checked(gap)]
    rows = {gap.get("incident", gap["id"]) for gap in shown}
    faults = [f"{len(rows)} rows"] * (len(rows) != (0 if CONTROL else 2))
    if "sim-1" in heads:
        pause = heads["sim-1"]
        length = instant(pause["to"]) - instant(pause["from"])
        faults += [f"the pause lasts {length:.1f} s"] * (not PAUSE <= length < PAUSE + 3)
        parts = [gap for gap in gaps if gap.get("incident") == pause["id"]]
        keys = [key["s"] for part in parts for key in part.get("keys", []) if "s" in key]
        for key in keys[:: max(1, len(keys) // 8)]:
            times = "--from", pause["from"], "--to", pause["to"]
            story = json.loads(run.causeline("trace", "--key", key, "--json", *times))
            outcomes = {verdict["outcome"] for verdict in story.get("verdicts", [])}
            faults += [f"key {key} is unchecked"] * ("unchecked" in outcomes)
            faults += [f"key {key} has a loss"] * bool(story.get("losses"))
        say(f"The pause has {len(parts)} parts and {len(keys)} keys")
        close_calls = sum(len(it.get("keys", [])) for it in gaps if it["cause"] == "close-call")
        left = [int(it.replace(",", "")) for it in re.findall(r"left  +([\d,]+) trigger", text)]
        say(f"The rows say {left} left. The rules count {unchecked}, {close_calls} close calls")
        excess = max(left or [0]) - unchecked
        allowed = close_calls + (0 if EXACT else unchecked // 100)
        faults += ["the numbers differ"] * (not left or not -close_calls <= excess <= allowed)
        faults += ["the pause has left some"] * (sum(left) - max(left or [0]) > 2 * close_calls)
    elif not CONTROL:
        faults.append("the pause has no gap")
print(text, "; ".join(faults) or "Each fault is one row")
sys.exit(1 if faults else 0)
