#!/usr/bin/env python3
"""A story has no LOSS line for time in which a JVM ran unheard, and says only "No events".

Promise (docs/trace.md): "A line `LOSS` stands in its place in the table for each time of which
records are missing".

Situation: the monitors are restarted. While they are down, a batch job ships the order `early` and
exits, and a service starts and ships the order `late`. Both times get a stored gap. Then come the
story of `early` for the last ten minutes, and that of `late` for the seconds in which it shipped.

Control: the monitors stay up.
"""

import sys
import time

from harbour import CONTROL, Run, give_up, instant
from harness.program import Program

RULES = """show order

rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""


def ship(run, name, flag):
    run.programs.append(
        app := Program(name, [*run.java(), flag, "Harbour"], run.work / f"{name}.log")
    )
    app.wait_for("ready")
    time.sleep(3)
    app.tell(f"job {name} pay ship")
    moment = time.time()
    time.sleep(3)
    return app, moment


def utc(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def over(spans, moment):
    return sum(instant(it["from"]) <= moment <= instant(it["to"] or utc(2**32)) for it in spans)


with Run() as run:
    run.cluster(1)
    run.apply("payments", RULES)
    flags = {name: run.agent_flag(name) for name in ("early", "late")}
    if not CONTROL:
        run.cli("down")
    job, early = ship(run, "early", flags["early"])
    job.input.close()
    time.sleep(0 if CONTROL else 22)  # Its agent's process gives up after 15 s.
    _, late = ship(run, "late", flags["late"])
    run.cli("up")
    run.checked(8)
    gaps, seen, hidden = run.read("gaps"), [], 0
    for key, moment, window in (
        ("early", early, []),
        ("late", late, ["--from", utc(late - 2), "--to", utc(late + 3)]),
    ):
        print(run.causeline("trace", "--key", key, *window))
        story = run.story("--key", key, *window)
        events, losses, stored = (
            len(story["matches"]),
            over(story["losses"], moment),
            over(gaps, moment),
        )
        if not events and not stored:
            give_up(f"the order {key} has neither events nor a gap")
        hidden += not events and not losses
        seen.append(
            f"{key}: {events} events, {losses} LOSS lines and {stored} stored gaps at its time"
        )
print(f"{hidden} of 2 stories hide their loss ({'; '.join(seen)})")
sys.exit(1 if hidden else 0)
