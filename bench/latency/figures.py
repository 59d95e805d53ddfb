"""Combines rounds into changes with 95% intervals, and judges them."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from statistics import fmean, median
from typing import NamedTuple

from .results import AGENT, CONTROL, LATE, PLAIN, WITHOUT_AGENT, Round, Sample

Case = list[list[Sample]]
"""The samples of each round."""

# An agent that ships fewer records than there are messages has left some steps out.
RECORDS_A_MESSAGE_MIN = 1


class Change(NamedTuple):
    """A change in percent, with its 95% interval."""

    mean: float
    low: float
    high: float

    def __str__(self) -> str:
        if math.isinf(self.high):
            return f"{self.mean:+.1f} (no interval)"
        return f"{self.mean:+.1f} ({self.low:+.1f} to {self.high:+.1f})"

    def includes(self, value: float) -> bool:
        return self.low <= value <= self.high


def cases(rounds: Iterable[Round]) -> dict[str, Case]:
    found = defaultdict(list)
    for measured in rounds:
        for name, samples in measured.items():
            found[name].append(samples)
    return found


def students_t(freedom: int) -> float:
    """The 97.5th percentile of Student's distribution, to within 0.01."""
    few = {1: 12.71, 2: 4.30, 3: 3.18, 4: 2.78}
    return few.get(freedom, 1.96 + 2.37 / freedom + 3.3 / freedom**2)


def compare(rounds: list[tuple[list[float], list[float]]]) -> Change:
    """The change from each round's second list to its first.

    This is least squares on the logarithms, with one level for each round and one effect. A copy of
    the application is the unit, since its seconds share its compiled code and its heap's layout.
    """
    points: list[tuple[float, float]] = []
    for treated, base in rounds:
        logs = [math.log(value) for value in treated + base]
        share = len(treated) / len(logs)
        points += [((at < len(treated)) - share, y - fmean(logs)) for at, y in enumerate(logs)]
    spread = sum(x * x for x, _ in points)
    effect = sum(x * y for x, y in points) / spread
    freedom = len(points) - len(rounds) - 1
    half = math.inf
    if freedom > 0:
        variance = sum((y - effect * x) ** 2 for x, y in points) / freedom
        half = students_t(freedom) * math.sqrt(variance / spread)
    return Change(*(100 * math.expm1(log) for log in (effect, effect - half, effect + half)))


def bases_for(arm: str) -> tuple[str, ...]:
    return (PLAIN,) if arm == CONTROL else (PLAIN, CONTROL)


def change(
    case: Case, arm: str, figure: Callable[[Sample], float], bases: tuple[str, ...] = ()
) -> Change | None:
    """Returns None if no round has both the arm and a base."""
    bases = bases or bases_for(arm)
    rounds = [
        (
            [figure(s) for s in samples if s.arm == arm],
            [figure(s) for s in samples if s.arm in bases],
        )
        for samples in case
    ]
    whole = [(treated, base) for treated, base in rounds if treated and base]
    return compare(whole) if whole and arm not in bases else None


def of_arm(case: Case, *arms: str) -> list[Sample]:
    return [sample for samples in case for sample in samples if sample.arm in arms]


def injected(case: Case) -> float:
    """The percentage by which the late arm's delay truly raises p99."""
    logs = [
        math.log1p(late.delay / base.p99)
        for samples in case
        for late in of_arm([samples], LATE)
        for base in of_arm([samples], *bases_for(LATE))
    ]
    return 100 * math.expm1(fmean(logs))


def describe(name: str, case: Case, bases: tuple[str, ...] = ()) -> list[str]:
    lines = [f"{name}: {len(case)} rounds"]
    for arm in sorted({sample.arm for samples in case for sample in samples}):
        own = of_arm(case, arm)
        line = f"  {arm} x{len(own)}: "
        tail = change(case, arm, lambda sample: sample.p99, bases)
        if tail is None:
            line += (
                f"p50 {median(s.p50 for s in own):.0f} us, p99 {median(s.p99 for s in own):.0f} us"
            )
        else:
            line += f"p99 {tail}"
            line += f" [truly {injected(case):+.1f}]" if arm == LATE and not bases else ""
            line += f", p50 {change(case, arm, lambda sample: sample.p50, bases)}"
            second = change(case, arm, lambda sample: sample.p99_of_median_second, bases)
            line += f", median second's p99 {second}"
            line += f", CPU {change(case, arm, lambda sample: sample.busy, bases)}"
        if arm not in (CONTROL, LATE):
            line += f"; busy {fmean(s.busy for s in own):.0f}%"
            line += f", compiler {fmean(s.compiler for s in own):.2f}%"
        if arm not in WITHOUT_AGENT:
            line += f", shipper {fmean(s.shipper for s in own):.2f}%"
            line += f"; {min(s.records for s in own)} records"
            line += (
                f", {fmean(s.bytes for s in own):.0f} bytes, {sum(s.losses for s in own)} losses"
            )
        lines.append(line)
    return lines


def judge(case: Case, limit: float) -> list[tuple[bool, str]]:
    """Whether the controls and the target are met, each with its figure."""
    same, late, agent = (change(case, arm, lambda s: s.p99) for arm in (CONTROL, LATE, AGENT))
    if same is None or late is None or agent is None:
        return [(False, f"the rounds need the arms {PLAIN}, {CONTROL}, {LATE} and {AGENT}")]
    fewest = min(sample.records for sample in of_arm(case, AGENT))
    losses = sum(sample.losses for sample in of_arm(case, AGENT))
    return [
        (
            fewest >= RECORDS_A_MESSAGE_MIN and losses == 0,
            f"shipped: at least {fewest} records a message, with {losses} losses",
        ),
        (same.includes(0), f"no agent against no agent: p99 {same}, which must include 0"),
        (
            late.includes(injected(case)) and late.low > 0,
            f"injected delay: p99 {late}, which must include {injected(case):+.1f} and not 0",
        ),
        (agent.high <= limit, f"agent: p99 {agent}, which must end at or under {limit:+.1f}"),
    ]
