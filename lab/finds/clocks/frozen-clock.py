#!/usr/bin/env python3
"""One member's machine is frozen for 3 s, and its monotonic clock with it, as in a pause of a VM.

Its processes get SIGSTOP, and stand_still.c takes the pause off their clocks. The other member
sends to it meanwhile, and the messages are received over 2.5 s later.
CONTROL=1 lets the clock run on. It needs a C compiler.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = """
rule answered {
  when any receives Book(k: k)
  must cause any receives Close(k: k) within 1s
}
rule not-at-once {
  when any receives Book(k: k)
  must not cause any receives Close(k: k) within 1s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
FREEZE = 3
BARE = ["-Dbare=true"]

with FleetRun(RULES) as run:
    dock = run.start("dock", 0, options=BARE)
    dock.wait_for("up")
    offset = run.work / "offset"
    offset.write_bytes(bytes(1))
    library = run.work / "stand_still.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("stand_still.c")],
        check=True,
    )
    faked = {"LD_PRELOAD": str(library), "STOOD_STILL": str(offset)}
    os.environ.update(faked)
    till = run.start("till", 1, options=BARE)
    for name in faked:
        del os.environ[name]
    till.wait_for("up", 2)
    desk = f"desk:shop@{run.address(1)}"
    dock.tell(f"first Hop@own:dock Hop@{desk}")
    till.wait_for("got Hop")
    time.sleep(8)
    agent = till.agent_pid()
    began = time.time()
    send_signal(agent, signal.SIGSTOP)
    send_signal(till.process.pid, signal.SIGSTOP)
    time.sleep(0.1)
    dock.tell("\n".join(f"{key} Book@own:dock Close@{desk}" for key in KEYS))
    dock.wait_for("got Book", len(KEYS))
    sent = time.time()
    with offset.open("r+b") as file:
        file.write(bytes([0 if CONTROL else FREEZE]))
    time.sleep(max(0, began + FREEZE + 0.05 - time.time()))
    waited = time.time() - sent
    send_signal(till.process.pid, signal.SIGCONT)
    # The agent's process has idle priority, so the application's backlog comes first.
    till.wait_for("got Close", len(KEYS))
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(15)
    print(run.causeline("gaps"))
    silent = missed(run, reports, gaps, "answered", "Book", KEYS)

if waited < 2:
    give_up("the messages were sent too late")
false = reported(reports, "not-at-once")
print(
    f"Of {len(KEYS)} messages that took over {waited:.1f} s:"
    f" {len(silent)} silent misses, {len(false)} false reports"
)
sys.exit(1 if silent or false else 0)
