#!/usr/bin/env python3
"""
Promise: "A container that is killed loses no send and no receive, if its agent has a spool folder
and that and /dev/shm outlive it. In Kubernetes both last as long as the pod" (docs/losses.md).

A pod has the 64 MiB of /dev/shm that Kubernetes and Docker give by default, a spool folder on disk
as the chart makes it, and two monitored JVMs. Each breaks a rule 10 times, both are killed, and both
start again. All four rings fit. All 20 violations must be reported.

CONTROL=1 gives /dev/shm 128 MiB. The script needs root.
"""

import shutil
import signal
import sys

sys.dont_write_bytecode = True
from pods import *
from harness.network import own_namespaces
from harness.processes import execute
from harness.script import CONTROL, say

own_namespaces(["--mount"])
execute("mount", "-t", "tmpfs", "-o", f"size={128 if CONTROL else 64}m", "shm", "/dev/shm")
with SmallRun(RULES, "Desk.java") as run:
    options = f",spool={run.work}/spool"
    east, west = start_desk(run, "east", options), start_desk(run, "west", options)
    send_signal(west.agent_pid(), signal.SIGSTOP)
    ship_unpaid_and_die(east, sorted(ORDERS)[:10])
    ship_unpaid_and_die(west, sorted(ORDERS)[10:])
    room = shutil.disk_usage("/dev/shm")
    successors = [start_desk(run, name, options) for name in ("east", "west")]
    found = reported_orders(run)
    say("the successors said:", [line for it in successors for line in it.lines("causeline:")])
    say("gaps:", [gap["reason"] for gap in run.read("gaps")])

print(
    f"{found} of 20 violations reported; all four rings take {room.used * 2 >> 20} of {room.total >> 20} MiB"
)
sys.exit(0 if found == 20 else 1)
