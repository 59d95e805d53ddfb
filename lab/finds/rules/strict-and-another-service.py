#!/usr/bin/env python3
"""A file applies to shipping, and requires an event that only billing has. `--strict` must refuse it.

CONTROL=1 requires an event that nobody has.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULE = """applies to service "{service}"
rule paid-first {{
  when any receives Release(k: k)
  must be preceded by any receives {event}(k: k) within 20s
}}
"""

with FleetRun("show k") as run:
    for at, (name, event) in enumerate([("billing", "Pay"), ("shipping", "Release")]):
        member = run.start(name, at, [at], name, name, agent=f",service={name}")
        member.wait_for("up")
        member.tell(f"first {event}@stored:first")
        member.wait_for(f"got {event}")
    time.sleep(10)

    def is_accepted(service: str, event: str) -> bool:
        file = run.file("scoped.rules", RULE.format(service=service, event=event))
        return run.cli("rules", "apply", file, "--strict", check=False).returncode == 0

    if not is_accepted('shipping", "billing', "Pay"):
        give_up("a file for both services was refused")
    accepted = is_accepted("shipping", "Paid" if CONTROL else "Pay")

print("the file was", "accepted" if accepted else "refused")
sys.exit(1 if accepted else 0)
