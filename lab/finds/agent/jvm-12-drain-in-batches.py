#!/usr/bin/env python3
"""Draining a pool's queue in batches takes thousands of times as long with the agent.

Promise: the agent never delays the application (promises.md §4).
Situation: a pool has 100,000 jobs in its queue, and the application takes them out with drainTo(batch, 100).
Control: CONTROL=1 takes them out with one call.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import Run, facts, give_up

with Run("DrainInBatches") as run:
    plain, watched = (
        int(
            (facts(run.play(agent, limit=240)[1], "millis") or give_up("the program did not end"))[
                0
            ][0]
        )
        for agent in (False, True)
    )
print(
    f"draining took {plain} ms of its thread's processor time with no agent, and {watched} ms with it"
)
sys.exit(int(watched > plain + 2000))
