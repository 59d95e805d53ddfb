#!/usr/bin/env python3
"""tide-4. An exit is clean only if nothing that its actors did is missing.

20 classic actors persist a payment. The journal has stored each, and its answers are on their way,
when the JVM gets SIGTERM. The next JVM recovers the payments, and only so releases their keys.

CONTROL=1 lets the answers arrive before the exit.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import javac
from harness.program import Program
from harness.reports import reported
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups import programs
from harness.setups.faults import FaultyCluster

RULES = """
rule paid-release {
  when Account sends Release(k: k)
  must be preceded by Account persists Paid(k: k) within 50s
}
"""
KEYS = [f"order-{number}" for number in range(20)]


def start(name):
    command = ["java", f"{flag},name={name}", "-Xmx250m", "-XX:TieredStopAtLevel=1"]
    command += [f"-Djournal={run.work}", "-cp", class_path, "Accounts"]
    run.programs.append(Program(name, command, run.work / f"{name}.log"))
    run.programs[-1].wait_for("up")
    return run.programs[-1]


def verdicts():
    counts = run.status()["rules"][0]["counts"]
    return counts["held"] + counts["violated"] + counts["unchecked"] == len(KEYS) and counts


with FaultyCluster(heap="256m -XX:TieredStopAtLevel=1") as run:
    run.members = [0]
    run.start()
    source = Path(__file__).with_name("Accounts.java")
    class_path = javac(programs.libraries(), run.work / "classes", "-nowarn", source)
    run.await_ready()
    if run.call(0, "rules", {"name": "case.rules", "text": RULES}, 20)[0] != 200:
        give_up("the rules were not installed")
    flag = run.run("agent-flag").stdout.strip()
    first = start("first")
    first.tell("\n".join(f"pay {key}" for key in KEYS))
    first.wait_for("stored", len(KEYS))
    time.sleep(3 * CONTROL)
    first.process.terminate()
    first.process.wait()
    second = start("second")
    second.tell("\n".join(f"release {key}" for key in KEYS))
    second.wait_for("released", len(KEYS))
    say(wait_for(verdicts, 30) or give_up("the triggers were not judged"))
    reports, gaps = ([it[kind] for it in run.feed(0) if kind in it] for kind in ("report", "gap"))
    say("assumptions:", {tuple(it.get("assumptions", ())) for it in reports})
    say("gaps:", {it["reason"] for it in gaps})

false = reported(reports, "paid-release")
print(f"Of {len(KEYS)} keys whose payment was stored and recovered: {len(false)} reports")
sys.exit(1 if false else 0)
