#!/usr/bin/env python3
"""tide-3. Whoever finds a remote actor gone comes after its end.

20 workers stop. Their JVM then exits cleanly, and another starts at its address, as in a deploy.
An actor on a third JVM releases each worker's key only once `Identify` has found that worker gone.

CONTROL=1 leaves the workers' JVM running.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, PORT, give_up, say, wait_for
from harness.setups import programs
from harness.java import javac
from harness.program import Program
from harness.setups.faults import FaultyCluster

RULES = """
rule released-after-the-end {
  when Finder sends Release(k: k)
  must be preceded by Worker(k) stops within 50s
}
"""
KEYS = [f"job-{number}" for number in range(20)]


def start(name, port):
    command = ["java", f"{flag},name={name}", "-Xmx250m", "-XX:TieredStopAtLevel=1"]
    command += ["-cp", class_path, "Lookout", port, PORT + 30]
    run.programs.append(Program(name, command, run.work / f"{name}.log"))
    run.programs[-1].wait_for("up")
    return run.programs[-1]


def verdicts():
    counts = run.status()["rules"][0]["counts"]
    return counts["held"] + counts["violated"] + counts["unchecked"] == len(KEYS) and counts


with FaultyCluster(heap="256m -XX:TieredStopAtLevel=1") as run:
    run.members = [0]
    run.start()
    source = Path(__file__).with_name("Lookout.java")
    class_path = javac(programs.libraries(), run.work / "classes", "-nowarn", source)
    run.await_ready()
    if run.call(0, "rules", {"name": "case.rules", "text": RULES}, 20)[0] != 200:
        give_up("the rules were not installed")
    flag = run.run("agent-flag").stdout.strip()
    workers, finder = start("workers", PORT + 30), start("finder", PORT + 31)
    workers.tell("\n".join(f"work {key}" for key in KEYS))
    workers.wait_for("stopped", len(KEYS))
    time.sleep(1)
    if not CONTROL:
        workers.tell("leave")
        workers.process.wait()
        start("successor", PORT + 30)
    finder.tell("\n".join(f"look {key}" for key in KEYS))
    finder.wait_for("released", len(KEYS))
    say(wait_for(verdicts, 30) or give_up("the triggers were not judged"))
    reports = [it["report"] for it in run.feed(0) if "report" in it]
    say("assumptions:", {tuple(it.get("assumptions", ())) for it in reports})

false = reported(reports, "released-after-the-end")
print(f"Of {len(KEYS)} keys that were released after their worker's end: {len(false)} reports")
sys.exit(1 if false else 0)
