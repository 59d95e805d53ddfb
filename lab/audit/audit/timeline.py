"""A record in a form to read: what the monitors said every few seconds, and the gaps by reason."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator

from .client import Json
from .history import History, Sighting

STEP_SECONDS = 2
HEADING = (
    "second, age of checkedThrough, reports, gaps; then for each monitor (* leads) its state, "
    "lag in seconds, load, partitions owned and checked late, and skips"
)


def text(history: History) -> str:
    return "\n".join([HEADING, *course(history), "", *gaps_by_reason(history)])


def course(history: History) -> Iterator[str]:
    steps: dict[int, dict[str, Json]] = defaultdict(dict)
    for call in history.answered("status"):
        steps[int(call["got"] // STEP_SECONDS)][call["monitor"]] = call
    monitors = [each for each in history.monitors if any(each in step for step in steps.values())]
    for step, calls in sorted(steps.items()):
        end = (step + 1) * STEP_SECONDS
        age = end - history.checked_through.before(end)
        counts = [max(call.get(n, 0) for call in calls.values()) for n in ("reports", "gaps")]
        columns = " | ".join(f"{standing(calls.get(monitor)):24}" for monitor in monitors)
        yield f"{end:4} {age:5.1f} {counts[0]:6} {counts[1]:5} | {columns}"


def standing(call: Json | None) -> str:
    if not call:
        return "no answer"
    figures = defaultdict(int, call.get("figures") or {})
    state = "problem" if call.get("problem") else call.get("state") or ""
    return (
        f"{'*' if call['monitor'] in call['leader'] else ''}{state[:5]} "
        f"{figures['lagMs'] / 1000:.1f} {figures['loadPercent']}% {figures['partitionsOwned']} "
        f"{figures['partitionsCheckedLate']} {figures['skipsTotal']}"
    )


def gaps_by_reason(history: History) -> Iterator[str]:
    """Reasons that differ only in numbers are one, unless their gaps came 30 s or more apart."""
    groups: dict[str, list[list[list[Sighting]]]] = defaultdict(list)
    for sightings in history.gaps.values():
        runs = groups[re.sub(r"\d+", "N", sightings[0].item["reason"])]
        if not runs or sightings[0].got - runs[-1][-1][0].got >= 30:
            runs.append([])
        runs[-1].append(sightings)
    for run in sorted((run for runs in groups.values() for run in runs), key=lambda r: r[0][0].got):
        gaps = [sightings[-1].item for sightings in run]
        start = min(history.time(gap["from"]) for gap in gaps)
        end = max(history.time(gap["to"]) if gap.get("to") else math.inf for gap in gaps)
        keyed = sum(bool(gap.get("keys")) for gap in gaps)
        rules = {rule for gap in gaps for rule in gap["rules"]}
        named = ", ".join(sorted(rules)) if len(rules) < 6 else f"{len(rules)} rules"
        yield (
            f"{len(gaps)} gaps ({keyed} with keys) came from {run[0][0].got:.1f} to "
            f"{run[-1][0].got:.1f}, for {start:.1f} to {end:.1f} of {named}: {gaps[0]['reason']}"
        )
