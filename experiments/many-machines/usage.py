#!/usr/bin/env python3
"""Prints a monitor's processor time every 5 s, by thread, in percent of a core.    usage.py PID"""

import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

STEP = 5
process = Path("/proc", sys.argv[1])
# A thread that has ended keeps its last count.
threads: dict[Path, tuple[str, int]] = {}


def ticks(stat: Path) -> tuple[str, int]:
    head, _, rest = stat.read_text().rpartition(")")
    name = head.partition("(")[2].removeprefix("causeline-")[:4].split()[0]
    return name, sum(map(int, rest.split()[11:13]))


def read() -> Counter[str]:
    totals = Counter({"all": ticks(process / "stat")[1]})
    for stat in process.glob("task/*/stat"):
        with suppress(OSError):
            threads[stat] = ticks(stat)
    for name, used in threads.values():
        totals[name] += used
    machine = Path("/proc/stat").read_text().split()
    totals.update({"IDLE": int(machine[4]), "DISK": int(machine[5]), "STOLEN": int(machine[8])})
    return totals


with suppress(OSError):
    time.sleep(STEP - time.time() % STEP)
    before = read()
    while True:
        time.sleep(STEP - time.time() % STEP)
        after = read()
        grown = after - before
        used = (f"{name}={n // STEP}" for name, n in grown.most_common() if n >= 2 * STEP)
        print(round(time.time()), grown["all"] / STEP, *used, flush=True)
        before = after
