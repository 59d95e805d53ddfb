#!/usr/bin/env python3
"""record-3. One member's clock is slewed forward while its agent cannot reach the monitors. Its
stamps push the clock of a healthy member ahead, whose deadlines then come too late.

CONTROL=1 leaves the clock alone. It needs a C compiler.
"""

import os
import pathlib
import signal
import struct
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = """
rule released {
  when any receives Pay(k: k)
  must be followed by any receives Release(k: k) within 1s
}
rule not-at-once {
  when any receives Pay(k: k)
  must not be followed by any receives Release(k: k) within 1s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
SLEW = 18
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    dock = run.start("dock", 0, options=BARE)
    dock.wait_for("up")
    span = run.work / "span"
    span.write_bytes(bytes(16))
    library, source = run.work / "run_fast.so", pathlib.Path(__file__).with_name("run_fast.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    faked = {"LD_PRELOAD": str(library), "RAN_FAST": str(span)}
    os.environ.update(faked)
    till = run.start("till", 1, options=BARE)
    for name in faked:
        del os.environ[name]
    till.wait_for("up", 2)
    desk = f"desk:shop@{run.address(0)}"
    till.tell(f"first Hop@{desk} wait:10 Hop@own:dock")
    dock.wait_for("got Hop", 2)
    time.sleep(8)
    agent, now = till.agent_pid(), time.monotonic_ns()
    send_signal(agent, signal.SIGSTOP)
    with span.open("r+b") as file:
        file.write(struct.pack("qq", now, now if CONTROL else now + SLEW * 10**9))
    time.sleep(SLEW)
    # Both events of each rule happen on the healthy member, 1.8 s apart.
    till.tell("\n".join(f"{key} Pay@{desk} wait:1800 Release@own:dock" for key in KEYS))
    dock.wait_for("got Release", len(KEYS))
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(15)
    at = {(got.type, got.k): got.at for got in run.receives()}
    waited = min(at["Release", key] - at["Pay", key] for key in KEYS)
    silent = missed(run, reports, gaps, "released", "Pay", KEYS)

if waited < 1.7:
    give_up("a release came too soon")
false = reported(reports, "not-at-once")
for report in [report for report in reports if report["rule"] == "not-at-once"][:1]:
    print(report["summary"], [event["time"] for event in report["events"]])
print(
    f"Of {len(KEYS)} releases that came at least {waited:.1f} s after their payment:"
    f" {len(silent)} silent misses, {len(false)} false reports"
)
sys.exit(1 if silent or false else 0)
