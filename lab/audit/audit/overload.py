"""How much the monitors did in a second, by their own figures."""

import math
from collections.abc import Callable
from itertools import pairwise

from .client import Json
from .history import History


def messages_a_second(history: History, start: float, end: float) -> int:
    """Each monitor counts the messages of its own slices."""
    growths = (
        growth(statuses(history, monitor), messages_linked, start, end)
        for monitor in history.monitors
    )
    return round(sum(growths) / (end - start))


def triggers_a_second(history: History, start: float, end: float) -> int:
    """A message may be linked and never judged, so the rules' counts are a second measure."""
    calls = statuses(history, history.monitors[0])
    return round(growth(calls, lambda call: int(call["triggers"]), start, end) / (end - start))


def lag_after(history: History, monitor: str, time: float) -> float:
    """In seconds, by the monitor's first answer from this time on."""
    lags = (
        it["figures"]["lagMs"] / 1000 for it in statuses(history, monitor) if it["sent"] >= time
    )
    return float(next(lags, math.inf))


def messages_linked(status: Json) -> int:
    return int(status["figures"]["messagesCheckedTotal"])


def statuses(history: History, monitor: str) -> list[Json]:
    return [call for call in history.healthy if call["monitor"] == monitor and call.get("figures")]


def growth(calls: list[Json], counter: Callable[[Json], int], start: float, end: float) -> float:
    """A counter is taken to rise evenly between two calls."""
    total = 0.0
    for earlier, later in pairwise(calls):
        overlap = min(end, later["got"]) - max(start, earlier["got"])
        if overlap > 0:
            total += (counter(later) - counter(earlier)) * overlap / (later["got"] - earlier["got"])
    return total
