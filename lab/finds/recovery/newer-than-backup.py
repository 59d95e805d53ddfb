#!/usr/bin/env python3
"""A member joins after the backup, and its agent is paused while the cluster is restored.

No roster lists it then. Correct flows through it must not be reported, and races with it must get a
report or a gap. CONTROL=1 does not pause the agent.
"""

import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, missed

RULES = """
rule no-race {
  when any receives Release(k: k)
  must not be concurrent with any receives Pay(k: k) within 2s
}
rule answered {
  when any receives Book(k: k)
  must cause any receives Close(k: k) within 2s
}
rule followed {
  when any receives Book(k: k)
  must be followed by any receives Close(k: k) within 2s
}
rule preceded {
  when any receives Close(k: k)
  must be preceded by any receives Book(k: k) within 2s
}
"""
RACES = [f"race-{number}" for number in range(20)]

with FleetRun(RULES) as run:
    cluster = run.work / "cluster"
    dock = run.start("dock", 0, options=["-Dbare=true"])
    dock.wait_for("up")
    time.sleep(3)
    run.causeline("down")
    shutil.copytree(cluster / "monitor-0/ledger", run.work / "backup")
    run.causeline("up")
    till = run.start("till", 1, options=["-Dbare=true"])
    till.wait_for("up")
    time.sleep(5)
    if not CONTROL:
        send_signal(till.agent_pid(), signal.SIGSTOP)
    run.causeline("down")
    for folder in cluster.glob("monitor-?/*/"):
        shutil.rmtree(folder)
    shutil.copytree(run.work / "backup", cluster / "monitor-0/ledger")
    up = subprocess.Popen(["./causeline", "up", "--dir", cluster], stdout=subprocess.DEVNULL)
    time.sleep(15)
    run.causeline("monitors", "recover")
    for turn in range(150):
        dock.tell(f"out-{turn} Book@own:dock Close@desk:shop@{run.address(1)}")
        till.tell(f"in-{turn} Book@own:till Close@desk:shop@{run.address(0)}")
        time.sleep(0.2)
    if up.wait(60):
        give_up("the restored cluster did not come up")
    till.tell("\n".join(f"{key} Pay@own:till" for key in RACES))
    dock.tell("\n".join(f"{key} Release@own:dock" for key in RACES))
    till.wait_for("got Close", 150)
    time.sleep(12)
    send_signal(till.agent_pid(), signal.SIGCONT)
    reports, gaps = run.settle(15)
    silent = missed(run, reports, gaps, "no-race", "Release", RACES)

false = {rule: len(reported(reports, rule)) for rule in ("answered", "followed", "preceded")}
print(f"Of {len(RACES)} races: {len(silent)} silent misses; false reports: {false}")
sys.exit(1 if silent or any(false.values()) else 0)
