#!/usr/bin/env python3
"""Open matches have filled a monitor's room for state, and some were forgotten. An agent's process is paused for 9 s, while its JVM breaks another rule.

The copies for late checking then fill the rest, and no late pass has room to start. Some partitions could be checked, but none is.
CONTROL=1 gives the monitor ample room.
"""

import pathlib
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal
from harness.reports import reported
from harness.script import CONTROL
from harness.setups.fleet import FleetRun

RULES = """
rule closed {
  when any receives Noise(left: n)
  must be followed by any receives Close(k: n) within 1h
}
rule no-release {
  never any receives Release(k: k)
}
"""
KEYS = [f"order-{number}" for number in range(40)]

with FleetRun(RULES, "--monitors", 1) as run:
    # `up` has no such option, so its monitor is started again with it.
    (file,) = (run.work / "cluster").glob("*/pid")
    words = pathlib.Path(f"/proc/{int(file.read_text())}/cmdline").read_text().split("\0")[:-1]
    send_signal(int(file.read_text()), signal.SIGKILL)
    time.sleep(1)
    with open(run.work / "monitor.log", "w") as log:
        size = "1g" if CONTROL else "16m"
        monitor = subprocess.Popen([*words, "--state-size", size], stdout=log, stderr=log)
    file.write_text(str(monitor.pid))
    time.sleep(8)
    shop = run.start("shop", 0, options=["-Dbare=true"])
    shop.wait_for("up")
    time.sleep(3)
    for done in range(54):
        shop.tell("noise 20000")
        shop.wait_for("quiet", done + 1)
        time.sleep(0.6)
    time.sleep(5)
    (status,) = run.read("status")
    figures = status["monitors"][0]["figures"]
    print(f"{figures['stateBytes'] >> 20} MB of state, {status['gaps']} gaps so far")
    agent = shop.agent_pid()
    send_signal(agent, signal.SIGSTOP)
    time.sleep(1)
    shop.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    time.sleep(8)
    send_signal(agent, signal.SIGCONT)
    reports, gaps = run.settle(35)

found = reported(reports, "no-release")
print(f"Of {len(KEYS)} violations whose records came late, {len(found)} are reported")
sys.exit(0 if found else 1)
