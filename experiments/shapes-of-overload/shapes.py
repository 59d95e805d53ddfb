#!/usr/bin/env python3
"""Overloads the monitors in one shape, lets them drain, and checks every answer with `causeline verify`.

    PYTHONPATH=lab/finds:lab/finds/overload experiments/shapes-of-overload/shapes.py SHAPE

RATE, SEED, CORES and HEAP change the run. It exits 1 if an answer is wrong, late or missing, or the
backlog does not drain. CONTROL=1 leaves out what is done to the monitors, and `hot-key`'s hot rules.
"""

import json
import re
import sys
from typing import Any


sys.dont_write_bytecode = True
from harness.script import CONTROL, say  # type: ignore[import]
from harness.setups.overload import rules  # type: ignore[import]
from stressed import Stressed, setting  # type: ignore[import]

SHAPE, RATE, CORES = sys.argv[1], setting("RATE", 40_000), setting("CORES", 3)
BURST = f"--burst {setting('BURST', 10)} --burst-start 10 --burst-seconds 20"


def plan(c: Any) -> Any:
    """The simulator's options, the rules, and what happens at which second."""
    squeezes = [
        step
        for at in range(20, 60, 8)
        for step in ((at, lambda: c.confine(1)), (at + 5, lambda: c.confine(CORES)))
    ]
    two_die = [(30, lambda: c.kill(1, 3)), (50, lambda: c.start([1, 3]))]
    in_turn = [
        step
        for turn, monitor in enumerate((0, 2, 4, 1))
        for step in (
            (24 + 8 * turn, lambda it=monitor: c.kill(it)),
            (28 + 8 * turn, lambda it=monitor: c.start([it])),
        )
    ]
    freeze = [(30, lambda: c.pause(2)), (48, lambda: c.resume(2))]
    return {
        "squeezes": ("--slow-hops", rules("untuned"), squeezes),
        "two-die": (f"{BURST} --old-acks 15", rules("reference"), two_die),
        "seven": (f"{BURST} --awkward", rules("reference"), two_die),
        "in-turn": (f"{BURST} --slow-hops", rules("teams"), in_turn),
        "freeze": (f"{BURST} --awkward", rules("relations"), freeze),
        "hot-key": (BURST, rules("paid-release") + ("" if CONTROL else rules("hot-keys")), []),
        "hot-key-two-die": (BURST, rules("paid-release") + rules("hot-keys"), two_die),
        "late-node": (f"{BURST} --pause 3=12 --pause-seconds 14", rules("reference"), two_die),
    }[SHAPE]


with Stressed(CORES, setting("HEAP", "1g")) as c:
    c.members = list(range(7 if SHAPE == "seven" else 5))
    options, text, steps = plan(c)
    c.up()
    load = f"--rate {RATE} --ramp 10 --seconds 45 --bug-rate 0.004 --seed {setting('SEED', 1)}"
    sim = c.sim(f"{load} {options}", text, heap="1500m")
    drained = c.watch(
        lambda row: sim.poll() is not None and max(row["lags"]) < 3 and not row["late"],
        setting("LIMIT", 240),
        every=10,
        steps=[] if CONTROL else steps,
    )
    say("drained" if drained else "NOT DRAINED", c.line())
    c.reasons()
    c.complaints()
    verdict = c.verify("--wait", 30, heap="4g")
    shown = {name: it for name, it in verdict.items() if not isinstance(it, list)}
    say("\n".join([json.dumps(shown), *verdict.get("details", ())[:8]]))
    for rule in verdict.get("rules", ()):
        if rule["reported"] != rule["violations"]:
            say(rule)
    for monitor in c.members:
        shares = re.findall(r"now takes (\d+)%", c.log_of(monitor))
        say(f"monitor {monitor} set its share to", *shares or ["nothing else"])
wrong = ("missed", "false", "falseLinks", "shortChains", "late", "changed")
sys.exit(2 if "error" in verdict else 1 if not drained or any(map(verdict.get, wrong)) else 0)
