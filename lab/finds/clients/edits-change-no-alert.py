#!/usr/bin/env python3
"""An edit that keeps a rule's meaning changes no alert, story or count.

A rule has two clauses, and the bug of one is muted. After each edit the same three orders ship: a good one, one with
the muted bug and one with another. Each round must give what the first gave, and the first stories must stay.
A rule that moves to another set starts afresh, so its earlier stories then keep only their violations.

CONTROL=1 makes no edit.
"""

import json
import re
import sys

from harbour import CONTROL, PORT, Receiver, Run, until, wait_for
from harness.api import http

WEIGHED = "  must be preceded by Yard sends Weigh(order: o) within 2s\n"
PAID = "  must be preceded by Yard sends Pay(order: o) within 2s\n"
RULE = "rule ready {\n  when Yard sends Ship(order: o)\n%s}\n"
SWAPPED = RULE % (PAID + WEIGHED)
SPACED = "# laid out anew\n" + SWAPPED.replace("(order: o)", "( order:o )")
STEPS = {"good": "weigh pay ship", "unweighed": "pay ship", "unpaid": "weigh ship"}
OUTCOMES = {kind: ["held", "held" if kind == "good" else "violated"] for kind in STEPS}

wrong = []


def expect(what, found, wanted):
    if found != wanted:
        wrong.append(what)
        print(f"WRONG: {what}: {found}, and not {wanted}")


def figures(run):
    text = http(run.url(0) + "/metrics")[1]
    alerted = sum(map(float, re.findall(r"^causeline_reported_total\S* (\S+)", text, re.M)))
    counts = run.counts("ready")
    return [alerted, counts["held"], counts["violated"], counts["unchecked"]]


def outcomes(run, order):
    story = json.loads(run.causeline("trace", "--key", order, "--json"))
    return sorted(it["outcome"] for it in story["verdicts"])


def move(run):
    run.cli("rules", "clear", "--set", "docks")
    run.apply("berths", SPACED)
    run.cli("webhooks", "add", hook.url, "--set", "berths")


EDITS = {
    "none": lambda run: None,
    "clauses": lambda run: run.apply("docks", SWAPPED),
    "layout": lambda run: run.apply("docks", SPACED),
    "neighbour": lambda run: run.apply("audit", 'rule blank { never Yard sends Ship(order: "") }'),
    "move": move,
}

with Run() as run:
    run.cluster(1)
    hook = Receiver(PORT + 50)
    run.apply("docks", RULE % (WEIGHED + PAID))
    run.cli("webhooks", "add", hook.url, "--set", "docks")
    app = run.harbour()
    run.checked(3)
    app.tell("job known pay ship")
    due = until("the known bug's call", 30, hook.ids)
    run.cli("groups", "mute", run.get("groups")[0]["id"])
    for name, edit in EDITS.items():
        if not CONTROL:
            edit(run)
        run.checked(4)
        before = figures(run)
        for kind, steps in STEPS.items():
            app.tell(f"job {kind}-{name} {steps}")
        run.checked(2)

        gains = [now - then for now, then in zip(figures(run), before)]
        expect(f"{name}: alerted, held, violated and unchecked", gains, [1, 4, 2, 0])
        due |= {it["id"] for it in run.reports(f"unpaid-{name}")}
        wait_for(lambda: hook.ids() >= due, 15)
        expect(f"{name}: reports posted wrongly or not at all", hook.ids() ^ due, set())
        for kind, wanted in OUTCOMES.items():
            expect(f"{name}: the new story of {kind}", outcomes(run, f"{kind}-{name}"), wanted)
            kept = [it for it in wanted if CONTROL or name != "move" or it == "violated"]
            expect(f"{name}: the first story of {kind}", outcomes(run, f"{kind}-none"), kept)
print(f"{len(wrong)} checks failed")
sys.exit(1 if wrong else 0)
