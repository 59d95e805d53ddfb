#!/usr/bin/env python3
"""A JVM with no remoting is killed with its agent's process, beside another that breaks a rule.

The other's violations must all be reported, with no overdue gap. CONTROL=1 lets the JVM exit.
"""

import signal
import sys
import tempfile
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.setups.upkeep import PAID, Rig

# In a folder of its own, no other agent finds its records.
with tempfile.TemporaryDirectory(dir="/dev/shm") as spool, Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    shop, batch = rig.app("shop", 1000), rig.app("batch", 5000, f",spool={spool}")
    wait_for(lambda: time.time() - instant(rig.status()["checkedThrough"]) < 2, 60) or give_up(
        "the monitors never caught up"
    )
    time.sleep(3)
    before = {gap["id"] for gap in rig.listed("gaps")}
    died = time.time()
    if CONTROL:
        batch.exit()
    else:
        agent = batch.agent_pid()
        batch.signal(signal.SIGSTOP)
        send_signal(agent, signal.SIGKILL)
        batch.signal(signal.SIGKILL)
    time.sleep(15)
    rig.show_gaps()
    if not CONTROL and not any("batch" in it["reason"] for it in rig.listed("gaps")):
        give_up("no gap names the dead JVM")
    counts = rig.check(shop, after=died)
    overdue = [
        it for it in rig.listed("gaps") if it["cause"] == "behind" and it["id"] not in before
    ]
    delays = [
        instant(it["acknowledgedAt"]) - instant(it["settledAt"])
        for it in rig.listed("reports")
        if instant(it["settledAt"]) > died
    ]
say(f"the slowest report took {max(delays):.1f} s, and {len(overdue)} overdue gaps opened")
sys.exit(1 if overdue or counts["reported"] < counts["violations"] else 0)
