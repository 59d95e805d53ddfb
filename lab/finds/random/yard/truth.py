"""The rules, and their true verdicts by Yard's own logs."""

from pathlib import Path
from typing import NamedTuple

SLACK = 0.25
"""Seconds by which the log's time of an event and the agent's may differ."""


class Rule(NamedTuple):
    trigger: str
    negated: bool
    relation: str
    target: str
    window: int

    def text(self, name: str) -> str:
        clause = f"must {'not ' * self.negated}{self.relation} any {self.target}(k: k)"
        return f"rule {name} {{ when any {self.trigger}(k: k) {clause} within {self.window}s }}\n"


RULES = {
    "pre": Rule("sends R", False, "be preceded by", "sends P", 8),
    "far": Rule("receives P", False, "be preceded by", "receives Q", 300),
    "npre": Rule("sends Q", True, "be preceded by", "receives R", 6),
    "caused": Rule("receives R", False, "be caused by", "sends Q", 8),
    "ncaused": Rule("sends P", True, "be caused by", "receives R", 1),
    "fol": Rule("receives Q", False, "be followed by", "sends P", 5),
    "nfol": Rule("sends P", True, "be followed by", "receives Q", 4),
    "cause": Rule("sends Q", False, "cause", "receives R", 3),
    "arrives": Rule("sends R", False, "cause", "receives R", 12),
    "conc": Rule("sends P", True, "be concurrent with", "sends R", 5),
}
SETS = {"back": list(RULES)[:5], "forth": list(RULES)[5:]}
SHADOW = "ncaused"
COPY = "-copy"
"""Ends the names in a third set, whose rules come and go."""


def set_text(name: str) -> str:
    rules = ("shadow " * (rule == SHADOW) + RULES[rule].text(rule) for rule in SETS[name])
    return "show id\nshow k\n" + "".join(rules)


class Event(NamedTuple):
    time: float
    number: int
    what: str
    key: int
    actor: str
    node: str
    past: frozenset[int]
    causes: frozenset[int]


def read_events(folder: Path) -> dict[int, Event]:
    events = {}
    for path in folder.glob("truth-*"):
        node = "yard-" + path.name.split("-")[1]
        for line in path.read_text().split("\n")[:-1]:
            micros, digits, kind, key, actor, *sets = line.split()
            past, causes = (frozenset(map(int, filter(None, it.split(",")))) for it in sets)
            number = int(digits)
            what = ("receives " if number % 2 else "sends ") + kind
            time = int(micros) / 1e6
            events[number] = Event(time, number, what, int(key), actor, node, past, causes)
    return events


def is_related(relation: str, trigger: Event, other: Event) -> bool:
    before, after = other.number in trigger.past, trigger.number in other.past
    return {
        "be preceded by": before,
        "be caused by": other.number in trigger.causes,
        "be followed by": after,
        "cause": trigger.number in other.causes,
        "be concurrent with": not before and not after,
    }[relation]


def violations(rule: Rule, trigger: Event, of_key: list[Event], slack: float) -> dict[int, float]:
    """When each was settled, by the other event of a concurrent pair, or else under 0."""
    found = {
        other.number: max(trigger.time, other.time)
        for other in of_key
        if other.what == rule.target
        and abs(other.time - trigger.time) <= rule.window + slack
        and is_related(rule.relation, trigger, other)
    }
    if rule.relation == "be concurrent with":
        return found
    if rule.negated:
        return {0: min(found.values())} if found else {}
    forward = rule.relation in ("be followed by", "cause")
    return {} if found else {0: trigger.time + rule.window * forward}


def certain(rule: Rule, trigger: Event, of_key: list[Event]) -> dict[int, float]:
    """The violations that are not too close to call."""
    wide, narrow = (violations(rule, trigger, of_key, slack) for slack in (SLACK, -SLACK))
    return {other: settled for other, settled in narrow.items() if other in wide}


def possible(rule: Rule, trigger: Event, of_key: list[Event]) -> set[int]:
    if trigger.what != rule.trigger:
        return set()
    return {it for slack in (SLACK, -SLACK) for it in violations(rule, trigger, of_key, slack)}
