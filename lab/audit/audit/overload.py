"""What a record shows of an overload: how much was checked, and which keys its gaps outlast it for."""

from collections.abc import Iterator
from itertools import pairwise

from .history import History
from .windows import LOOK_BACKS

PARTITIONS = 60


def checking_rate(history: History, start: float, seconds: int) -> int:
    return round(sum(checked_in_second(history, start + i) for i in range(seconds)) / seconds)


def checked_in_second(history: History, start: float) -> float:
    """A monitor reads every message, but checks only the share of its unshed partitions."""
    checked = partitions = 0.0
    for monitor in history.monitors:
        calls = [c for c in history.healthy if c["monitor"] == monitor and c.get("figures")]
        for earlier, later in pairwise(calls):
            overlap = min(start + 1, later["got"]) - max(start, earlier["got"])
            if overlap > 0:
                ends = (earlier["figures"], later["figures"])
                read = ends[1]["messagesCheckedTotal"] - ends[0]["messagesCheckedTotal"]
                kept = sum(each["partitionsActing"] - each["partitionsShed"] for each in ends) / 2
                checked += read * kept * overlap / (later["got"] - earlier["got"])
                partitions += kept * overlap
    return checked / max(PARTITIONS, partitions)  # Two monitors may act for one partition.


def new_keys_are_checked(history: History, since: float) -> Iterator[str]:
    """A later trigger may be unchecked only by name, and only if its past may have been shed.

    That is so if its shipment began earlier, or if its rule has no `history` and looks back that
    far. Shipments are numbered as they begin, so one is known to be that old if a report with an
    earlier trigger names it or a higher one.
    """
    reports = [sightings[0].item for sightings in history.reports.values()]
    early = [report for report in reports if history.time(report["triggerTime"]) <= since]
    newest = max((report["bindings"].get("s", 0) for report in early), default=0)
    for gap_id, sightings in history.gaps.items():
        gap = sightings[-1].item
        by_name = gap.get("keys") and not gap.get("keyRanges")
        look_back = min(LOOK_BACKS.get(rule, 0) for rule in gap["rules"]) if by_name else 0
        if gap.get("to") and history.time(gap["to"]) <= since + look_back:
            continue
        if not (by_name and all("s" in key and int(key["s"]) <= newest for key in gap["keys"])):
            yield f"gap {gap_id} covers new keys after {since:.1f}: {gap['reason']}"
