#!/usr/bin/env python3
"""Runs the reading commands with no locale set, as in a container, a cron job or a CI runner.
LATER_JDK may name the home of a JDK 19 or later. CONTROL=1 sets LANG=C.UTF-8."""

import os
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.till import TillRun, until

RULES = 'rule embargo {\n  never Till sends Ship(order: o) where o == "Zürich"\n}\n'
bare = {name: value for name, value in os.environ.items() if not name.startswith(("LC_", "LANG"))}
if CONTROL:
    bare["LANG"] = "C.UTF-8"

with TillRun() as run:
    run.up(RULES, 1)
    run.shop("shop").tell("bad Zürich")
    until("the report", 30, lambda: run.get("status")["reports"])
    wrong = asked = 0
    for home in [None, *filter(None, [os.environ.get("LATER_JDK")])]:
        for arguments in (["reports", "--key", "Zürich"], ["reports", "--json"], ["rules", "show"]):
            text = run.cli(
                *arguments, env=dict(bare, JAVA_HOME=home) if home else bare, encoding="utf-8"
            ).stdout
            asked += 1
            wrong += "Zürich" not in text
            at = max(0, text.find("rich") - 12)
            print(
                f"{'later' if home else 'usual'} JDK, {' '.join(arguments)}: {text[at:at + 24]!r}"
            )
print(f"{wrong} of {asked} answers were wrong")
sys.exit(1 if wrong else 0)
