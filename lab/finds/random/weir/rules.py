"""The rules of a run, and their true verdicts by Weir's own logs."""

import re
import sys

sys.path += ["lab/finds/random"]
import oracle

SLACK = oracle.SLACK
oracle.RULES |= {
    "idle": ("", "A sends X", "must be followed by B(k) sends Z within 2 steps"),
    "far": ("", "A receives End", "must be preceded by C sends X within W"),
    "long": ("", "B receives Z", "must be followed by A receives End within W"),
    "arrives": ("", "any sends Y", "must cause any receives Y within W"),
    "gone": ("", "A sends Y", "must be preceded by Kid(k) stops - within W"),
    "ngone": ("", "any sends X", "must not be preceded by Kid(k) stops - within W"),
    "after-kid": ("", "Kid receives X", "must be followed by any sends Z within W"),
    "nafter-kid": ("", "Kid receives Y", "must not be followed by any receives Z within W"),
    "typed-steps": ("", "A sends X", "must be followed by C(k) receives Y within 2 steps or W"),
}
rule_text = oracle.rule_text
oracle.rule_text = lambda *words: rule_text(*words).replace("stops -", "stops")
NAMES = list(oracle.RULES)
WINDOWS = dict.fromkeys(NAMES, 3) | {"far": 300, "long": 25, "arrives": 12, "pre": 8}
STABLE = {"left": NAMES[::2], "right": NAMES[1::2]}
"""These two sets are never edited. The set `churn` has copies whose names end in -b."""
SHADOW, MUTED, GROWS, DELETED = "ncaused", "npre", "pre", "two"


def stable_text(name):
    rules = ("shadow " * (it == SHADOW) + oracle.rule_text(it, WINDOWS[it]) for it in STABLE[name])
    return f'show id\nshow k\nlabel team "{name}"\n' + "".join(rules)


def churn_text(state, number):
    """`state` has each rule's window, and whether it is a shadow."""
    rules = ("shadow " * shadow + oracle.rule_text(it, w) for it, (w, shadow) in state.items())
    return "".join(rules) + f"# {number}\n"


def window_of(report):
    found = re.search(r"(\d+)([sm])$", report["clauseText"])
    return int(found[1]) * (60 if found[2] == "m" else 1) if found else 0


def reach(rule):
    """How long before its settling a trigger may lie."""
    name = rule.removesuffix("-b")
    clause = oracle.RULES[name][2]
    if "preceded" in clause or "caused by" in clause:
        return 0
    return 1e9 if "W" not in clause else WINDOWS[name] if name == rule else 6
