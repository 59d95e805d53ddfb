"""Questions about reports and gaps."""

from collections.abc import Iterable

from .api import Json
from .script import instant


def reported(reports: Iterable[Json], rule: str) -> set[str]:
    """The values of k in a rule's reports."""
    return {str(report["bindings"].get("k")) for report in reports if report["rule"] == rule}


def covers_rule(gap: Json, rule: str) -> bool:
    return rule in (gap.get("rules") or [rule])


def covers_node(gap: Json, node: str) -> bool:
    return node in (gap.get("nodes") or [node])


def covers_time(gap: Json, moment: float, slack: float) -> bool:
    begun = instant(gap["from"]) - slack <= moment
    return begun and (not gap.get("to") or moment <= instant(gap["to"]) + slack)


def excuses(report: Json) -> bool:
    """Whether a false report names an assumption that can fail while every JVM has an agent."""
    return bool(set(report.get("assumptions", [])) - {"no unmonitored JVM"})
