#!/usr/bin/env python3
"""After the monitors' machines are put back from snapshots, a reader of the feed skips new reports.

A reader that resumes with its position and lineage gets every later item (http-api.md, The feed).

All five data folders are copied. 200 violations follow, which a reader reads. The folders are put back, and 400 new
violations follow. The reader then resumes, as the manual says. It must get all 400, by a new lineage or by later
positions. The cluster may also wait for `monitors recover`. CONTROL=1 restarts the monitors on their present folders.
"""

import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say
from harness.setups.till import TillRun, until

RULE = "rule embargo { never Till sends Ship(order: o) }\n"


def read_feed(place):
    """Returns the orders of the reports after a place in the feed, and the next place."""
    orders = set()
    while True:
        page = run.get(f"changes?limit=500&{place}")
        orders |= {it["report"]["bindings"]["o"] for it in page["changes"] if "report" in it}
        place = f"after={page['next']}&lineage={page['lineage']}"
        if not page["more"]:
            return orders, place


def ship(name, count):
    """Runs a shop until its violations are stored, and returns their orders."""
    orders = {f"{name}-{number}" for number in range(count)}
    shop = run.shop(name)
    until("the shop's joining", 60, lambda: name in str(run.get("status")["nodes"]))
    shop.tell(f"sleep 3000\nbads {name} {count}")
    until(f"{count} reports", 90, lambda: orders <= read_feed("after=0")[0])
    shop.stdin.close()
    shop.wait()
    return orders


with TillRun() as run:
    run.up(RULE)
    run.causeline("down")
    folders = sorted(run.dir.glob("monitor-?"))
    for folder in folders:
        shutil.copytree(folder, run.work / folder.name)
    run.causeline("up")
    ship("old", 200)
    old, place = read_feed("after=0")
    run.causeline("down")
    for folder in [] if CONTROL else folders:
        shutil.rmtree(folder)
        shutil.copytree(run.work / folder.name, folder)
    up = run.start(["./causeline", "up", "--dir", run.dir], stdout=subprocess.DEVNULL)
    if not until("", 50, lambda: up.poll() == 0, must=False):
        say(run.cli("monitors", "recover", check=False).text)
    if up.wait():
        give_up("the monitors did not come back")
    new = ship("new", 400)
    read, later = read_feed(place)
    say("the reader went from", place, "to", later)
    vanished = len(old - read_feed("after=0")[0])
print(
    f"The reader skipped {len(new - read)} of 400 new reports; {vanished} of 200 old ones had vanished"
)
sys.exit(1 if new - read else 0)
