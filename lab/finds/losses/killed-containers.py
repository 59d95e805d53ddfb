#!/usr/bin/env python3
"""
PID namespaces with a busy Pekko application are killed at random moments. Every send in the
application's own log must be judged, the last ones too, and no rule on sends may be left unchecked.

successor  Each one's successor ships its ring.
host       `causeline spool` does, and each container has had no successor by then.

KILLS sets their number, and SEED their moments. The script needs root.
"""

import os
import random
import signal
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
from harness.processes import launch
from harness.program import Program
from harness.reports import reported
from harness.script import wait_for
from harness.setups.programs import ProgramRun
from harness.setups.upkeep import CONTAINER

RULES = """
rule paid-first {
  when Clerk sends Shipped(k: k)
  must be preceded by Clerk receives Pay(k: k) within 10m
}
rule shipped-once {
  when Clerk sends Shipped(k: k)
  must not be preceded by Clerk sends Shipped(k: k) within 10m
}
rule delivered {
  when Clerk sends Shipped(k: k)
  must cause Courier receives Shipped(k: k) within 5s
}
"""
(WHO,) = sys.argv[1:]
KILLS = int(os.environ.get("KILLS", "8"))
COURIERS = 8
dice = random.Random(os.environ.get("SEED", "1"))


def start(run: ProgramRun, spool: str, name: str, main: str, *arguments: object) -> Program:
    java = ["java", run.agent_flag(name) + f",spool={spool}", "-Xmx300m", "-cp", run.class_path]
    program = Program(name, [*CONTAINER, *java, main, *arguments], run.work / f"{name}.out")
    run.programs.append(program)
    program.wait_for("ready")
    return program


def kill(container: Program) -> None:
    """Kills both processes at once, or the first, with which the kernel ends the other."""
    if dice.random() < 0.5:
        container.signal(signal.SIGKILL)
    container.process.kill()
    container.process.wait()


logged: dict[str, set[str]] = defaultdict(set)
with (
    tempfile.TemporaryDirectory(prefix="spool-", dir="/dev/shm") as spool,
    ProgramRun(RULES, "Depot.java", "Desk.java") as run,
):
    log = run.work / "orders.log"
    if WHO == "host":
        command = ["./causeline", "spool", spool, "--dir", str(run.dir)]
        run.processes.append(launch(command, run.work / "spool.out"))
    for number in range(KILLS):
        depot = start(run, spool, f"depot-{number}", "Depot", f"run{number}", log)
        time.sleep(dice.uniform(0.5, 3))
        kill(depot)
        if WHO == "host":
            wait_for(lambda: not any(Path(spool).iterdir()), 20)
    if WHO == "successor":
        start(run, spool, "last", "Desk")
    reports, _ = run.settle(25)
    (status,) = run.read("status")
    for line in log.read_text().splitlines():
        word, key = line.split()
        logged[word].add(key)

counts = {rule["name"]: rule["counts"] for rule in status["rules"]}
judged = counts["paid-first"]["triggers"]
unpaid, undelivered = reported(reports, "paid-first"), reported(reports, "delivered")
print(f"{len(logged['sent'])} sent, {len(logged['sending'])} begun, {judged} judged")
print(f"{len(unpaid)} reported as unpaid, and {len(undelivered)} as never delivered")
faults = {
    "sends that were never judged": len(logged["sent"]) - judged,
    "sends that were made up": judged - len(logged["sending"]),
    "unpaid orders with no report": len({k for k in logged["sent"] if "unpaid" in k} - unpaid),
    "false reports": len(unpaid - {k for k in logged["sending"] if "unpaid" in k})
    + len(undelivered & logged["got"]),
    # Each courier can be killed between its step's record and its line in the log.
    "lost orders with no report": len(logged["sent"] - logged["got"] - undelivered)
    - COURIERS * KILLS,
    "unchecked triggers": sum(it["unchecked"] for it in counts.values()),
}
for what, number in faults.items():
    print(f"{max(0, number)} {what}")
sys.exit(int(max(faults.values()) > 0))
