"""How many messages a second the monitors checked, by their own figures."""

from itertools import pairwise

from .history import History


def checking_rate(history: History, start: float, seconds: int) -> int:
    return round(sum(checked_in_second(history, start + i) for i in range(seconds)) / seconds)


def checked_in_second(history: History, start: float) -> float:
    """Each message is linked by one monitor, so their figures add up."""
    checked = 0.0
    for monitor in history.monitors:
        calls = [c for c in history.healthy if c["monitor"] == monitor and c.get("figures")]
        for earlier, later in pairwise(calls):
            overlap = min(start + 1, later["got"]) - max(start, earlier["got"])
            if overlap > 0:
                ends = (earlier["figures"], later["figures"])
                read = ends[1]["messagesCheckedTotal"] - ends[0]["messagesCheckedTotal"]
                checked += read * overlap / (later["got"] - earlier["got"])
    return checked
