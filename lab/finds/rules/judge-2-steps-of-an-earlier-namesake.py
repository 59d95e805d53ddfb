#!/usr/bin/env python3
"""judge-2: a window of steps charges a new actor with the steps of an earlier actor of its name.

Promises: a report truly violates its rule; docs/semantics.md: "Any other new actor with an old
name is a different actor", and `within N steps` counts the steps of the event's own actor.

The situation: a truck takes 3 steps and stops. Its parent spawns a new truck of the same name,
which confirms in its own third step, a second after the release. No actor began a sixth step.
Held is right, and so is a gap.

CONTROL=1 lets the first truck take one step only.
"""

import sys

from judged import CONTROL, run_of

TRUCKS = 20
RULES = """
rule confirmed {
  when Dock sends Release(k: k)
  must be followed by Truck(k) sends Confirm(k: k) within 5 steps or 4s
}
"""

with run_of(RULES, "Trucks.java") as run:
    app = run.start("yard", "Trucks", TRUCKS, 1 if CONTROL else 3)
    app.wait_for("confirmed", TRUCKS)
    reports, gaps = run.settle(6)

for report in reports[:1]:
    print(report["summary"])
    for event in report["events"]:
        if event["id"] in report["matches"]:
            print(f"Its own chain has {event['actor']} sending the Confirm in step {event['step']}")
print(
    f"{TRUCKS} trucks confirmed in their third step: {len(reports)} false reports, {len(gaps)} gaps"
)
sys.exit(1 if reports else 0)
