#!/usr/bin/env python3
"""
2,000 entries lie up to 30 s in the mailbox of an actor that its supervisor restarts now and then
(after each EVERY entries). Each of its 40 late bookings must be reported in 10 s, with no gap.
CONTROL=1 never restarts it.
"""

import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import javac
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.setups.upkeep import App, Rig

EVERY = 1_000_000 if CONTROL else int(os.environ.get("EVERY", 50))
RULE = """rule booked-promptly {
  when Clerk sends Post(id: i)
  must be followed by Ledger("ledger") sends Booked(id: i) within 5 steps
}
"""

with Rig() as rig:
    rig.jvm = "-Xmx600m"
    rig.class_path = javac(
        rig.libraries, rig.work / "own", Path(__file__).with_name("Backlog.java")
    )
    rig.start()
    rig.require_ready()
    if rig.apply(RULE).returncode:
        give_up("the rule was refused")
    app = App("books", [*rig.java("books", ""), "Backlog", EVERY], rig.work / "books.out")
    rig.programs.append(app)
    if not wait_for(lambda: len(app.flows()) == 40, 120):
        give_up("the ledger did not get through its mail")
    time.sleep(11)
    stored = {it["bindings"]["i"]: instant(it["acknowledgedAt"]) for it in rig.listed("reports")}
    late = sum(stored.get(key, 1e99) - at > 10 for key, _, at in app.flows())
    gaps = rig.listed("gaps")
    (rule,) = rig.status()["rules"]
    say({gap["reason"] for gap in gaps})
print(
    f"{late} of 40 violations had no report in 10 s; {rule['counts']['unchecked']} of 2,000 triggers",
    f"are unchecked, under {len(gaps)} gaps; {rule['cost']['questions']} questions",
)
sys.exit(1 if late or gaps else 0)
