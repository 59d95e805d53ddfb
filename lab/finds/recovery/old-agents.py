#!/usr/bin/env python3
"""
A JVM runs under the agent of each release named (all earlier ones unless given), beside present monitors.
From 0.8.0 on, each violation must be reported. An older one must say that it was refused, and lie under a gap.
Its application runs on in both cases.
OLD_010, OLD_020 and so on may name built checkouts.
"""

import sys

sys.dont_write_bytecode = True
import time

from harness.builds import RELEASES, build_release
from harness.setups.upkeep import PAID, Rig

TOO_OLD = list(RELEASES)[: list(RELEASES).index("0.8.0")]


def check(rig: Rig, name: str, first: int) -> list[str]:
    rig.home = build_release(name, rig.work)
    app = rig.app(f"shop-{name}", first)
    time.sleep(12)
    flows = len(app.flows())
    time.sleep(3)
    app.exit()
    time.sleep(10)
    result = rig.check(app)
    print(*app.warnings(), sep="\n")
    refusals = [line for line in app.warnings() if f"the agent is of release {name}" in line]
    demands = {
        "the application did not run on": len(app.flows()) > flows and app.process.returncode == 0,
        "a report is false": not result["false"],
        "a violation has neither a report nor a gap": not result["silent"],
    }
    if name in TOO_OLD:
        demands["nothing was judged"] = result["under a gap"] > 0
        demands["it was not refused"] = bool(refusals) and not result["reported"]
    else:
        demands["it was refused"] = not refusals
        demands["not all was reported"] = result["reported"] > 0 and not result["under a gap"]
    return [fault for fault, met in demands.items() if not met]


with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    names = sys.argv[1:] or list(RELEASES)
    faults = {name: check(rig, name, 10_000 * (at + 1)) for at, name in enumerate(names)}
    rig.run("gaps")
for name, own in faults.items():
    print(f"{name}:", "; ".join(own) or ("refused under a gap" if name in TOO_OLD else "checked"))
sys.exit(1 if any(faults.values()) else 0)
