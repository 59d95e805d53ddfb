#!/usr/bin/env python3
"""One failed ask under thenCombine makes the agent fill the heap, or spin for a minute.

Promise: the agent does not change how the application behaves, and never delays it (promises.md §4).
Situation: Java code combines asks' replies with thenCombine, and the first ask fails. "stages" has 30 stages of
two jobs, each of which needs both jobs before it: 62 futures in all. "sum" adds up 30,000 replies in a loop.
Control: CONTROL=1 lets the first ask succeed.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run, facts, give_up

LIMIT = 90


def processor_seconds(run, agent, *arguments):
    """A number, or else what went wrong."""
    code, output = run.play(agent, *arguments, options=["-XX:+ExitOnOutOfMemoryError"], limit=LIMIT)
    if "OutOfMemoryError" in output:
        return "out of a 256 MB heap"
    if facts(output, "cpu"):
        return round(float(facts(output, "cpu")[0][0]), 1)
    return f"unfinished after {LIMIT} s" if code is None else give_up(output[-2000:])


with Run("FailedCombine") as run:
    harmed, seen = False, []
    for case in ("stages", 30), ("sum", 30000):
        plain, watched = (processor_seconds(run, agent, *case) for agent in (False, True))
        if isinstance(plain, str):
            give_up(f"with no agent: {plain}")
        harmed |= isinstance(watched, str) or watched > 5 * plain + 3
        seen.append(f"{case[0]}: {plain} s of processor time with no agent, and with it {watched}")
print("; ".join(seen))
sys.exit(int(harmed))
