#!/usr/bin/env python3
"""One member's machine is cut off from everything. The others remove it, and it runs on for a while before it exits.

With no argument, the split brain resolver downs it, and its shutdown gives requests 10 s to finish.
With the argument "prompt", its shutdown gives them no time.
With the argument "manual", there is no downing provider, which is Pekko's default, and an operator downs it.
CONTROL=1 cuts it off from the other members only. The script needs root, for a network namespace of its own.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.script import CONTROL, give_up, instant
from harness.setups.fleet import FleetRun, enter_own_network, missed

RULES = """
rule paid-first {
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 2s
}
rule one-at-a-time {
  when any receives Book(k: k)
  must not be concurrent with any receives Close(k: k) within 2s
}
"""
USER = 65534
HOW = sys.argv[1] if len(sys.argv) > 1 else "drain"
OPTIONS = ["-Dbare=true", "-Dpekko.coordinated-shutdown.exit-jvm=on"] + {
    "drain": [
        "-Ddrain=10",
        "-Dpekko.coordinated-shutdown.phases.service-requests-done.timeout=15s",
    ],
    "prompt": [],
    "manual": ["-Dpekko.cluster.downing-provider-class="],
}[HOW]

enter_own_network()
with FleetRun(RULES, "--tls") as run:
    first = run.start("first", 0, options=OPTIONS)
    first.wait_for("up")
    second = run.start("second", 1, options=OPTIONS)
    third = run.start("third", 2, options=OPTIONS, user=USER)
    for member in (first, second, third):
        member.wait_for("up", 3)
    time.sleep(6)
    run.cut_members_off([2], [0, 1], True)
    if not CONTROL:
        run.cut_user_off(USER, True)
    cut = time.time()
    downed = False
    for number in range(300):
        if third.lines("ended") or third.process.poll() is not None:
            break
        if HOW == "manual" and not downed and time.time() > cut + 10:
            downed = True
            first.tell(f"down shop@{run.address(2)}")
        # Each of these breaks both rules.
        third.tell(f"order-{number} Release@own:dock\norder-{number} Close@own:dock")
        first.tell(f"order-{number} Book@own:dock")
        time.sleep(0.1)
    first.wait_for("removed")
    time.sleep(2)
    last = max(got.at for got in run.receives() if got.node == "third")
    print(f"The third member's last step was {last - cut:.1f} s after the cut")
    send_signal(third.process.pid, signal.SIGKILL)
    time.sleep(12)
    if not CONTROL:
        run.cut_user_off(USER, False)
    reports, gaps = run.settle()
    for gap in gaps:
        if gap.get("nodes") == ["third"]:
            end = f"{instant(gap['to']) - cut:.1f} s" if gap.get("to") else "no end"
            print(
                f"Its gap runs from {instant(gap['from']) - cut:.1f} s after the cut to {end}: {gap['reason']}"
            )
    keys = {got.k for got in run.receives() if got.type == "Close"}
    if not keys:
        give_up("the third member did nothing")
    own = missed(run, reports, gaps, "paid-first", "Release", keys)
    pairs = missed(run, reports, gaps, "one-at-a-time", "Book", keys)

print(
    f"Of {len(keys)} violations of each rule: {len(own)} silent misses on the cut-off member, {len(pairs)} on the others"
)
sys.exit(1 if own or pairs else 0)
