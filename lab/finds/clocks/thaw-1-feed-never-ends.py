#!/usr/bin/env python3
"""After 17 outages in a cluster's life, `causeline gaps` never ends.

Promises: gaps can be listed, and a reader of the feed that names no lineage gets all of its items.

A monitor has one outage, stores over a page of gaps, and then has 16 more. Each is a pause of 11 s,
which is cheaper than a restart. The command must then list all gaps, and a reader that follows
`next`, as the page does, must reach the end. CONTROL=1 has two outages in all.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.processes import execute
from harness.script import CONTROL, give_up, say
from machines import Machines

RULE = """
rule paid-%d {
  history from any receives Book(k: k)
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k)
}
"""
PAGE = 500


def outage():
    run.pause(0)
    time.sleep(11)
    run.resume(0)
    run.await_ready()
    say("an outage is over")
    time.sleep(1)


def read_gaps():
    """The ids in up to 50 pages, and whether those reached the feed's end."""
    ids, after = set(), 0
    for _ in range(50):
        code, page = run.call(0, f"gaps?limit={PAGE}&after={after}", timeout=20)
        if code != 200:
            give_up("the feed could not be read")
        ids |= {change["gap"]["id"] for change in page["changes"]}
        after = page["next"]
        if not page["more"]:
            return ids, True
    return ids, False


with Machines("".join(RULE % number for number in range(40)), size=1) as run:
    dock = run.member("dock")
    outage()
    for number in range(100):
        dock.tell(f"order-{number} Release@own:dock")
        time.sleep(0.5)
        if len(read_gaps()[0]) > PAGE:
            break
    else:
        give_up("too few gaps were stored")
    for _ in range(1 if CONTROL else 16):
        outage()
    gaps, ended = read_gaps()
    command = execute("timeout", 40, *run.admin_command("gaps", "--json"), check=False)

print(
    f"A reader got {len(gaps)} gaps and {'reached' if ended else 'never reached'} the end."
    f" The command printed {len(command.stdout.splitlines())}, with status {command.returncode}"
)
sys.exit(0 if ended and command.returncode == 0 else 1)
