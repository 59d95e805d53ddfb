#!/usr/bin/env python3
"""Retention deletes a node whose triggers are still open, and then a backup is restored.

CONTROL=1 sets no retention. It needs libfaketime.
"""

import sys

sys.dont_write_bytecode = True
import shutil
import time

from harness.later import restart_later
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.setups.upkeep import Rig

RULES = """rule confirmed {
  when Dock sends Release(id: s)
  must be followed by Truck sends Confirm(id: s) within 3h
}
rule once {
  when Dock sends Release(id: s)
  must not be concurrent with Dock sends Release(id: s) within 3h
}
"""
HOUR = 3600


def missed(rig, rule, flows, offsets):
    """A gap at the time of either of a pair of releases excuses it."""
    reported = {one["bindings"]["s"] for one in rig.listed("reports") if one["rule"] == rule}
    gaps = [gap for gap in rig.listed("gaps") if rule in gap["rules"]]
    return sum(
        key not in reported
        and not any(
            instant(gap["from"]) - 3 <= at + offset
            and (not gap.get("to") or at + offset <= instant(gap["to"]) + 3)
            for gap in gaps
            for at, offset in zip(times, offsets)
        )
        for key, times in flows.items()
    )


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(RULES).returncode == 0 or give_up("the rules were refused")
    if not CONTROL:
        rig.run("retention", "--nodes", "1h", quiet=True)
    first = rig.app("first", 1000)
    time.sleep(4)
    first.exit()
    time.sleep(8)
    restart_later(rig, 2 * HOUR)
    rig.require_ready()
    wait_for(lambda: not rig.status()["nodes"], 15)
    say("two hours later, the nodes are", [node["name"] for node in rig.status()["nodes"]])
    holder = rig.members[-1]

    def lose_all_disks_but_a_backup():
        shutil.copytree(rig.data(holder) / "ledger", rig.work / "backup")
        rig.lose_all_disks()
        shutil.copytree(rig.work / "backup", rig.data(holder) / "ledger")

    restart_later(rig, 2 * HOUR, lose_all_disks_but_a_backup)
    if len(rig.members) > 1:
        rig.recover()
    rig.require_ready()
    time.sleep(10)
    second = rig.app("second", 1000)
    time.sleep(6)
    second.exit()
    time.sleep(8)
    restart_later(rig, 6 * HOUR)
    rig.require_ready()
    wait_for(lambda: instant(rig.status()["checkedThrough"]) > time.time() + 6 * HOUR - 5, 60)
    time.sleep(12)
    rig.run("status")
    rig.run("gaps")
    if instant(rig.status()["checkedThrough"]) < time.time() + 5.5 * HOUR:
        give_up("checkedThrough did not pass the deadlines")
    again = {key: at for key, _, at in second.flows()}
    pairs = {key: (at, again[key]) for key, _, at in first.flows() if key in again}
    races = missed(rig, "once", pairs, (0, 2 * HOUR))
    early = [one for one in rig.listed("reports") if one["rule"] == "confirmed"]
    early = [one for one in early if instant(one["settledAt"]) < time.time() + 4 * HOUR]
    gaps = [gap for gap in rig.listed("gaps") if "confirmed" in gap["rules"]]
    told = {one["bindings"]["s"] for one in early}
    flows = first.flows()
    overdue = sum(
        key not in told and not any(instant(gap["from"]) - 1 <= at for gap in gaps)
        for key, _, at in flows
    )
print(
    f"{overdue} of {len(flows)} missed deadlines, and {races} of {len(pairs)} races,"
    " have no report and no gap"
)
sys.exit(1 if overdue or races else 0)
