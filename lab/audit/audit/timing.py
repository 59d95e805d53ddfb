"""Promises about time, which are suspended only while the test has taken the majority away."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from .client import Json
from .history import History, Sighting, unix
from .new_keys import gaps_of_new_keys
from .safety import where
from .windows import REFERENCE_WINDOWS

PROMISED_SECONDS = 10
IN_FLIGHT_SECONDS = 1
RECOVERY_SECONDS = 30
WINDOW_SECONDS = 60
CLOSE_CALL = "close-call"


@dataclass(frozen=True)
class Timing:
    history: History
    outages: list[tuple[float, float]]
    """From the loss of the majority until its monitors were started or reconnected."""
    faults: list[tuple[float, float]]
    """The other times that may cost a gap. Faults of one or two monitors may not."""
    recovery: float
    """How long after an outage the cluster may take over what was settled in it."""
    window: float
    """The longest time from a trigger to its verdict under a rule with no known window."""

    def excused(self, start: float, end: float) -> bool:
        return any(
            lost - PROMISED_SECONDS <= start < back + PROMISED_SECONDS
            and lost <= end <= back + self.recovery
            for lost, back in self.outages
        )

    def reports_are_prompt(self) -> Iterator[str]:
        for report_id, sightings in self.history.reports.items():
            first = sightings[0]
            settled = self.history.time(first.item["settledAt"])
            got = min(first.got, self.history.watched.get(report_id, math.inf))
            if settled > 0 and got - settled > PROMISED_SECONDS:
                told = min(got, self.history.first_covered(first.item))
                if told - settled > PROMISED_SECONDS and not self.excused(settled, told):
                    yield f"report {report_id} settled at {settled:.1f}, told at {told:.1f}"

    def checking_keeps_up(self) -> Iterator[str]:
        marks = self.history.checked_through
        ends = marks.times[2:] + [call["got"] for call in self.history.calls["status"][-1:]]
        for through, until in zip(marks.values[1:], ends):
            if until - through > PROMISED_SECONDS and not self.excused(through, until):
                yield f"checkedThrough stood at {through:.1f} until {until:.1f}"

    def gaps_are_prompt(self) -> Iterator[str]:
        """No gap, new or widened, may reach behind `checkedThrough` by more than its rules need.

        The overdue gap moves `checkedThrough` on while checking is behind, so under it one may.
        """
        for gap_id, sightings in self.history.gaps.items():
            earliest = math.inf
            for seen in sightings:
                start = self.history.time(seen.item["from"])
                through = self.history.checked_through.before(seen.sent - PROMISED_SECONDS)
                window = max(REFERENCE_WINDOWS.get(r, self.window) for r in seen.item["rules"])
                healthy_until = min(earliest, through - window)
                if start < healthy_until and not self.was_overdue(seen, healthy_until):
                    yield (
                        f"gap {gap_id} starts at {start:.1f} but came at {seen.got:.1f}, with "
                        f"checkedThrough past {through:.1f} and a window of {window} s: "
                        f"{seen.item['reason']}"
                    )
                earliest = min(earliest, start)

    def was_overdue(self, seen: Sighting, until: float) -> bool:
        """Whether all of this gap before `until` had been flagged in time, and still is in the end."""
        history, gap = self.history, seen.item
        start, end = history.time(gap["from"]), min(until, history.end(gap))
        rules = set(gap["rules"])
        for sightings in history.overdue_gaps:
            told = [it.item for it in sightings if it.got < seen.sent - PROMISED_SECONDS]
            if told and all(
                history.time(it["from"]) <= start and end <= history.end(it) and has_keys(it, gap)
                for it in (told[-1], sightings[-1].item)
            ):
                rules -= set(told[-1]["rules"])
        return not rules

    def calm_times(self) -> Iterator[tuple[float, float]]:
        """From 10 s after each fault or outage until the next, and the time before the first."""
        since = -math.inf
        for start, end in sorted(self.outages + self.faults):
            if since < start:
                yield since, start
            since = max(since, end + PROMISED_SECONDS)
        yield since, math.inf

    def new_keys_are_checked(self) -> Iterator[str]:
        for since, until in self.calm_times():
            for gap in gaps_of_new_keys(self.history, since, until):
                if gap.get("cause") != CLOSE_CALL:
                    end = self.history.end(gap)
                    calm = f"after {since:.1f}" if since > -math.inf else "with no such fault"
                    yield f"gap {gap['id']} covers new keys {calm}, to {end:.1f}: {gap['reason']}"

    def gaps_close(self) -> Iterator[str]:
        for gap_id, sightings in self.history.gaps.items():
            if not sightings[-1].item.get("to"):
                yield f"gap {gap_id} is open at the end: {sightings[-1].item['reason']}"

    def minority_is_silent(self) -> Iterator[str]:
        for lost, back in self.outages:
            for call in self.history.answered("feed", "report", "list", "rules", "apply"):
                if lost + IN_FLIGHT_SECONDS < call["sent"] and call["got"] < back:
                    yield f"{where(call)} was answered with no majority"
            if self.history.checked_through.before(back) > lost + IN_FLIGHT_SECONDS:
                yield f"checkedThrough went on after the majority was lost at {lost:.1f}"
            for call in self.history.healthy:
                if lost + PROMISED_SECONDS < call["sent"] and call["got"] < back:
                    yield f"{where(call)} names no problem with no majority"

    def cluster_time_is_steady(self) -> Iterator[str]:
        """Delays are judged in cluster time, so it must not follow a machine's stepped clock."""
        for call in self.history.healthy:
            now = unix(call["now"]) - self.history.cluster_ahead
            if not call["sent"] - IN_FLIGHT_SECONDS < now < call["got"] + IN_FLIGHT_SECONDS:
                yield f"{where(call)} gives the time as {now:.1f}"


def has_keys(overdue: Json, gap: Json) -> bool:
    """Only `verify` can tell the range of a listed key."""
    ranges = overdue.get("keyRanges")
    return not ranges or set(gap.get("keyRanges") or ([] if gap.get("keys") else [-1])) <= set(
        ranges
    )
