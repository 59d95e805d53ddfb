#!/usr/bin/env python3
"""
Promise (docs/language.md): a name that no JVM has is an `unknown-class` gap, which is withdrawn when
the class comes.

The monitor once ran with `--webhook URL`, and is restarted with another URL. A rule then names a
class of a service that starts later. Its gap must be withdrawn.

CONTROL=1 keeps the first URL.
"""

import sys

sys.dont_write_bytecode = True
from harness.feeds import Receiver
from harness.java import javac
from harness.script import CONTROL, FINDS, PORT, give_up, say, wait_for
from harness.setups.upkeep import PAID, App, Rig

SHIPS = """rule ships {
  when Till sends Ship(order: o)
  must be preceded by Till sends Pay(order: o) within 2s
}
"""


def unknown() -> list:
    return [it for it in rig.listed("gaps") if it.get("cause") == "unknown-class"]


with Rig() as rig:
    rig.members = [0]
    receiver = Receiver(PORT + 60)
    rig.start(options=["--webhook", receiver.url])
    rig.require_ready()
    rig.apply(PAID)
    rig.app("shop", 0)
    if not wait_for(lambda: receiver.ids, 40):
        give_up("the webhook got nothing")
    rig.stop()
    rig.start(options=["--webhook", receiver.url + ("" if CONTROL else "-new")])
    rig.require_ready()
    rig.apply(PAID + SHIPS)
    if not wait_for(unknown, 60, 2):
        give_up("no gap opened")
    source = FINDS / "harness/apps/till/Shop.java"
    classes = javac(rig.libraries, rig.work / "till", "-proc:none", source)
    till = App("till", [*rig.java("till", "")[:-1], classes, "Shop"], rig.work / "till.out")
    rig.programs.append(till)
    till.wait_for("ready")
    till.tell("good 1")
    if not wait_for(lambda: all(it["to"] for it in unknown()), 60, 2):
        give_up("the gap did not close")
    withdrawn = wait_for(lambda: not unknown(), 45, 3)
    for gap in unknown():
        say(gap["from"], gap["to"], gap["reason"])
    receiver.close()
print("the gap is", "withdrawn" if withdrawn else "still there")
sys.exit(0 if withdrawn else 1)
