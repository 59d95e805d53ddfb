#!/usr/bin/env python3
"""Two services have persistent entities and pass no message. A set applies to shipping alone.

One JVM of billing is killed and another frozen, which must leave that set's rules alone. Then a JVM
of shipping is frozen, which must not. CONTROL=1 leaves billing alive.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.reports import reported
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun, Member

RULES = """
rule paid-first{0} {{
  when any receives Release(k: k)
  must be preceded by any receives Pay(k: k) within 20s
}}
rule closed{0} {{
  when any receives Release(k: k)
  must be followed by any receives Close(k: k) within 3s
}}
rule no-race{0} {{
  when any receives Release(k: k)
  must not be concurrent with any receives Pay(k: k) within 3s
}}
"""
SCOPED = ["paid-first", "closed", "no-race"]


def release(member: Member, prefix: str) -> set[str]:
    """Each key is paid, and apart from that released, by entities that start for it."""
    keys = {f"{prefix}-{number}" for number in range(10)}
    before = len(member.lines("got Release"))
    member.tell("\n".join(f"{key} Pay@stored:till-{key}" for key in keys))
    time.sleep(0.5)
    member.tell("\n".join(f"{key} Release@stored:dock-{key}" for key in keys))
    member.wait_for("got Release", before + len(keys))
    return keys


with FleetRun('applies to service "shipping"\n' + RULES.format("")) as run:
    run.causeline(
        "rules", "apply", run.file("all.rules", RULES.format("-anywhere")), "--set", "all"
    )
    members = [
        run.start(f"{name}-{at}", at, [at], name, name, agent=f",service={name}")
        for at, name in enumerate(["billing", "billing", "shipping", "shipping"])
    ]
    killed, frozen, shipping, neighbour = members
    for member in members:
        member.wait_for("up")
        member.tell("first Hop@stored:first")
    time.sleep(25)
    foreign = release(killed, "billed")
    if not CONTROL:
        killed.signal(signal.SIGKILL)
        frozen.signal(signal.SIGSTOP)
    time.sleep(12)
    keys = release(shipping, "beside")
    reports, gaps = run.settle(5)
    touched = [gap for gap in gaps if gap["cause"] != "rule-changed" and gap["cause"] != "behind"]
    own = sum(any(rule in SCOPED for rule in gap["rules"]) for gap in touched)
    missed = sum(len(keys - reported(reports, rule)) for rule in SCOPED)
    false = sum(len(foreign & reported(reports, rule)) for rule in SCOPED)
    if not CONTROL and not any("no-race-anywhere" in gap["rules"] for gap in touched):
        give_up("billing's loss touched no rule at all")

    neighbour.signal(signal.SIGSTOP)
    time.sleep(12)
    keys = release(shipping, "within")
    reports, gaps = run.settle(5)
    certain = len(keys & reported(reports, "closed"))

print(
    f"Beside billing's loss: {own} gaps, {missed} of 30 violations not reported, {false} of "
    f"billing's events matched. Beside shipping's own: {certain} absences taken for certain"
)
sys.exit(1 if own or missed or false or certain else 0)
