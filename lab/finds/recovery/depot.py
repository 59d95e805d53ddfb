"""One monitor, and busy containers that are killed. Each has a successor with the same folders."""

import signal
import sys
import time
from typing import NoReturn

from harness.java import javac
from harness.network import own_namespaces
from harness.processes import launch, sh
from harness.program import Program
from harness.reports import reported
from harness.script import FINDS, give_up, instant, say, wait_for
from harness.setups.upkeep import CONTAINER, Rig

RULES = """rule paid-first {
  when Clerk sends Shipped(k: k)
  must be preceded by Clerk receives Pay(k: k) within 10m
}
"""
KILLS = 3


def start(rig: Rig, name: str, *main: object) -> Program:
    words = rig.java(name, f",spool={rig.work / 'spool'}")
    java = ["-Xmx300m" if it == "-Xmx128m" else it for it in words]
    program = Program(name, [*CONTAINER, *java, *main], rig.work / f"{name}.out")
    rig.programs.append(program)
    program.wait_for("ready")
    return program


def kill_and_count(shared_memory: str, host_watches: bool) -> NoReturn:
    own_namespaces(["--mount"])
    sh(f"mount -t tmpfs -o size={shared_memory} tmpfs /dev/shm")
    with Rig() as rig:
        rig.members = [0]
        sources = [FINDS / "harness/apps/programs" / it for it in ("Depot.java", "Desk.java")]
        rig.class_path = javac(rig.libraries, rig.work / "classes", *sources)
        rig.start()
        rig.require_ready()
        rig.apply(RULES)
        (rig.work / "spool").mkdir()
        if host_watches:
            command = rig.admin_command("spool", rig.work / "spool")
            rig.processes.append(launch(command, rig.work / "spool.out"))
        log = rig.work / "orders.log"
        for number in range(KILLS):
            depot = start(rig, f"depot-{number}", "Depot", f"run{number}", log)
            time.sleep(6.05 + 0.07 * number)
            depot.signal(signal.SIGKILL)
            depot.process.wait()
            time.sleep(2)
        start(rig, "last", "Desk")
        end = time.time() + 15
        if not wait_for(lambda: instant(rig.status()["checkedThrough"]) > end, 60):
            give_up("checkedThrough did not reach the end of the run")
        counts = rig.status()["rules"][0]["counts"]
        told = reported(rig.listed("reports"), "paid-first")
        causes = {(gap["cause"], gap["reason"]) for gap in rig.listed("gaps")}
        sent = {
            line.split()[1] for line in log.read_text().splitlines() if line.startswith("sent ")
        }
    for cause in sorted(causes):
        say("gap:", *cause)
    if any("before it reached" in reason or "ring was full" in reason for _, reason in causes):
        give_up("records were lost for another reason")
    lost = max(0, len(sent) - counts["triggers"])
    untold = len({key for key in sent if "unpaid" in key} - told)
    print(
        f"After {KILLS} kills, {lost} of {len(sent)} sends were never judged, {untold} violations"
        f" have no report, and {counts['unchecked']} triggers are unchecked"
    )
    sys.exit(1 if lost or untold or counts["unchecked"] else 0)
