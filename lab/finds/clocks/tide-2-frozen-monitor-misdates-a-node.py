#!/usr/bin/env python3
"""tide-2. The failure of one monitor gives no false report.

One monitor is frozen for 0.3 s with its clocks, and then hears no other monitor for a second. It
tells its old time, as exact, to the node that it serves. That node's orders are closed by another
node within milliseconds, which the rule allows.

With the argument "gap" the freeze takes 0.6 s, and that node, whose clock is right, must get no
`clock-wrong` gap. With "shared", that node is frozen along with its monitor.

CONTROL=1 lets its clocks run on. It needs root and a C compiler.
"""

import re
import signal
import sys
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.network import blackhole
from harness.processes import execute
from harness.reports import reported
from harness.script import CONTROL, give_up, say
from harness.setups.fleet import enter_own_network
from machines import Machines

RULES = """
rule prompt {
  when any receives Book(k: k)
  must be followed by any receives Close(k: k) within 150ms
}
"""
SEEKS_GAP = sys.argv[1:] == ["gap"]
SHARED = sys.argv[1:] == ["shared"]
FROZEN = 0.6 if SEEKS_GAP else 0.3
dock_was_behind = {}


def connections(pid):
    """The near and the far port of each connection of a process."""
    lines = [it for it in execute("ss", "-Htnp").stdout.splitlines() if f"pid={pid}," in it]
    return [tuple(map(int, re.findall(r":(\d+)\s", it)[:2])) for it in lines]


def monitor_of(member):
    called = [far for _, far in connections(member.agent_pid())]
    return next(it for it in run.members if run.port(it) in called)


def strike(monitor, number):
    first = run.port(monitor)
    ports = {near for near, _ in connections(run.monitors[monitor].pid)}
    ports = (ports | {first + 1, first + 2}) - {first, first + 3}
    for port in ports:
        blackhole(True, "dport", port)
    run.pause(monitor)
    if SHARED:
        dock.signal(signal.SIGSTOP)
    time.sleep(FROZEN + 0.01)
    run.clocks[monitor].change(*([] if CONTROL else [-FROZEN, -FROZEN]))
    if SHARED:
        dock_clocks.change(*([] if CONTROL else [-FROZEN, -FROZEN]))
        dock.signal(signal.SIGCONT)
    run.resume(monitor)
    for order in range(50):
        key = f"order-{number}-{order}"
        dock_was_behind[key] = -dock_clocks.wall_ahead / 1e9
        dock.tell(f"{key} Book@own:dock Close@{desk}")
        time.sleep(0.02)
    for port in ports:
        blackhole(False, "dport", port)


enter_own_network()
with Machines(RULES) as run:
    desk = f"desk:shop@{run.member_address(1)}"
    dock_clocks = Clocks(run.work, "dock")
    dock, till = run.member("dock", 0, dock_clocks), run.member("till", 1)
    dock.tell(f"first Hop@own:dock Close@{desk}")
    till.wait_for("got Close")
    for number in range(3):
        time.sleep(8)
        if (monitor := monitor_of(dock)) == monitor_of(till):
            continue
        say("freezing monitor", monitor, "while", run.leader(), "leads")
        strike(monitor, number)
    if not dock.lines("got Book"):
        give_up("one monitor serves both nodes")
    reports, gaps = run.settle(5)
    times = {(it.type, it.k): it.at for it in run.receives()}

if SEEKS_GAP:
    needless = [gap for gap in gaps if gap["cause"] == "clock-wrong"]
    print(f"{len(needless)} gaps say that a node's clock was wrong")
    sys.exit(1 if needless else 0)
took = [
    times["Close", key] - times["Book", key] - dock_was_behind[key]
    for key in reported(reports, "prompt")
]
false = [it for it in took if it < 0.1]
print(f"Of 150 orders, {len(false)} were reported although they were closed within 0.1 s")
sys.exit(1 if false else 0)
