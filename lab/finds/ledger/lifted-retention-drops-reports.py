#!/usr/bin/env python3
"""
A node's agent is paused while the node breaks a rule. Another node's reports pass the retention's size, and the
operator lifts the limit. The agent then resumes. CONTROL=1 sets no limit.
"""

import sys

sys.dont_write_bytecode = True
import os
import pathlib
import signal
import subprocess
import time
import urllib.request

from harness.script import CONTROL, PORT, say, wait_for
from harness.setups.upkeep import Rig


def start(rig, name):
    output = rig.work / f"{name}.out"
    agent = f"-javaagent:{rig.home}/causeline-agent.jar=monitors={rig.addresses(separator='+')},name={name}"
    process = subprocess.Popen(
        ["java", "-Xmx128m", "-XX:TieredStopAtLevel=1", agent]
        + ["-cp", f"{rig.work / 'classes'}:{rig.libraries}", "Steps"],
        stdin=subprocess.PIPE,
        stdout=output.open("w"),
        stderr=subprocess.STDOUT,
        text=True,
        bufsize=1,
    )
    wait_for(lambda: "UP" in output.read_text(), 60)
    return process


def children(process):
    tasks = pathlib.Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(pid) for task in tasks for pid in task.read_text().split()]


def release(process, ids):
    for key in ids:
        process.stdin.write(f"release {key}\n")
        time.sleep(0.005)


def reported(rig):
    return {report["bindings"]["s"] for report in rig.listed("reports")}


with Rig() as rig:
    rig.compile("Steps.java")
    rig.start()
    rig.require_ready()
    rig.apply("rule closed {\n  never Dock sends Release(id: s)\n}\n")
    if not CONTROL:
        rig.run("retention", "--reports-size", "1m")
    quiet, loud = start(rig, "quiet"), start(rig, "loud")
    paused = []
    try:
        release(quiet, [0])
        wait_for(lambda: 0 in reported(rig), 30)
        paused = children(quiet)
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        release(quiet, range(1, 21))
        time.sleep(8)
        release(loud, range(1000, 3500))
        time.sleep(12)
        rig.run("retention", "--reports-size", "none")
    finally:
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
    late = wait_for(lambda: [gap for gap in rig.listed("gaps") if gap.get("checkedLate")], 60)
    time.sleep(8)
    missing = set(range(1, 21)) - reported(rig)
    rig.run("gaps")
    say(rig.status()["rules"][0]["counts"])
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{PORT + 3}/metrics").read().decode()
    say([line for line in metrics.splitlines() if line.startswith("causeline_reported")])
    for process in (quiet, loud):
        process.stdin.close()
        process.wait()
if not paused or not late:
    sys.exit(print("the run shows nothing") or 2)
print(f"{len(missing)} of 20 violations that were checked late have no report")
sys.exit(1 if missing else 0)
