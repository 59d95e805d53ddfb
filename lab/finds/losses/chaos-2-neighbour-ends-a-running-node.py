#!/usr/bin/env python3
"""After an agent's process dies, a neighbour ends its node too early, and violations are missed.

Promises: every violation has a report or a gap (the brief). If the agent's process dies it is started
again, and "the time between is a gap" (docs/agent.md).

Two services' containers share one `spool` folder on a disk. Each has its own /dev/shm, as in Docker.
The agent's process of `till` is killed five times, while its JVM runs on and breaks a `never` rule
20 times a second. CONTROL=1 gives each container a folder of its own. It needs root, for the mounts.
"""

import signal
import sys
import time

from five_monitors import Run, agents_of

from harness.processes import send_signal
from harness.script import CONTROL, give_up, wait_for
from harness.setups.fleet import missed

RULES = "rule no-close { never any receives Close(k: k) }\n"
CONTAINER = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "-"]
KILLS = 5

with Run(RULES) as run:
    dock, till = (
        run.member(name, n, f",spool={run.work}/spool-{n * CONTROL}", inside=CONTAINER, seed=n)
        for n, name in enumerate(("dock", "till"))
    )
    dock.wait_for("up")
    till.wait_for("up")
    run.settle(3)
    flowing = True
    run.every(0.05, lambda number: flowing and till.tell(f"order-{number} Close@own:till"))
    for earlier in range(KILLS):
        time.sleep(3)
        for pid in agents_of(till):
            send_signal(pid, signal.SIGKILL)
        if not wait_for(lambda: len(run.ask("status")["nodes"]) == 3 + earlier, 60):
            give_up("the agent's process did not join again")
    time.sleep(4)
    flowing = False
    run.settle(12)
    reports, gaps, nodes = run.reports(), run.gaps(), run.ask("status")["nodes"]
    keys = {got.k for got in run.receives()}
    silent = missed(run, reports, gaps, "no-close", "Close", keys)

for node in nodes:
    print("node", node["id"], node["name"], node["state"], node["since"])
for gap in gaps:
    print("gap", gap["from"], gap["to"], gap.get("nodes"), gap["reason"])
if len(reports) < 50:
    give_up(f"only {len(reports)} violations were reported")
print(
    f"Of {len(keys)} violations around {KILLS} deaths of the agent's process, {len(reports)} are"
    f" reported, and {len(silent)} have neither a report nor a gap"
)
sys.exit(1 if silent else 0)
