#!/usr/bin/env python3
"""
Promise (docs/losses.md): a peer with no agent is a gap until it is known to have gone.

Of two members only one has the agent, and it exits while the monitors are stopped for the upgrade from
0.6.0. The other runs on and breaks a rule. CONTROL=1 has the present release from the start.
"""

import sys

sys.dont_write_bytecode = True
from five_monitors import Run

from harness.builds import build_release
from harness.script import CONTROL, give_up, say
from harness.setups.fleet import missed

RULES = "rule no-release {\n  never any receives Release(k: k)\n}\n"
KEYS = [f"order-{number}" for number in range(20)]


class Upgrade(Run):
    def set_up(self):
        self.members, self.present = [0], self.program
        old = None if CONTROL else build_release("0.6.0", self.work)
        self.program = str(old / "causeline") if old else self.present
        super().set_up()
        self.home = old or self.home


with Upgrade(RULES) as run:
    peer = run.member("peer", 0, agent=None)
    peer.wait_for("up")
    canary = run.member("canary", 1)
    canary.wait_for("up", 2)
    run.settle(10)
    if not any("has no agent" in gap["reason"] for gap in run.gaps()):
        give_up("the member with no agent never became a gap")
    run.stop()
    canary.process.terminate()
    canary.process.wait()
    canary.end()
    run.program = run.present
    run.start()
    run.await_ready()
    run.settle(15)
    peer.tell("\n".join(f"{key} Release@own:dock" for key in KEYS))
    peer.wait_for("got Release", len(KEYS))
    run.settle(11)
    gaps = run.gaps()
    say("open:", [gap["reason"] for gap in gaps if not gap.get("to")])
    silent = missed(run, run.reports(), gaps, "no-release", "Release", KEYS)

print(f"Of {len(KEYS)} violations on the member with no agent, {len(silent)} lie under no gap")
sys.exit(1 if silent else 0)
