#!/usr/bin/env python3
"""A dead letter's report does not say whom the message was meant for, nor show that actor's end."""

import sys

sys.dont_write_bytecode = True
from harness.setups.programs import ProgramRun

OWED = {
    "ask": ["meant for an ask"],
    "sender": ["no sender"],
    "selection": ["path at which there was no actor"],
    "crash": ["meant for Slow/fragile", "fails with NumberFormatException", "<== its end"],
    "mailbox": ["meant for Slow/brief", "<== its end"],
    "adapter": ["/typed)", "<== its end"],
}

with ProgramRun("rule r { never dead letter Lost(how: h) }", "LostLetters.java") as run:
    run.start("lost", "LostLetters", *OWED).wait_for("lost")
    reports, _ = run.settle(2)
    texts = {it["bindings"]["h"]: run.causeline("reports", it["id"]) for it in reports}

lacking = [(how, it) for how, owed in OWED.items() for it in owed if it not in texts.get(how, "")]
for how, words in lacking:
    print(f"{how}: the report lacks '{words}'\n{texts.get(how, '')}")
sys.exit(1 if lacking else 0)
