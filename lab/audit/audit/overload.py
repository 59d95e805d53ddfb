"""What a record shows of an overload: how much was checked, and which keys its gaps outlast it for."""

from collections.abc import Iterator
from itertools import pairwise

from .history import History

PARTITIONS = 60


def checking_rate(history: History, start: float, end: float) -> int:
    """Messages a second. A monitor reads them all, but checks only its unshed partitions' share."""
    checked = 0.0
    for monitor in history.monitors:
        calls = [c for c in history.healthy if c["monitor"] == monitor and c.get("figures")]
        for earlier, later in pairwise(calls):
            overlap = min(end, later["got"]) - max(start, earlier["got"])
            if overlap > 0:
                ends = (earlier["figures"], later["figures"])
                read = ends[1]["messagesCheckedTotal"] - ends[0]["messagesCheckedTotal"]
                kept = sum(each["partitionsActing"] - each["partitionsShed"] for each in ends) / 2
                checked += read * kept / PARTITIONS * overlap / (later["got"] - earlier["got"])
    return round(checked / (end - start))


def new_keys_are_checked(history: History, since: float) -> Iterator[str]:
    """A later trigger may be unchecked only by name, and only if its shipment began earlier.

    Such a shipment's past may have been shed. Shipments are numbered as they begin, so one is known
    to be that old if a report with an earlier trigger names it or a higher one.
    """
    reports = [sightings[0].item for sightings in history.reports.values()]
    early = [report for report in reports if history.time(report["triggerTime"]) <= since]
    newest = max((report["bindings"].get("s", 0) for report in early), default=0)
    for gap_id, sightings in history.gaps.items():
        gap = sightings[-1].item
        if gap.get("to") and history.time(gap["to"]) <= since:
            continue
        keys = gap.get("keys") or [{}]
        if gap.get("keyRanges") or not all("s" in key and int(key["s"]) <= newest for key in keys):
            yield f"gap {gap_id} covers new keys after {since:.1f}: {gap['reason']}"
