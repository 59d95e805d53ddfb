#!/usr/bin/env python3
"""After a restore, correct flows from a service that is newer than the backup are reported.

A violation is reported only if it is true whatever the monitors did not see (semantics.md, 3).

The payments service sends an Ack and then calls the docks service by HTTP. Nothing else joins them. Payments joins after
the backup, and its agent is paused while the cluster is restored and for 30 s more. No correct flow may be reported. A
gap is honest, and so is a report that names an assumption. CONTROL=1 takes the backup after payments has joined.
"""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, PORT, give_up, say
from harness.setups.upkeep import PAID, App, SecureRig


def service(name):
    app = App(name, [*rig.java(name, ""), "Services", name, PORT + 50], rig.work / f"{name}.out")
    rig.programs.append(app)
    app.wait_for("ready")
    return app


with SecureRig() as rig:
    rig.compile(Path(__file__).resolve().parent / "cases/Services.java")
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    docks = service("docks")
    time.sleep(3)
    if not CONTROL:
        rig.back_up()
    payments = service("payments")
    time.sleep(8)
    if CONTROL:
        rig.back_up()
    if not docks.flows() or rig.listed("reports"):
        give_up("the flows were not right before the restore")
    send_signal(payments.agent_pid(), signal.SIGSTOP)
    rig.lose_all_disks()
    rig.restore()
    time.sleep(30)
    send_signal(payments.agent_pid(), signal.SIGCONT)
    time.sleep(15)
    rig.show_gaps()
    rig.check(docks)
    false = rig.listed("reports")
    if false:
        rig.run("reports", false[0]["id"])
bare = sum(not it.get("assumptions") for it in false)
print(f"{len(false)} correct flows were reported, {bare} of them with no assumption")
sys.exit(1 if bare else 0)
