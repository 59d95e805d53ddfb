#!/usr/bin/env python3
"""A misspelling that is the name of another class gives false reports and misses, with no gap.

The rules mean `Ack`, and say `Stack`, which the JDK has. CONTROL=1 says `Akc`, which nobody has.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.java import javac
from harness.script import CONTROL, give_up, wait_for
from harness.setups.programs import ProgramRun, libraries

NAME = "Akc" if CONTROL else "Stack"
RULES = f"""
rule paid {{ when Dock sends Release(k: k) must be preceded by any sends {NAME}(k: k) within 2s }}
rule no-ack {{ never any sends {NAME} }}
rule released {{ never Dock sends Release }}
"""

with ProgramRun(RULES, "Quay.java") as run:
    javac(libraries(), run.work / "plug-ins", run.file("Plug.java", "public class Plug {}"))
    quay = run.start("quay", "Quay", options=[f"-Dplug-ins={run.work / 'plug-ins'}"])
    quay.wait_for("READY")
    quay.tell("paid good")
    if not wait_for(lambda: run.read("reports"), 30, 1):
        give_up("the release was not checked")
    time.sleep(10)
    reported = [it["rule"] for it in run.read("reports")]
    flagged = [rule for it in run.read("gaps") for rule in it["rules"]]
false, missed = reported.count("paid"), int("no-ack" not in reported + flagged)
print(f"Of one paid release: {false} false reports, {missed} silent misses")
sys.exit(1 if false or missed else 0)
