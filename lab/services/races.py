#!/usr/bin/env python3
"""Demands a report from each rule for exactly the races that the services' own logs leave unordered.

    races.py FOLDER

A stream that has read a shipment's capture puts all that it does later after that capture. If such
a later shipment gets to their shared dock first, the race is truly ordered. A stream logs each event
a few stages after its source has read it, so the one that it logs next may count or not.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

RULES = ("paid-release", "paid-is-released")
CAPTURE = "-0@2"


def captures(entry: list[str]) -> set[str]:
    _, shipment, place = entry
    return {shipment} if place.endswith(CAPTURE) else set()


def is_of_journal(entry: list[str]) -> bool:
    return entry[2].startswith("Payment|")


def unordered(folder: Path, reads_ahead: int) -> set[str]:
    # For each shipment's news, and for each dock: the shipments whose captures came before it.
    before_news: dict[str, set[str]] = defaultdict(set)
    before_dock: dict[str, set[str]] = defaultdict(set)
    races = set()
    for service in ("payments", "docks"):
        before_stream: set[str] = set()
        lines = (folder / f"race-{service}.log").read_text().splitlines()
        log = [line.split()[2:] for line in lines if line.startswith("TRUTH ")]
        for at, (what, shipment, place) in enumerate(log):
            if is_of_journal(log[at]):
                before_stream |= captures(log[at])
            elif what == "read":
                before_stream |= before_news[shipment]
            elif what == "passed":
                ahead = list(filter(is_of_journal, log[at:]))[:reads_ahead]
                before_news[shipment] = before_stream.union(*map(captures, ahead))
            elif what == "DockRelease":
                before_dock[place] |= before_news[shipment]
                races |= {shipment} - before_dock[place]
    return races


def main(folder: Path) -> int:
    owed = {(rule, shipment) for rule in RULES for shipment in unordered(folder, 1)}
    allowed = {(rule, shipment) for rule in RULES for shipment in unordered(folder, 0)}
    reports = map(json.loads, (folder / "race-reports-json.txt").read_text().splitlines())
    made = {(report["rule"], str(report["bindings"]["s"])) for report in reports}
    print(f"{len(owed)} owed, missed {sorted(owed - made)}, false {sorted(made - allowed)}")
    print(f"{len(made)} reported of {len(allowed)} allowed")
    # Reading ahead may excuse only a few, since the logs do not show when it happened.
    enough = 4 * len(made) >= 3 * len(allowed)
    return 0 if owed and enough and owed <= made <= allowed else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
