#!/usr/bin/env python3
"""Each run of a reused CountedCompleter takes longer than the last.

Promise: the agent does not harm the application.
Situation: one step invokes a task of two parts 20,000 times, and calls reinitialize in between.
Control: it makes a new task each time.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run, facts, give_up

LIMIT = 40

with Run("ReusedCompleter") as run:
    millis = []
    for agent in False, True:
        code, output = run.play(agent, limit=LIMIT)
        if code or (code is None and not agent):
            give_up(f"the program ended with {code}\n{output[-2000:]}")
        millis.append(LIMIT * 1000 if code is None else int(facts(output, "took")[0][0]))
print(f"{millis[0]} ms without the agent, {'over ' * (code is None)}{millis[1]} ms with it")
sys.exit(int(code is None or millis[1] > 5000 + 10 * millis[0]))
