#!/usr/bin/env python3
"""
Promises: every reported chain is real (docs/promises.md), and of the spool, "after a power loss, what
is missing is a gap" (SpoolFile.java).

A machine cannot reach the monitors, so its agent appends to its spool, which it never syncs. The
application pays and then ships 1,500 orders, and breaks no rule. Then the power fails. The file keeps
its length, but its last pages of 4 KiB were never written, and read as zeros. /dev/shm is empty.
The next agent ships that spool. No order that never existed may be reported, the orders before the
zeros must be judged, and the node must end.

CONTROL=1 cuts the file off at the same place instead. The script needs root.
"""

import sys
import time
import uuid
from pathlib import Path

sys.dont_write_bytecode = True
from pods import *
from harness.network import own_loopback, own_namespaces
from harness.processes import execute
from harness.script import CONTROL, say
from harness.setups.programs import libraries

PAGE, AT_ONCE = 4096, 300


def as_stored(order: str) -> bytes:
    """A batch has two digits in each byte, the first in its low half."""
    return bytes(pair >> 4 | (pair & 15) << 4 for pair in uuid.UUID(order).bytes)


def last_page_among_orders(data: bytes) -> int:
    """The start of the last page that begins inside an order's id."""
    places = [data.rfind(as_stored(order)) for order in orders[2 * AT_ONCE :]]
    pages = [(at + 15) // PAGE * PAGE for at in places if at > 0 and -at % PAGE < 16]
    return max(pages) if pages else give_up("no page begins inside an order's id")


libraries()
own_namespaces(["--net", "--mount"])
own_loopback()
execute("mount", "-t", "tmpfs", "shm", "/dev/shm")
with SmallRun(RULES, "Desk.java") as run:
    spool = run.work / "spool"
    first = start_desk(run, "desk", f",spool={spool}")
    run.cut_agents_off(True)
    time.sleep(2)
    orders = [str(uuid.uuid4()) for _ in range(5 * AT_ONCE)]
    for end in range(AT_ONCE, len(orders) + 1, AT_ONCE):
        for command, answer in ("pay", "paid"), ("ship", "shipped"):
            first.tell("\n".join(f"{command} {order}" for order in orders[end - AT_ONCE : end]))
            first.wait_for(answer, end)
            time.sleep(0.2)
    time.sleep(2)
    kill(first)
    run.cut_agents_off(False)

    for ring in Path("/dev/shm").glob("*.ring"):
        ring.unlink()
    (file,) = spool.glob("*.spool")
    data = file.read_bytes()
    written = last_page_among_orders(data)
    file.write_bytes(data[:written] + (b"" if CONTROL else bytes(len(data) - written)))
    say(f"{written} of the spool's {len(data)} bytes reached the disk")

    start_desk(run, "desk", f",spool={spool}")
    gone = wait_for(lambda: states(run)[first.node] == "gone", 30, 1)
    reports, _ = run.settle()
    held = run.read("status")[0]["rules"][0]["counts"]["held"]

false = [it for it in reports if it["bindings"]["k"] not in orders]
for report in false[:2]:
    print(report["summary"], "| assumes", report.get("assumptions"))
print(
    f"{len(false)} reports of orders that never existed; {held} held; the node is {'gone' if gone else 'silent'}"
)
sys.exit(1 if false or held < AT_ONCE or not gone else 0)
