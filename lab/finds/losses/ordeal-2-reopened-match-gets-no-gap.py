#!/usr/bin/env python3
"""An outage's gap leaves out the matches that late checking has opened again, so they count as held.

Promises: for a window that only `until` closes, an outage is a gap "from the rule's oldest open
match" (docs/losses.md), and `held` is said only if it is true whatever the monitors did not see
(docs/semantics.md, section 3).

Orders are paid on `dock`. The agent of `till` is paused for 8 s, and late checking then says that no
trigger is left. Later all monitors are restarted. Meanwhile `job` runs, closes the orders before
their release, which breaks the rule, and ends unheard. So no story may say `held`. CONTROL=1 leaves
the pause out.
"""

import collections
import sys
import time

from five_monitors import Run, freeze_agent, lose_machine, wake_agent

from harness.script import CONTROL, give_up

RULES = """
show k
rule released {
  history from any receives Book(k: k) until any receives Close(k: k)
  when any receives Pay(k: k)
  must be followed by any receives Release(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(40)]

with Run(RULES) as run:
    dock, till = run.member("dock", 0), run.member("till", 1)
    dock.wait_for("up", 2)
    run.await_ready(path="steady")
    run.settle(6)
    dock.tell("\n".join(f"{key} Book@own:dock Pay@own:dock" for key in KEYS))
    run.settle()
    if not CONTROL:
        freeze_agent(till)
        time.sleep(8)
        wake_agent(till)
    run.settle(12)
    run.stop()
    job = run.member("job", 2, seed=2)
    job.wait_for("ready")
    job.tell("\n".join(f"{key} Close@own:job" for key in KEYS))
    job.wait_for("got Close", len(KEYS))
    lose_machine(job)
    run.start()
    run.await_ready()
    run.settle(12)
    dock.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    run.settle(5)
    said = collections.Counter(it for key in KEYS for it in run.verdicts(key, "released"))
    gaps = run.gaps()

for gap in gaps:
    late = gap.get("checkedLate", {})
    extent = gap.get("nodes") or f"{len(gap.get('keys') or ()) or 'all'} keys"
    print(gap["from"], gap["to"], gap["cause"], extent, f"{sum(late.values())} left" * bool(late))
if sum(said.values()) < len(KEYS):
    give_up(f"the stories have only these verdicts: {dict(said)}")
print(f"The stories of {len(KEYS)} violations that no monitor could see say {dict(said)}")
sys.exit(1 if said["held"] else 0)
