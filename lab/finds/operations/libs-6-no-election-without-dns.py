#!/usr/bin/env python3
"""
Promises: with one or two monitors down, the cluster "goes on" (docs/recovery.md), and each violation
is reported or under a gap within 10 s (docs/promises.md).

Five monitors are known by name, as in the manual and the chart, and keep their addresses throughout.
Two followers have been restarted in turn, so no earlier election has left them connections.
The name servers stop answering, well within the 5 minutes for which their answers hold. The cluster
works on. Then the leader is killed. The other four can all reach each other, and an application breaks
a rule twice a second. For the next 45 s, each violation must be reported or under a gap within 10 s.

`follower` as the argument kills a follower instead.
CONTROL=1 leaves the name servers on. The script needs root.
"""

import sys
import threading
import time

sys.dont_write_bytecode = True
from names import NamedCluster
from harness.reports import covers_time, reported
from harness.script import CONTROL, give_up, say, wait_for

WATCHED = 45
shipped: dict[str, float] = {}
told: dict[str, float] = {}
done = threading.Event()


def ship() -> None:
    for number in range(600):
        if done.wait(0.5):
            return
        shipped[str(number)] = time.time()
        desk.tell(f"ship {number}")


def read(monitor: int) -> None:
    """Notes when each violation first shows at this monitor, as a report or under a gap."""
    while not done.wait(0.5):
        code, page = run.http(monitor, "changes?limit=500&chains=false", timeout=2)
        changes = page["changes"] if code == 200 else []
        keys = reported([it["report"] for it in changes if it.get("report")], "paid-first")
        gaps = [it["gap"] for it in changes if it.get("gap") and not it["gap"].get("beforeJoining")]
        for key, moment in list(shipped.items()):
            if key in keys or any(covers_time(gap, moment, 0.05) for gap in gaps):
                told.setdefault(key, time.time())


with NamedCluster() as run:
    leader = run.leader()
    for follower in (leader + 1) % 5, (leader + 2) % 5:
        run.stop([follower])
        run.start([follower])
        if not wait_for(lambda: all(map(run.is_steady, run.members)), 120):
            give_up("the monitors did not become steady after a restart")
    desk = run.desk("desk")
    time.sleep(6)
    victim = (run.leader() + (sys.argv[1:] == ["follower"])) % 5
    others = [it for it in run.members if it != victim]
    threads = [threading.Thread(target=read, args=[it], daemon=True) for it in others]
    for thread in [threading.Thread(target=ship, daemon=True), *threads]:
        thread.start()
    run.first.silent = run.second.silent = not CONTROL
    if not wait_for(lambda: len(told) >= 16, 30):
        give_up("the first violations were not reported")
    run.kill(victim)
    time.sleep(WATCHED)
    problems = {run.status(it).get("problem") for it in others}
    end = time.time()
    delays = [
        min(told.get(key, end), end) - at for key, at in list(shipped.items()) if at < end - 10
    ]
    say("the others' problems:", problems)

    run.first.silent = run.second.silent = False
    wait_for(lambda: max(told.values()) > end, 40)
    say(f"with the name servers on, the next news came after {time.time() - end:.1f} s")
    done.set()
    time.sleep(0.6)

late = sum(delay > 10 for delay in delays)
print(
    f"{late} of {len(delays)} violations had no report and no gap after 10 s; the longest wait was {max(delays):.1f} s"
)
sys.exit(1 if late else 0)
