#!/usr/bin/env python3
"""The API's answer to a trial, which the page shows, lacks the command's "did you mean".

With CONTROL=1 the field is spelt right, and there must be no such warning."""

import sys

sys.dont_write_bytecode = True
from harness.api import Client
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.till import PAID, TillRun

FILE = {
    "name": "f",
    "text": f"rule r {{ never Till sends Ship({'order' if CONTROL else 'ordr'}: o) }}",
}

with TillRun() as run:
    run.up(PAID, 1)
    shop = run.shop("shop")

    def is_seen() -> bool:
        shop.tell("good 1")
        return any(it["type"].endswith("Ship") for it in run.get("catalog"))

    if not wait_for(is_seen, 40):
        give_up("the catalog stayed empty")
    api = Client(0, "127.0.0.1", run.api_port(0), None, 30)
    status, answer = api.call("rules/try", FILE)
    while status == 200 and "progress" in answer:
        status, answer = api.call(f"rules/try?job={answer['progress']['job']}", FILE)
    if status != 200:
        give_up(f"the trial was refused: {answer}")
    say("warnings:", answer.get("warnings"))
warned = any("did you mean 'order'" in it for it in answer.get("warnings", []))
sys.exit(0 if warned != bool(CONTROL) else 1)
