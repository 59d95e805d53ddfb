"""How many messages a second the monitors checked, by their own figures."""

from itertools import pairwise

from .history import History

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
