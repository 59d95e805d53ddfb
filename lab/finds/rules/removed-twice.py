#!/usr/bin/env python3
"""A JVM leaves its cluster and joins again. Much later its machine dies, and the cluster removes it a second time.

CONTROL=1 leaves out the leaving and joining.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL
from harness.setups.fleet import FleetRun

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 2s
}
"""

with FleetRun(RULES) as run:
    first = run.start("first", 0, options=["-Dbare=true"])
    first.wait_for("up")
    # It has a spool folder of its own, as another machine would. In a shared one, the first agent would find its file.
    (run.work / "spool").mkdir()
    second = run.start("second", 1, options=["-Dbare=true"], agent=f",spool={run.work / 'spool'}")
    second.wait_for("up", 2)
    time.sleep(3)
    if not CONTROL:
        second.tell("leave")
        second.wait_for("ended")
        first.wait_for("removed")
        second.tell(f"again {run.address(0)}")
        second.wait_for("up", 4)
    time.sleep(35)
    removals = len(first.lines("removed"))
    send_signal(-second.process.pid, signal.SIGKILL)
    first.wait_for("removed", removals + 1)
    time.sleep(15)
    first.tell("\n".join(f"order-{number} Release@own:dock" for number in range(20)))
    reports, gaps = run.settle()
    print("The nodes:", [(node["name"], node["state"]) for node in run.read("status")[0]["nodes"]])
    # A removed member may run on, so its own gap may wait for the operator. The reports above may not.
    if any(not gap.get("to") for gap in gaps):
        run.causeline("nodes", "gone", "second")
        time.sleep(10)
        gaps = run.read("gaps")

still_open = [gap for gap in gaps if not gap.get("to")]
print(
    f"{len(reports)} of 20 violations after its removal were reported, and {len(still_open)} gaps stay open after `nodes gone`"
)
sys.exit(1 if still_open or len(reports) < 20 else 0)
