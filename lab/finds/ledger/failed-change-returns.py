#!/usr/bin/env python3
"""A change that was answered with a failure is applied long afterwards, over later changes that were acknowledged.

With `pause` the monitor that was asked is frozen. With `cut`, which needs root, it is cut off from the other monitors.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.faults import FaultyCluster

how = (sys.argv[1:] or ["pause"])[0]


def rules(name):
    return {
        "name": "my.rules",
        "text": f"rule {name} {{\n  when Dock sends DockRelease(shipment: s)\n"
        "  must be preceded by Payment(s) sends CaptureAck(shipment: s) within 1m\n}\n",
    }


with FaultyCluster(network=how == "cut") as c:
    c.start(c.members)
    c.await_ready(path="steady")
    victim = (c.leader() + 1) % 5
    others = [i for i in c.members if i != victim]
    operator = c.client(victim, timeout=12)
    assert operator.call("rules", rules("first"))[0] == 200
    basis = operator.basis()
    c.pause(victim) if how == "pause" else c.cut([victim], others)
    if not CONTROL:
        say(
            "the faulty monitor is asked to install `second`:",
            *operator.call("rules", rules("second"), basis=basis),
        )
    operator.close()
    for name in ("second", "third"):
        code, answer = c.call(others[0], "rules", rules(name))
        say(
            f"a sound monitor is asked to install `{name}`:", code, "version", answer.get("version")
        )
        assert code == 200
    time.sleep(20)
    c.resume(victim) if how == "pause" else c.heal()
    c.await_ready()
    time.sleep(3)
    answer = c.call(others[0], "rules")[1]
    installed = answer["text"].split()[1]
    print(
        f"the last acknowledged rule is `third`, and the installed one is `{installed}`, version {answer['version']}"
    )
    sys.exit(0 if installed == "third" else 1)
