#!/usr/bin/env python3
"""`rules try` takes an actor for never started while its set-up hangs, and a message with no shown
field for never received while its handler does.

Only a `show` of a field that no message has is installed. No tried rule is broken.
CONTROL=1 also installs the tried rules.
"""

import sys
import time

sys.dont_write_bytecode = True
from port import PortRun, in_words
from harness.script import CONTROL

RULES = """
rule jobs-arrive {
  when Boss receives Order
  must cause Worker receives Job within 3s
}
rule clerks-start {
  when Boss receives Hire
  must cause Clerk starts within 3s
}
rule porters-start {
  when Boss receives Hire
  must cause Porter starts within 3s
}
"""

with PortRun("show other\n" + (RULES if CONTROL else ""), "Office") as run:
    app = run.begin("office")
    app.wait_for("ready")
    time.sleep(5)
    for number in range(3):
        app.tell(f"order good-{number}\nstuck stuck-{number}\nhire")
    app.wait_for("got", 6)
    app.wait_for("hired", 6)
    time.sleep(20)
    tried = run.trial(RULES)

print("Six jobs were received, and three clerks and three porters began their set-ups.")
print(*map(in_words, tried.values()), sep="\n")
sys.exit(1 if any(it.get("violated") or not it.get("triggers") for it in tried.values()) else 0)
