#!/usr/bin/env python3
"""Checks the findings of a run of `awkward` against the services' own logs.

    check.py FOLDER decided    every violation must have its report, and there must be no gap
    check.py FOLDER late       the same, but for the keys that were paid before any JVM had a dock
    check.py FOLDER flagged    a gap may cover a violation in place of its report
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterator, NamedTuple

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1] / "finds"))
from harness.api import Json
from harness.keys import key_range
from harness.reports import covers_node, covers_time

WINDOW = 30.0
# A service logs an event just before or after the agent records it, and by another clock.
SLACK = 1.0


class Verdict(NamedTuple):
    rule: str
    shipment: str
    time: float
    node: str
    violated: bool | None  # None if it is too close to its deadline to tell.


class Truth:
    def __init__(self, folder: Path) -> None:
        self.times: dict[str, dict[str, float]] = defaultdict(dict)
        self.nodes: dict[tuple[str, str, float], str] = {}
        self.shipments_at: dict[str, set[str]] = defaultdict(set)
        for log in folder.glob("mixed-*.log"):
            for line in log.read_text().splitlines():
                if line.startswith("TRUTH "):
                    _, millis, what, shipment, position = line.split()
                    time = int(millis) / 1000
                    self.times[what][shipment] = min(time, self.times[what].get(shipment, time))
                    self.nodes[what, shipment, time] = log.stem.removeprefix("mixed-")
                    self.shipments_at[position].add(shipment)

    def verdicts(self) -> Iterator[Verdict]:
        releases = self.times["DockRelease"]
        for shipment, time in releases.items():
            node = self.nodes["DockRelease", shipment, time]
            yield Verdict("paid-release", shipment, time, node, races(shipment))
            yield Verdict("crossed", shipment, time, node, True)
        for shipment, time in self.times["Captured"].items():
            late = releases.get(shipment, float("inf")) - time - WINDOW
            violated = races(shipment) or (None if abs(late) < SLACK else late > 0)
            node = self.nodes["Captured", shipment, time]
            yield Verdict("paid-is-released", shipment, time, node, violated)

    def allows_unlogged(self, rule: str, shipment: str) -> bool:
        """Whether a service may have died between this violation and the line that shows it."""
        if rule == "crossed":
            return shipment in self.times["read"]
        return (
            rule == "paid-is-released"
            and shipment in self.times["CaptureRequested"]
            and (races(shipment) or shipment not in self.times["DockRelease"])
        )


def races(shipment: str) -> bool:
    return int(shipment) % 5 == 0


def findings(folder: Path, kind: str) -> list[Json]:
    lines = (folder / f"mixed-{kind}-json.txt").read_text().splitlines()
    return [json.loads(line) for line in lines]


def covers(gap: Json, verdict: Verdict) -> bool:
    return (
        verdict.rule in gap["rules"]
        and not gap.get("beforeJoining")
        and (not gap.get("keys") or any(str(key["s"]) == verdict.shipment for key in gap["keys"]))
        and (not gap.get("keyRanges") or key_range([verdict.shipment]) in gap["keyRanges"])
        and covers_node(gap, verdict.node)
        and covers_time(gap, verdict.time, SLACK)
    )


def check_verdicts(truth: Truth, reports: list[Json], gaps: list[Json]) -> Iterator[str]:
    reported = {(report["rule"], str(report["bindings"]["s"])) for report in reports}
    for verdict in truth.verdicts():
        name = f"{verdict.rule} {verdict.shipment}"
        if (verdict.rule, verdict.shipment) in reported:
            reported.remove((verdict.rule, verdict.shipment))
            yield f"FALSE REPORT {name}" if verdict.violated is False else "violations reported"
        elif verdict.violated:
            flagged = any(covers(gap, verdict) for gap in gaps)
            yield "violations under a gap" if flagged else f"SILENT MISS {name}"
        else:
            yield "rightly not reported"
    for rule, shipment in reported:
        if not truth.allows_unlogged(rule, shipment):
            yield f"FALSE REPORT {rule} {shipment}"


def check_links(truth: Truth, report: Json) -> Iterator[str]:
    """A read that is linked to a payment's write must be at a position that held its news."""
    events = {event["id"]: event for event in report["events"]}
    for link in report["links"]:
        write, read = events[link["from"]], events[link["to"]]
        position = position_of(read)
        if link["kind"] == "message" and position and write.get("actor", "").startswith("Payment/"):
            true = write["actor"].removeprefix("Payment/") in truth.shipments_at[position]
            yield "true links" if true else f"FALSE LINK {write['actor']} to {position}"


def position_of(event: Json) -> str | None:
    fields = event.get("fields") or {}
    if "sequenceNr" in fields:
        return f"{fields['persistenceId']}-0@{fields['sequenceNr']}"
    if "offset" in fields:
        return f"{fields['topic']}-{fields['partition']}@{fields['offset']}"
    return None


def is_of_late_docks(gap: Json) -> bool:
    """Only the payments' own keys are in doubt before the docks start, and only for one rule."""
    is_bounded = bool(gap["to"] and gap.get("keys"))
    return is_bounded and (gap["cause"], gap["rules"]) == ("unknown-class", ["paid-is-released"])


def main(folder: Path, demand: str) -> int:
    truth, reports, gaps = Truth(folder), findings(folder, "reports"), findings(folder, "gaps")
    results = Counter(check_verdicts(truth, reports, gaps))
    for report in reports:
        results.update(check_links(truth, report))
    wrong = [result for result in results if result[0].isupper()]
    needless = [gap for gap in gaps if demand != "late" or not is_of_late_docks(gap)]
    if demand != "flagged" and (needless or not results["true links"]):
        wrong.append("A GAP in a healthy run" if needless else "NO LINK was checked")
    if demand == "late" and results["violations under a gap"]:
        wrong.append("A VIOLATION has no report, though its name has come")
    figures = [f"{count} {result}" for result, count in results.items() if result not in wrong]
    figures += [f"{len(gaps)} gaps", f"{len(wrong)} wrong", *wrong[:5]]
    print("FAILED" if wrong else "PASSED", ", ".join(figures))
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2]))
