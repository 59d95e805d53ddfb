#!/usr/bin/env python3
"""In a burst, a hot key's partition goes from monitor to monitor, and makes another rule late.

Promises (docs/monitors.md): a costly clause gives way from 2 s behind, and in a burst "one that
dominates". A slow monitor passes work on so that checking catches up.

Five monitors on three cores check `paid-release`, beside two rules that each have one key. The load
is RATE (45,000) messages a second, and ten times that for 20 s. No report of `paid-release` may take
over 10 s. It needs 5 cores and two minutes. CONTROL=1 leaves the two hot rules out.
"""

import re
import sys

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, say
from harness.setups.overload import rules
from stressed import Stressed, setting

with Stressed(3, "640m") as c:
    c.up()
    sim = c.sim(
        f"--rate {setting('RATE', 45_000)} --ramp 10 --seconds 45 --bug-rate 0.004"
        f" --burst 10 --burst-start 10 --burst-seconds 20 --seed {setting('SEED', 1)}",
        rules("paid-release") + ("" if CONTROL else rules("hot-keys")),
    )
    c.watch(lambda row: sim.poll() is not None and max(row["lags"]) < 3, 150, every=10)
    delays, after = {}, 0
    while (page := c.ask(f"changes?kinds=report&limit=500&after={after}"))["more"]:
        after = page["next"]
        for report in (it["report"] for it in page["changes"]):
            if report["rule"] == "paid-release":
                took = instant(report["acknowledgedAt"]) - instant(report["settledAt"])
                delays[report["id"]] = took
    changes = sum(len(re.findall("now takes", c.log_of(it))) for it in c.members)
    unchecked = c.total("unchecked")
if not delays:
    give_up("paid-release had no report")
late = sum(it > 10 for it in delays.values())
say(
    f"{late} of {len(delays)} reports of paid-release took over 10 s, the slowest {max(delays.values()):.1f} s.",
    f"The monitors changed their shares {changes} times, and left {unchecked} triggers unchecked.",
)
sys.exit(1 if late else 0)
