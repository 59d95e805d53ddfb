#!/usr/bin/env python3
"""A misspelt filter gives every report, with a 200.

Bad input gets a 400 (http-api.md, Errors).

There are 20 reports, and one has the key `one`. Each query has a filter whose name is nearly right. It must be
refused, be obeyed, or be named in the answer as ignored. CONTROL=1 spells the filters rightly.
"""

import json
import sys

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL
from harness.setups.till import PAID, TillRun, until

# The wrong name, the right one, the value, and how many reports it picks.
FILTERS = [
    ("keys", "key", "one", 1),
    ("Key", "key", "one", 1),
    ("rules", "rule", "another", 0),
    ("until", "to", "2020-01-01T00:00:00Z", 0),
]

with TillRun() as run:
    run.up(PAID, 1)
    shop = run.shop("shop")
    shop.tell("bad one")
    shop.tell("bads other 19")
    until("20 reports", 30, lambda: run.get("status")["reports"] == 20)
    wrong = 0
    for misspelt, right, value, picked in FILTERS:
        name = right if CONTROL else misspelt
        status, text = http(f"{run.url(0)}/api/v1/reports?chains=false&{name}={value}")
        answer = json.loads(text)
        given = len(answer.pop("reports", []))
        print(f"{name}={value}: {status}, with {given} reports where {picked} were meant")
        wrong += status == 200 and given != picked and name not in json.dumps(answer)
print(f"{wrong} of {len(FILTERS)} filters were dropped without a word")
sys.exit(1 if wrong else 0)
