#!/usr/bin/env python3
"""record-1. Correct flows run on one JVM. Another JVM, which has nothing to do with them, joins the
monitors over a slow link. Rules whose trigger is a sequence then pass over events that they have.

DELAY_MS is the link's delay each way, and CONTROL=1 makes it 0.
"""

import os
import queue
import re
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, PORT, give_up
from harness.setups.fleet import FleetRun, missed

DELAY = 0 if CONTROL else int(os.environ.get("DELAY_MS", "200")) / 1000
RULES = """
rule released {
  when any receives Book(k: k) then any receives Pay(k: k)
  must be followed by any receives Release(k: k) within 5s
}
rule released-plain {
  when any receives Pay(k: k)
  must be followed by any receives Release(k: k) within 5s
}
rule not-closed {
  when any receives Book(k: k) then any receives Pay(k: k)
  must not be followed by any receives Close(k: k) within 5s
}
"""


def carry(source, target):
    """Passes bytes on in order, each after the delay."""
    waiting = queue.Queue()

    def deliver():
        while (item := waiting.get())[1]:
            time.sleep(max(0, item[0] - time.time()))
            try:
                target.sendall(item[1])
            except OSError:
                break
        target.close()

    threading.Thread(target=deliver, daemon=True).start()
    try:
        while data := source.recv(65536):
            waiting.put((time.time() + DELAY, data))
    except OSError:
        pass
    waiting.put((0, b""))


def slow_link(server, port):
    while True:
        near = server.accept()[0]
        far = socket.create_connection(("127.0.0.1", port))
        for ends in ((near, far), (far, near)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=ends, daemon=True).start()


with FleetRun(RULES) as run:
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    time.sleep(3)
    link = socket.create_server(("127.0.0.1", PORT + 39))
    threading.Thread(target=slow_link, args=(link, PORT), daemon=True).start()
    flag = run.causeline("agent-flag", "--name", "far").strip()
    flag = re.sub(r"monitors=[^,]+", f"monitors=127.0.0.1:{PORT + 39}", flag)
    keys, far, until = [], None, float("inf")
    while time.time() < until and len(keys) < 6000:
        key = f"k{len(keys)}"
        keys.append(key)
        # One flow in 10 breaks not-closed. None breaks the other rules.
        close = " Close@own:dock" if len(keys) % 10 == 0 else ""
        wait = 20 + len(keys) * 37 % 280
        shop.tell(f"{key} Book@own:dock Pay@own:dock wait:{wait} Release@own:dock{close}")
        time.sleep(0.005)
        if len(keys) == 400:
            options = [flag, "-Dbare=true"]
            far = run.start("far", 1, seeds=[1], system="far", agent=None, options=options)
        if far and until == float("inf") and len(keys) % 50 == 0 and far.lines("up"):
            until = time.time() + 4
    shop.wait_for("got Release", len(keys))
    reports, gaps = run.settle()
    if not far.lines("up"):
        give_up("the second JVM did not start")
    silent = missed(run, reports, gaps, "not-closed", "Pay", set(keys[9::10]))

false = reported(reports, "released")
for report in [report for report in reports if report["rule"] == "released"][:1]:
    print(report["summary"], report.get("assumptions"))
print(
    f"Of {len(keys)} flows that were all released: {len(false)} false reports with a sequence,",
    f"and {len(reported(reports, 'released-plain'))} without.",
    f"Of {len(keys[9::10])} that were closed: {len(silent)} silent misses",
)
sys.exit(1 if false or silent else 0)
