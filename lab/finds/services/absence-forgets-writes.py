#!/usr/bin/env python3
"""A busy journal. One of five monitors is away for 15 s, and is not restarted. Once the cluster is steady, a JVM with
no agent persists payments, and the monitored JVM recovers them at once and releases. All flows are correct.

The argument says why it is away: `pause`, or `disk`, which refuses its writes. CONTROL=1 leaves it alone.
"""

import resource
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import stores
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

(HOW,) = sys.argv[1:]
RULES = "".join(
    f"""
rule {name} {{
  when any receives Release(k: k)
  {must} be preceded by any receives Pay(k: k) within 20s
}}
"""
    for name, must in (("paid", "must"), ("not-paid", "must not"))
)
KEYS = [f"order-{number}" for number in range(40)]


def each(program, message, rest):
    program.tell("\n".join(f"{key} {message}@stored:{key} {rest}" for key in KEYS))
    program.wait_for(f"got {message}", len(KEYS))
    time.sleep(2)


def strike(pid, on):
    if HOW == "pause":
        send_signal(pid, signal.SIGSTOP if on else signal.SIGCONT)
    else:
        most = resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0 if on else most, most))


class RoomyRun(FleetRun):
    """Its monitors have room to remember every write."""

    def causeline(self, *arguments):
        return super().causeline(*("1500m" if it == "384m" else it for it in arguments))


with RoomyRun(RULES) as run:
    shop = stores.start(run, "shop", 0)
    shop.tell("cache other")
    time.sleep(4)
    for number in range(160):
        shop.tell("other Close@own:cache-other")
        shop.wait_for("got Close", number + 1)
        time.sleep(0.25)
    pid = int(max(run.work.glob("cluster/*/pid")).read_text().split()[0])
    try:
        strike(pid, not CONTROL)
        time.sleep(15)
    finally:
        strike(pid, False)
    till = run.start("till", 1, seeds=[1], system="till", agent=None)
    time.sleep(35)
    till.wait_for("up")
    (status,) = run.read("status")
    shares = [monitor["figures"].get("partitionsOwned") for monitor in status["monitors"]]
    skips = sum(monitor["figures"].get("skipsTotal", 0) for monitor in status["monitors"])
    if shares != [12] * 5 or skips or status.get("warning"):
        give_up(f"the cluster is not steady: {shares}, {skips} skips, {status.get('warning')}")
    each(till, "Pay", "stop")
    each(shop, "Hop", "Release@own:dock")
    if {line.split()[1] for line in shop.lines("held")} != {"1"}:
        give_up("the two JVMs do not share their journal")
    reports, gaps = run.settle()
    silent = missed(run, reports, gaps, "not-paid", "Release", KEYS)

false = reported(reports, "paid")
print(f"Of {len(KEYS)} paid orders: {len(false)} false reports, {len(silent)} silent misses")
sys.exit(1 if false or silent else 0)
