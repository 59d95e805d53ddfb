"""A record, read back and indexed. Every time in it is in seconds on the recorder's clock."""

import bisect
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Self

from .client import Json
from .digest import fingerprint
from .recorder import FORMAT


@dataclass(frozen=True)
class Sighting:
    """One call that returned one version of a report or gap."""

    monitor: str
    sent: float
    got: float
    version: str
    item: Json


class Coverage:
    """The triggers that one version of a gap names."""

    def __init__(self, sighting: Sighting, seen_closed: float) -> None:
        """An open gap says nothing of what is settled after it was seen closed, in Unix time."""
        self.gap = sighting.item
        self.seen = sighting.got
        self.start = unix(self.gap["from"])
        self.end = unix(self.gap["to"]) if self.gap.get("to") else math.inf
        self.settled_by = math.inf if self.gap.get("to") else seen_closed
        self.keys: dict[tuple[str, ...], set[tuple[str, ...]]] = defaultdict(set)
        """The listed values, by their variables. A flood's gap lists thousands."""
        for key in self.gap.get("keys") or [{}]:
            self.keys[tuple(key)].add(tuple(map(str, key.values())))

    def names(self, report: Json, trigger_time: float) -> bool:
        return (
            self.start <= trigger_time <= self.end
            and report["rule"] in self.gap["rules"]
            and unix(report["settledAt"]) <= self.settled_by
            and not self.gap.get("beforeJoining")  # A report's node had joined.
            and (not self.gap.get("nodes") or report["triggerNode"] in self.gap["nodes"])
            and any(
                tuple(str(report["bindings"].get(name)) for name in variables) in values
                for variables, values in self.keys.items()
            )
        )


class HighWater:
    """The highest value that had been seen by each time."""

    def __init__(self, points: Iterable[tuple[float, float]]) -> None:
        self.times = [-math.inf]
        self.values = [-math.inf]
        for time, value in sorted(points):
            if value > self.values[-1]:
                self.times.append(time)
                self.values.append(value)

    def before(self, time: float) -> float:
        return self.values[max(0, bisect.bisect_left(self.times, time) - 1)]


class History:
    def __init__(self, lines: list[Json]) -> None:
        if not lines or lines[0].get("format") != FORMAT:
            raise ValueError(f"not a record of format {FORMAT}")
        self.monitors: list[str] = lines[0]["monitors"]
        self.wall: float = lines[0]["wall"]
        self.calls: dict[str, list[Json]] = defaultdict(list)
        for line in sorted(lines, key=lambda line: float(line.get("got", 0))):
            self.calls[line["op"]].append(line)
        self.versions = {line["version"]: line for line in self.calls["version"]}
        self.reports = self.sightings("report")
        self.gaps = self.sightings("gap")
        self.notices = self.sightings("gap", notices=True)
        """They tell a reader in time, but are not what the ledger holds."""
        self.watched: dict[str, float] = {}
        """When the simulator's watcher first saw each report, if its log has been added."""
        self.healthy = [call for call in self.answered("status") if not call.get("problem")]
        self.cluster_ahead: float = statistics.median(
            [unix(call["now"]) - call["got"] for call in self.healthy] or [self.wall]
        )
        self.checked_through = HighWater(
            (call["got"], self.time(call["checkedThrough"]))
            for call in self.answered("status")
            if call.get("checkedThrough")
        )

    @classmethod
    def read(cls, path: Path) -> Self:
        with path.open() as lines:
            return cls([json.loads(line) for line in lines if line.endswith("\n")])

    def add_watcher(self, path: Path) -> None:
        """Takes the times of one more client, for a run whose feed the recorder cannot follow."""
        ahead = 0
        with path.open() as lines:
            for line in map(json.loads, lines):
                ahead = line.get("clusterAhead", ahead)
                got = (line["at"] + ahead) / 1e6 - self.cluster_ahead
                if "report" in line:
                    self.watched.setdefault(line["report"]["id"], got)
                elif gap := line.get("gap"):
                    sightings = self.gaps.setdefault(gap["id"], [])
                    seen = Sighting("the watcher", got, got, fingerprint(gap), gap)
                    bisect.insort(sightings, seen, key=lambda each: each.got)

    def answered(self, *ops: str) -> list[Json]:
        return [call for op in ops for call in self.calls[op] if call["code"] == 200]

    def last_gaps(self) -> list[Json]:
        return [sightings[-1].item for sightings in self.gaps.values()]

    def time(self, cluster_time: str) -> float:
        return unix(cluster_time) - self.cluster_ahead

    def end(self, gap: Json) -> float:
        return self.time(gap["to"]) if gap.get("to") else math.inf

    @cached_property
    def overdue_gaps(self) -> list[list[Sighting]]:
        return [seen for seen in self.gaps.values() if seen[0].item.get("cause") == "behind"]

    def sightings(self, kind: str, notices: bool = False) -> dict[str, list[Sighting]]:
        """By id, earliest first."""
        found = defaultdict(list)
        for call in sorted(self.answered("feed", "sweep", "report"), key=lambda c: float(c["got"])):
            for _, version in call["changes"] if "changes" in call else [(0, call["version"])]:
                item = self.versions[version].get(kind)
                if item and item.get("notice", False) == notices:
                    seen = Sighting(call["monitor"], call["sent"], call["got"], version, item)
                    found[item["id"]].append(seen)
        return dict(found)

    @cached_property
    def coverage(self) -> list[Coverage]:
        """Each version of each gap, in the order in which they were first seen."""
        told = (*self.gaps.values(), *map(self.narrowed, self.notices.values()))
        first = {seen.version: seen for gap in told for seen in reversed(gap)}
        ordered = sorted(first.values(), key=lambda seen: seen.got)
        return [Coverage(seen, self.seen_closed(seen) + self.cluster_ahead) for seen in ordered]

    def narrowed(self, notices: list[Sighting]) -> list[Sighting]:
        """A notice counts only for its gap's keys. One that stood for several has another reason."""
        counted = []
        for notice in notices:
            stored = self.gaps.get(notice.item["id"], [])
            # The gap may gain keys later, of which this notice said nothing.
            later = [seen for seen in stored if seen.got >= notice.got] or stored[-1:]
            if later and later[0].item["reason"] == notice.item["reason"]:
                keys = later[0].item.get("keys")
                counted.append(replace(notice, item=notice.item | {"keys": keys}))
        return counted

    def seen_closed(self, version: Sighting) -> float:
        later = (seen for seen in self.gaps.get(version.item["id"], ()) if seen.sent > version.got)
        return next((seen.got for seen in later if seen.item.get("to")), math.inf)

    def first_covered(self, report: Json) -> float:
        """When a gap that names the report's trigger was first seen, or infinity."""
        time = unix(report["triggerTime"])
        return next((gap.seen for gap in self.coverage if gap.names(report, time)), math.inf)


def unix(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()
