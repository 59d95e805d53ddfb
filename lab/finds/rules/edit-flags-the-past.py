#!/usr/bin/env python3
"""A rule is edited while an unrelated JVM is frozen. CONTROL=1 freezes none.

The late pass that follows the JVM's return must not flag triggers that held long before.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.api import Json
from harness.processes import send_signal
from harness.script import CONTROL, give_up, instant
from harness.setups.programs import ProgramRun

RULES = """
rule shipped-soon {
  when Clerk receives Pay(k: k)
  must be followed by Clerk sends Shipped(k: k) within 5s
}
"""
KEYS = [f"order-{number}" for number in range(20)]


def extent(gap: Json) -> list[object]:
    return [gap.get(it) for it in ("id", "reason", "from", "to", "keys", "keyRanges")]


with ProgramRun(RULES, "Desk.java") as run:
    desk, other = run.start("desk", "Desk"), run.start("other", "Desk")
    desk.wait_for("ready")
    other.wait_for("ready")
    time.sleep(8)
    frozen = [] if CONTROL else [other.process.pid, other.agent_pid()]
    desk.tell("\n".join(f"pay {key}" for key in KEYS))
    paid_at = time.time()
    time.sleep(1)
    for pid in frozen:
        send_signal(pid, signal.SIGSTOP)
    time.sleep(1)
    desk.tell("\n".join(f"ship {key}" for key in KEYS))
    time.sleep(26)
    (status,) = run.read("status")
    if status["rules"][0]["counts"]["held"] != len(KEYS):
        give_up(f"not all orders held: {status['rules'][0]['counts']}")
    print(f"All held, and checkedThrough is {instant(status['checkedThrough']) - paid_at:.0f} s on")
    # The wait for the frozen JVM has made answers late. That gap may stay, exactly as it is.
    waits = [extent(gap) for gap in run.read("gaps") if gap["cause"] == "behind"]
    (run.work / "edited.rules").write_text(RULES.replace("5s", "6s"))
    run.causeline("rules", "apply", run.work / "edited.rules")
    time.sleep(3)
    before = {gap["id"] for gap in run.read("gaps")}
    for pid in frozen:
        send_signal(pid, signal.SIGCONT)
    _, gaps = run.settle(8)

old = [gap for gap in gaps if not gap.get("nodes") and instant(gap["from"]) < paid_at + 3]
old = [gap for gap in old if extent(gap) not in waits]
for gap in old:
    came = "before" if gap["id"] in before else "after"
    print(f"{len(gap.get('keys') or [])} keys, {came} the JVM's return: {gap['reason']}")
print(f"{len(old)} gaps for triggers that had held half a minute earlier")
sys.exit(1 if old else 0)
