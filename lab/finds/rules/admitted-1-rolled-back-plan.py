#!/usr/bin/env python3
"""After the monitors' machines are put back from snapshots, an agent keeps rules that no longer exist.

Every violation is reported or lies in a gap (docs/promises.md, 2).

All five data folders are copied, version 2 of the rules is installed, and the folders are put back. Another version 2 is
installed while the agent is still away: it is paused here. The agent then returns, and the new rule is broken 20 times.
Each must be reported. The cluster may also wait for `monitors recover`. CONTROL=1 does not put the folders back.
"""

import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import only_child
from harness.reports import covers_rule, covers_time
from harness.script import CONTROL, give_up, say
from harness.setups.till import PAID, TillRun, until


def install(rule):
    say(run.causeline("rules", "apply", run.file("next.rules", PAID + rule)).splitlines()[0])


with TillRun() as run:
    run.up(PAID)
    shop = run.shop("shop")
    until("the shop's joining", 60, lambda: run.get("status")["nodes"])
    time.sleep(3)
    run.causeline("down")
    folders = sorted(run.dir.glob("monitor-?"))
    for folder in folders:
        shutil.copytree(folder, run.work / folder.name)
    run.causeline("up")
    install("rule no-answer { never Till sends Answer(order: o) }\n")
    shop.tell("sleep 3000\nanswer 1")
    until(
        "a report under version 2",
        60,
        lambda: shop.tell("answer 2") or time.sleep(1) or run.get("status")["reports"],
    )
    agent = only_child(shop.pid)
    run.pause(agent)
    run.causeline("down")
    for folder in [] if CONTROL else folders:
        shutil.rmtree(folder)
        shutil.copytree(run.work / folder.name, folder)
    up = run.start(["./causeline", "up", "--dir", run.dir], stdout=subprocess.DEVNULL)
    if not until("", 50, lambda: up.poll() == 0, must=False):
        say(run.cli("monitors", "recover", check=False).text)
    if up.wait():
        give_up("the monitors did not come back")
    install("rule no-ask { never Till sends Ask(order: o) }\n")
    run.resume(agent)
    time.sleep(15)
    until("the gaps' end", 60, lambda: not run.get("status")["openGaps"], must=False)
    time.sleep(3)
    broken = time.time()
    shop.tell("\n".join(f"ask {number}" for number in range(20)))
    reports, gaps = run.settle(12)

left = 20 - sum(report["rule"] == "no-ask" for report in reports)
flagged = any(covers_rule(gap, "no-ask") and covers_time(gap, broken, 0.5) for gap in gaps)
print(
    f"{left} of 20 violations were not reported, and {0 if flagged else left} of those have no gap"
)
sys.exit(1 if left else 0)
