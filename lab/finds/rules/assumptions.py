#!/usr/bin/env python3
"""K6. Each of the three assumptions is made untrue, for keys of its own.

CONTROL=1 makes each of them true. With the argument `incarnation`, only that assumption decides the exit code.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL
from harness.setups.fleet import FleetRun, missed

RULES = """
# The ring keeps some room for the messages that rules name, so the noise must be one of them.
rule noise {
  never any receives Noise(left: n) where n < 0
}
rule history {
  history from any receives Book(k: k)
  when Clerk("history") receives Release(k: k)
  must be preceded by any receives Pay(k: k)
}
rule not-history {
  history from any receives Book(k: k)
  when Clerk("history") receives Release(k: k)
  must not be preceded by any receives Pay(k: k)
}
rule outside {
  when Clerk("outside") receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 5s
}
rule incarnation {
  when Clerk("desk") receives Release(k: k)
  must be preceded by Order(k) receives Pay(k: k) within 5s
}
"""


def keys(name):
    return [f"{name}-{number}" for number in range(20)]


def each(name, route):
    return [f"{key} {route.replace('KEY', key)}" for key in keys(name)]


with FleetRun(RULES) as run:
    # These two are the halves of a split brain. Each has all the shards.
    left = run.start("left", 0, seeds=[0])
    right = run.start("right", 1, seeds=[1])
    left.wait_for("up")
    right.wait_for("up")
    time.sleep(5)

    # A payment leads to its release by way of this script, which reads one and then asks for the other.
    left.tell(
        "\n".join(
            each("outside", "Pay@own:till Release@own:outside" if CONTROL else "Pay@own:till")
        )
    )
    left.wait_for("got Pay", 20)
    if not CONTROL:
        left.tell("\n".join(each("outside", "Release@own:outside")))
    time.sleep(3)

    # A payment comes before its key's history starts, and its record is lost.
    if CONTROL:
        left.tell("\n".join(each("history", "Book@own:history")))
        time.sleep(2)
    left.lose(each("history", "Pay@own:history"))
    time.sleep(3)
    left.tell(
        "\n".join(
            each(
                "history",
                "Release@own:history" if CONTROL else "Book@own:history Release@own:history",
            )
        )
    )

    # An order lives on the left. Its twin on the right is paid, just before the right half's machine dies.
    right.tell(f"warm-up Hop@desk:shop@{run.address(0)}")
    if not CONTROL:
        left.tell("\n".join(each("incarnation", "Hop@Order:KEY")))
    time.sleep(10)
    send_signal(right.agent_pid(), signal.SIGSTOP)
    time.sleep(0.5)
    right.tell("\n".join(each("incarnation", f"Pay@Order:KEY Release@desk:shop@{run.address(0)}")))
    left.wait_for("got Release", 60)
    send_signal(-right.process.pid, signal.SIGKILL)
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-history", "Release", keys("history"))

false = [report for report in reports if report["rule"] != "not-history"]
figures = []
for rule in ("history", "outside", "incarnation"):
    own = [report for report in false if report["rule"] == rule]
    figures.append(
        f"{len(own)} false reports that assume {sorted({it for report in own for it in report['assumptions']})}"
    )
print(f"Of 20 paid orders each: {', '.join(figures)}, and {len(silent)} silent misses")
if sys.argv[1:] == ["incarnation"]:
    sys.exit(1 if any(report["rule"] == "incarnation" for report in false) else 0)
sys.exit(1 if false or silent else 0)
