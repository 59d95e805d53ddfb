#!/usr/bin/env python3
"""
A cluster of release 0.2.0 with an archive is upgraded. A new JVM then breaks rules that look far back, with new keys.
RELEASE names another release, and OLD_020 and so on a built checkout of it. CONTROL=1 runs the present release from the start.
An argument is a time in seconds for which the cluster runs on before the upgrade.
"""

import sys

sys.dont_write_bytecode = True
import os
import subprocess
import time

from harness.script import CONTROL, say, wait_for
from harness.setups.upkeep import Rig

WINDOWS = {"an-hour": "within 1h", "any-time": ""}
RULE = """rule %s {
  when Dock sends Release(id: s)
  must be preceded by Payment sends Ack(id: s) %s
}
"""


def run_steps(rig, name, steps):
    agent = f"-javaagent:{rig.home}/causeline-agent.jar=monitors={rig.addresses(separator='+')},name={name}"
    process = subprocess.Popen(
        ["java", "-Xmx128m", "-XX:TieredStopAtLevel=1", agent]
        + ["-cp", f"{rig.work / 'classes'}:{rig.libraries}", "Steps"],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        text=True,
        bufsize=1,
    )
    wait_for(lambda: name in [node["name"] for node in rig.status()["nodes"]], 60)
    time.sleep(5)
    for step in steps:
        process.stdin.write(step + "\n")
        time.sleep(0.2)
    process.stdin.close()
    process.wait()
    time.sleep(12)


with Rig() as rig:
    rig.compile("Steps.java")
    present = rig.program, rig.home
    if not CONTROL:
        rig.use_release(os.environ.get("RELEASE", "0.2.0"))
    rig.start()
    rig.require_ready()
    rig.apply("".join(RULE % each for each in WINDOWS.items()))
    run_steps(rig, "before", ["pay 1", "release 1", "release 2"])
    before = len(rig.listed("reports"))
    time.sleep(int(sys.argv[1]) if sys.argv[1:] else 0)
    rig.stop()
    rig.program, rig.home = present
    rig.start()
    rig.require_ready()
    say("the present release runs")
    time.sleep(10)
    run_steps(rig, "after", [f"release {key}" for key in range(10, 20)])
    rig.run("status")
    rig.run("gaps")
    after = len(rig.listed("reports")) - before
if before != len(WINDOWS):
    sys.exit(print(f"{before} reports before the upgrade, so the run shows nothing") or 2)
print(f"{after} of {10 * len(WINDOWS)} violations after the upgrade are reported")
sys.exit(0 if after == 10 * len(WINDOWS) else 1)
