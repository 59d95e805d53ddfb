#!/usr/bin/env python3
"""Demands a report from each rule for exactly the races that the services' own logs leave unordered.

    races.py FOLDER

A stream that has read a shipment's capture puts all that it does later after that capture. If such
a later shipment gets to their shared dock first, the race is truly ordered.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

RULES = ("paid-release", "paid-is-released")
CAPTURE = "-0@2"


def unordered(folder: Path) -> set[str]:
    # For each shipment's news, and for each dock: the shipments whose captures came before it.
    before_news: dict[str, set[str]] = defaultdict(set)
    before_dock: dict[str, set[str]] = defaultdict(set)
    races = set()
    for service in ("payments", "docks"):
        before_stream: set[str] = set()
        lines = (folder / f"race-{service}.log").read_text().splitlines()
        for what, shipment, place in (it.split()[2:] for it in lines if it.startswith("TRUTH ")):
            if what == "read" and place.startswith("Payment|"):
                before_stream |= {shipment} if place.endswith(CAPTURE) else set()
            elif what == "read":
                before_stream |= before_news[shipment]
            elif what == "passed":
                before_news[shipment] = set(before_stream)
            elif what == "DockRelease":
                before_dock[place] |= before_news[shipment]
                races |= {shipment} - before_dock[place]
    return races


def main(folder: Path) -> int:
    owed = {(rule, shipment) for rule in RULES for shipment in unordered(folder)}
    reports = map(json.loads, (folder / "race-reports-json.txt").read_text().splitlines())
    made = {(report["rule"], str(report["bindings"]["s"])) for report in reports}
    print(f"{len(owed)} owed, missed {sorted(owed - made)}, false {sorted(made - owed)}")
    return 0 if owed and owed == made else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
