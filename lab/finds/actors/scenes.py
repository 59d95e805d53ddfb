#!/usr/bin/env python3
"""guest-2 to guest-10: runs in which the agent loses or invents an order, a cause or a value.

The promise (docs/semantics.md): held and violated are said only if they are true. Each scene of
Scenes.java is played four times. Its correct flows must get no report, and its violations a report
or a gap.

    scenes.py SCENE

| Scene           | The situation                                     | With CONTROL=1              |
| router          | A race passes a pool that a set-up returns        | The pool has no set-up      |
| stashedStop     | A stashed message stops its actor                 | It is not stashed           |
| regionShutdown  | A region is asked to shut down, so entities stop  | The stop goes to the entity |
| remoteChild     | A parent finds its child on another node gone     | The child is local          |
| stashAndUnstash | A handler stashes, unstashes another, and sends   | It does not stash its own   |
| snapshot        | A command comes while a snapshot is being saved   | It comes earlier            |
| lookAndStash    | A parent finds its child gone, and stashes a job  | It does not stash           |
| mediator        | A mediator's only recipient has stopped           | No mediator is used         |
| liveMap         | A message has a map that another thread changes   | It has a copy               |
"""

import sys
from pathlib import Path

from harness.reports import covers_rule, reported
from harness.script import give_up
from harness.setups.programs import ProgramRun

ORDER = "when any sends Then(k: k) must be preceded by any sends First(k: k) within 5s"
CAUSE = "when any sends Then(k: k) must be caused by any sends First(k: k) within 5s"
OTHER_CAUSE = CAUSE.replace("First", "Other")
ENTRIES = "never any sends Stock(k: k, bays[].key: a, bays[].value: b) where a != b"
RULES = {
    "router": {"broken": ORDER},
    "stashedStop": {"kept": CAUSE, "broken": OTHER_CAUSE},
    "regionShutdown": {"kept": ORDER},
    "remoteChild": {"kept": ORDER},
    "stashAndUnstash": {"kept": CAUSE, "broken": OTHER_CAUSE},
    "snapshot": {"kept": CAUSE, "broken": OTHER_CAUSE},
    "lookAndStash": {"kept": ORDER},
    "mediator": {"kept": ORDER},
    "liveMap": {"kept": ENTRIES},
}


class Run(ProgramRun):
    def start_monitors(self, memory: str, *options: object) -> None:
        super().start_monitors(memory, "--monitors", 1, *options)


scene = sys.argv[1]
text = "\n".join(f"rule {name} {{ {body} }}" for name, body in RULES[scene].items())

with Run(text, str(Path(__file__).resolve().with_name("Scenes.java"))) as run:
    own = seed = run.port(10)
    if scene == "remoteChild":
        seed = run.port(11)
        run.start("peer", "Scenes", "peer", seed, seed, run.work).wait_for("up")
    app = run.start("yard", "Scenes", scene, own, seed, run.work)
    app.wait_for("done")
    reports, gaps = run.settle(3)
    flows = set(app.lines("then"))

if len(flows) != 4:
    give_up(f"{len(flows)} of 4 flows ended")
false = reported(reports, "kept")
owed = "broken" in RULES[scene] and not any(covers_rule(gap, "broken") for gap in gaps)
missed = flows - reported(reports, "broken") if owed else set()
assuming = sum(bool(it.get("assumptions")) for it in reports if it["rule"] == "kept")
print(f"Of 4 flows, {len(false)} were falsely reported, and {len(missed)} missed in silence")
print(f"{assuming} false reports name an assumption; {len(gaps)} gaps")
if not (false or missed) and any(not gap.get("keys") for gap in gaps):
    give_up("a gap covers every key")
sys.exit(1 if false or missed else 0)
