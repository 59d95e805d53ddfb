#!/usr/bin/env python3
"""burst-goodput: far past their limit, monitors judge much less than at it, and may not catch up.

Promises: a backlog is checked in order, a burst of L times the capacity delays a report by L - 1 s
for each second, and nothing moves between monitors that are equally short of time (docs/monitors.md).

Five monitors warm up on three cores under a tape of the reference load, and are then left two. With
those they judge about CAPACITY (600,000) messages a second; FACTOR=1.25 shows the figure on another
machine. Then comes a burst of FACTOR (6) times that, for LENGTH (12) seconds. The backlog must drain
in at most twice the time that the capacity allows, and no node may be taken for silent. With the
argument `pace`, they must also judge 80% of the capacity until then. It needs 4 cores, 10 GB of
disk, and up to eight minutes.
CONTROL=1 has a burst of 0.8 times the capacity. SEED fixes the flows, and
TAPE names a folder that keeps the tape for further runs with the same settings.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.processes import execute
from harness.script import CONTROL, give_up, say, wait_for
from stressed import Stressed, setting

BASE, BURST_AT, CAPACITY = 150_000, 60, setting("CAPACITY", 600_000)
FACTOR = 0.8 if CONTROL else setting("FACTOR", 6.0)
LENGTH = setting("LENGTH", 12 if FACTOR > 3 else 20)
RATE, END = FACTOR * CAPACITY, BURST_AT + LENGTH
IDEAL = max(0, FACTOR - 1) * LENGTH

with Stressed(3, setting("HEAP", "1500m")) as c:
    tape = setting("TAPE", str(c.work / "tape"))
    load = f"--nodes 100 --rate {BASE} --actors 300000 --ramp 30 --seconds {35 + LENGTH}"
    load += f" --seed {setting('SEED', 1)}"
    burst = f"--burst {RATE / BASE:g} --burst-start 30 --burst-seconds {LENGTH}"
    cores = ",".join(map(str, c.own + c.rest))
    if not Path(tape).exists():
        record = ["tape", "record", tape, *f"{load} {burst}".split()]
        execute("taskset", "-c", cores, c.program, *record)
    c.up()
    player = c.spawn(
        "truth",
        "tape",
        "play",
        tape,
        "--truth",
        c.work / "truth",
        "--threads",
        2,
        "--json",
        heap="1g",
    )
    if not wait_for((c.work / "truth/clock-offset").exists, 60, 0.05):
        give_up(f"the tape did not start: {c.achieved()}")
    c.began = time.time() + 1
    allowed = 2 * IDEAL + 20
    drained = c.watch(
        lambda row: row["t"] > END and row["judged"] > END,
        END + allowed + setting("FOLLOW", 0),
        steps=[(BURST_AT - 3, lambda: c.confine(2)), *c.profiles()],
    )
    c.reasons()
    c.complaints()
    last = c.rows[-1]
    goodput = RATE * (min(END, last["judged"]) - BURST_AT) / (last["t"] - BURST_AT)
    silent = max(row["silent"] for row in c.rows)
    say(
        f"Offered {RATE:,.0f} a second; judged {goodput:,.0f}, or {goodput / CAPACITY:.0%} of the capacity.",
        f"Up to {silent} nodes were silent.",
        f"{last['t'] - END:.0f} s after the burst it was {'drained' if drained else 'not drained'},",
        f"where the capacity allows {IDEAL:.0f} s. The greatest lag was {max(max(it['lags']) for it in c.rows):.0f} s.",
    )
kept_pace = CONTROL or sys.argv[1:] != ["pace"] or goodput >= 0.8 * CAPACITY
sys.exit(0 if drained and last["t"] - END <= allowed and kept_pace and not silent else 1)
