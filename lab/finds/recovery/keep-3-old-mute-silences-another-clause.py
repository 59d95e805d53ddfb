#!/usr/bin/env python3
"""
Promise (docs/teams.md): "A mark holds only for its own clause, and follows it to another number."

Three rules each want a Weigh (clause 1) and a Pay (clause 2). Under 0.6.0 each gets a report of a
missing Weigh. That group is muted and the clauses are swapped, in three orders around the upgrade.
Then an order ships unpaid. Nobody has muted that bug, so its reports must alert.

CONTROL=1 runs the present release from the start. The script needs root, for a mount namespace.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.java import javac
from harness.script import CONTROL, FINDS, give_up, wait_for
from harness.setups.upkeep import App
from steps import StepsRig

WEIGHED = "  must be preceded by Yard sends Weigh(order: o) within 2s\n"
PAID = "  must be preceded by Yard sends Pay(order: o) within 2s\n"
RULE = "rule %s {\n  when Yard sends Ship(order: o)\n%s}\n"
EARLY, RENEWED, LATE = NAMES = "mute-swap-upgrade", "mute-upgrade-swap-mute", "upgrade-swap-mute"


def rules(*swapped: str) -> str:
    return "".join(RULE % (it, PAID + WEIGHED if it in swapped else WEIGHED + PAID) for it in NAMES)


def start_harbour() -> App:
    harbour = App("harbour", [*rig.java("harbour", ""), "Harbour"], rig.work / "harbour.out")
    rig.programs.append(harbour)
    harbour.wait_for("ready")
    return harbour


def ship(job: str, reports: int) -> None:
    rig.require_checked(time.time() + 5)
    app.tell(f"job {job} ship")
    if not wait_for(lambda: len(rig.listed("reports")) == reports, 60):
        give_up("a violation was not reported")


def mute(rule: str, span: str) -> None:
    if rig.run("groups", "mute", groups[rule], "--for", span).returncode:
        give_up("the mute was refused")


with StepsRig(1) as rig:
    present = rig.program, rig.home
    if not CONTROL:
        rig.use_release("0.6.0")
    rig.begin(rules())
    javac(rig.libraries, rig.work / "classes", FINDS / "clients/Harbour.java")
    app = start_harbour()
    ship("unweighed pay", len(NAMES))
    groups = {it["rule"]: it["id"] for it in rig.get(0, "groups")}
    mute(EARLY, "7d")
    mute(RENEWED, "7d")
    rig.apply(rules(EARLY))
    app.exit()
    rig.stop()
    rig.program, rig.home = present
    rig.start()
    rig.require_ready()
    app = start_harbour()
    rig.apply(rules(*NAMES))
    mute(RENEWED, "30d")
    mute(LATE, "30d")
    ship("unpaid weigh", 2 * len(NAMES))
    muted = [it["rule"] for it in rig.listed("reports") if it.get("triage") == "muted"]
print(f"The unpaid order's report is muted in {len(muted)} of {len(NAMES)} rules:", *muted)
sys.exit(1 if muted else 0)
