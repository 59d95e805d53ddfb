#!/usr/bin/env python3
"""A node is silent for some seconds, breaks a rule meanwhile, and returns with all its records.

The rule's window is changed during the silence, or with `added` the rule is installed then.
The node's gap must not say that the time was checked late, with nothing left unchecked,
unless the violations are reported. CONTROL=1 has the rule from the start, and leaves it alone.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, under_gap

ADDED = sys.argv[1:] == ["added"]
OTHER = "rule no-close {\n  never any receives Close(k: k)\n}\n"
RULE = """
rule paid-first {
  when any receives Release(k: k)
  must be caused by any receives Pay(k: k) within 1s
}
"""
KEYS = [f"order-{number}" for number in range(20)]


def apply(run, text):
    (run.work / "next.rules").write_text(text)
    run.causeline("rules", "apply", run.work / "next.rules")


def claims_all(gap):
    late = gap.get("checkedLate", {})
    return len(late) == len(gap.get("keyRanges") or range(60)) and not any(late.values())


with FleetRun(OTHER if ADDED and not CONTROL else OTHER + RULE) as run:
    node = run.start("dock", 0, options=["-Dbare=true"])
    node.wait_for("up")
    time.sleep(5)
    agent = node.agent_pid()
    send_signal(agent, signal.SIGSTOP)
    time.sleep(7)
    if ADDED and not CONTROL:
        apply(run, OTHER + RULE)
    time.sleep(3)
    node.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    node.wait_for("got Release", len(KEYS))
    time.sleep(5)
    if not ADDED and not CONTROL:
        apply(run, OTHER + RULE.replace("1s", "2s"))
    time.sleep(2)
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(25)
    print(run.causeline("gaps"))
    releases = [got for got in run.receives() if got.type == "Release"]

if not any(gap.get("checkedLate") for gap in gaps) and CONTROL:
    give_up("nothing was checked late")
told = reported(reports, "paid-first")
admitted = [gap for gap in gaps if not claims_all(gap)]
hidden = [
    got for got in releases if got.k not in told and not under_gap(admitted, "paid-first", got)
]
print(
    f"Of {len(KEYS)} violations, {len(told)} are reported, and {len(hidden)} have no report and lie"
    " only under gaps that say that late checking left nothing unchecked"
)
sys.exit(1 if hidden else 0)
