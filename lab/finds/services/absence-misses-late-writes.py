#!/usr/bin/env python3
"""Every JVM is monitored. One is silent for 8 s while it books orders, and all its records come late. One of five monitors
is paused just while the others check that time late. Once the cluster is steady, the orders are recovered and released
unpaid. Each must be reported, and no gap may speak of a writer with no agent.

CONTROL=1 pauses no monitor.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = """
rule paid {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 20s
}
"""
KEYS = [f"order-{number}" for number in range(40)]


def each(program, message, rest):
    program.tell("\n".join(f"{key} {message}@stored:{key} {rest}" for key in KEYS))
    program.wait_for(f"got {message}", len(KEYS))
    time.sleep(2)


def wait_for_shares(run):
    deadline = time.time() + 150
    while True:
        time.sleep(3)
        (status,) = run.read("status")
        shares = [monitor["figures"].get("partitionsOwned") for monitor in status["monitors"]]
        if shares == [12] * 5 and not status.get("warning"):
            return
        if time.time() > deadline:
            give_up(f"the cluster is not steady: {shares}, {status.get('warning')}")


with FleetRun(RULES) as run:
    shop = stores.start(run, "shop", 0)
    time.sleep(8)
    wait_for_shares(run)
    agent = shop.agent_pid()
    pid = int(max(run.work.glob("cluster/*/pid")).read_text().split()[0])
    try:
        send_signal(agent, signal.SIGSTOP)
        time.sleep(1)
        each(shop, "Book", "stop")
        time.sleep(7)
        if not CONTROL:
            send_signal(pid, signal.SIGSTOP)
        time.sleep(4)
        send_signal(agent, signal.SIGCONT)
        time.sleep(15)
    finally:
        send_signal(pid, signal.SIGCONT)
    wait_for_shares(run)
    time.sleep(10)
    began = time.time()
    each(shop, "Hop", "Release@own:dock")
    if {line.split()[1] for line in shop.lines("held")[-len(KEYS) :]} != {"1"}:
        give_up("the orders did not recover their event")
    reports, gaps = run.settle()

told = reported(reports, "paid") & set(KEYS)
blamed = [gap for gap in gaps if "not monitored" in gap["reason"]]
print(f"{len(told)} of {len(KEYS)} unpaid orders are reported; {len(blamed)} gaps blame a writer")
sys.exit(1 if blamed or len(told) < len(KEYS) else 0)
