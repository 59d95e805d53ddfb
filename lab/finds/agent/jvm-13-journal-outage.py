#!/usr/bin/env python3
"""When a journal is down, the agent's work for each actor that stops grows with the number that stopped before.

Promise: the agent never delays the application's messages (promises.md §4).
Situation: a rule names `persists`. 60,000 classic persistent actors each write two events, the journal fails, and they stop.
The measure is the JVM's processor time until all have stopped.
Control: CONTROL=1 has no rule that names `persists`.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import PAID, Run, facts, give_up
from harness.script import CONTROL

RULE = 'rule no-refund { never Account persists Booked(k: "refund") }'
LIMIT = 240


def processor_seconds(run, agent):
    code, output = run.play(agent, options=["-Xmx1g"], limit=LIMIT)
    if not facts(output, "cpu") and (code is not None or not agent):
        give_up(output[-2000:])
    if "no monitor has answered" in output and "reached monitor" not in output:
        give_up("the JVM did not reach the monitor")
    return float(facts(output, "cpu")[0][0]) if facts(output, "cpu") else None


with Run("JournalOutage", PAID if CONTROL else PAID + RULE) as run:
    plain, watched = processor_seconds(run, False), processor_seconds(run, True)
said = f"it was unfinished after {LIMIT} s" if watched is None else f"{watched:.1f} s"
print(f"stopping took {plain:.1f} s of processor time with no agent, and with it {said}")
sys.exit(int(watched is None or watched > 3 * plain + 5))
