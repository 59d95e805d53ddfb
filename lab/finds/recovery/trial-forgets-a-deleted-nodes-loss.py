#!/usr/bin/env python3
"""
Promise (docs/traffic.md): a trial's verdicts are those of an installed rule, and a loss is its gap.

Node `lost` stops being heard, receives five Cancels and is killed. Node `ferry` receives the five
Releases at the same time, so each is a race. The operator declares `lost` gone. Two hours later
`retention --nodes 1h` deletes it, while the archive still has that time. A trial of that time must
not say that the five held.

CONTROL=1 sets no retention. libfaketime stands for the two hours.
"""

import json
import signal
import sys
import time

sys.dont_write_bytecode = True
from ferry import FerryRig
from harness.later import require_later, restart_later
from harness.processes import send_signal
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.upkeep import App

RULE = """rule apart {
  when Dock receives Release(id: s)
  must not be concurrent with Dock receives Cancel(id: s) within 2s
}
"""


def written(moment: float) -> str:
    return time.strftime("%FT%TZ", time.gmtime(moment))


def tried() -> dict:
    period = "--from", written(began), "--to", written(ended)
    done = rig.run("rules", "try", rig.file("tried.rules", RULE), *period, "--json", quiet=True)
    result = json.loads(done.stdout) if done.returncode == 0 else give_up(done.text)
    names = "triggers", "held", "violated", "unchecked", "cannotBeJudged"
    say({it: result.get(it) for it in names}, "gaps:", [it["reason"] for it in result["gaps"]])
    return result


with FerryRig() as rig:
    rig.begin("show id\n")
    ferry = rig.ferry
    lost = App("lost", [*rig.java("lost", ""), "Ferry"], rig.work / "lost.out")
    rig.programs.append(lost)
    lost.wait_for("READY")
    wait_for(lambda: len(rig.status()["nodes"]) == 2, 30)
    rig.do("cancel", range(100, 101))
    rig.settle(4)
    send_signal(lost.agent_pid(), signal.SIGSTOP)
    time.sleep(4)
    began = time.time() - 1
    rig.do("release", range(5))
    rig.ferry = lost
    rig.do("cancel", range(5))
    time.sleep(3)
    ended = time.time()
    time.sleep(4)
    # Else its agent would ship what the other leaves.
    ferry.signal(signal.SIGKILL)
    lost.signal(signal.SIGKILL)
    rig.settle(8)
    rig.run("nodes", "gone", "lost")
    rig.settle(3)
    restart_later(rig, 7200)
    require_later(rig, 7200)
    if tried()["unchecked"] != 5:
        give_up("before any retention the five were not unchecked")
    if not CONTROL:
        rig.run("retention", "--nodes", "1h", quiet=True)
        if not wait_for(lambda: len(rig.status()["nodes"]) == 1, 90):
            give_up("the node was not deleted")
    after = tried()
print(f"{after['held']} of 5 races held")
sys.exit(1 if after["held"] else 0)
