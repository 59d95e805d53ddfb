#!/usr/bin/env python3
"""Four members with no agent are replaced in turn by ones that have it. No gap may stay open.

The first monitored member is restarted halfway. CONTROL=1 leaves that out.
"""
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up
from harness.setups.fleet import FleetRun

RULES = "rule no-release {\n  never any receives Release(k: k)\n}\n"

with FleetRun(RULES) as run:

    def join(name, number, seed, agent=""):
        member = run.start(name, number, seeds=[seed], options=["-Dbare=true"], agent=agent)
        member.wait_for("up")
        time.sleep(6)
        return member

    def leave(member):
        member.tell("leave")
        member.wait_for("ended")
        member.process.terminate()
        member.process.wait()

    old = [join(f"old-{number}", number, 0, None) for number in range(4)]
    first = join("new-0", 4, 0)
    if not any("has no agent" in gap["reason"] for gap in run.read("gaps")):
        give_up("the members with no agent never became a gap")
    leave(old[2])
    if not CONTROL:
        leave(first)
        join("new-0", 4, 0)
    for number in (3, 0, 1):
        join(f"new-{number + 1}", 5 + number, 4)
        leave(old[number])
    time.sleep(8)
    gaps = run.settle(20)[1]
    print(run.causeline("gaps"))

still_open = [gap for gap in gaps if not gap.get("to")]
print(f"{len(still_open)} of {len(gaps)} gaps are still open")
sys.exit(1 if still_open else 0)
