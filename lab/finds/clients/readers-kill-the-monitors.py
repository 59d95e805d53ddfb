#!/usr/bin/env python3
"""One gap holds many suspects with long chains. READERS (8) clients then read `stream` from the start,
and move to the next monitor when theirs ends. MEMORY (512m) is each heap. CONTROL=1 has short chains."""

import os
import sys
import threading
import time
from http.client import HTTPException

sys.dont_write_bytecode = True
from harness.api import OPENER
from harness.script import CONTROL
from harness.setups.till import SUSPECT_RULES, TillRun, long_suspects

READERS = int(os.environ.get("READERS", 8))


def follow(deadline):
    position, index = "0", 0
    while time.time() < deadline:
        try:
            with OPENER.open(
                f"{run.url(index % 5)}/api/v1/stream?after={position}", timeout=30
            ) as stream:
                named = position
                for line in stream:
                    if line.startswith(b"id: "):
                        named = line[4:].strip().decode()
                    elif line == b"\n":
                        position = named
                    if time.time() > deadline:
                        return
        except (OSError, HTTPException):
            time.sleep(0.2)
        index += 1


with TillRun() as run:

    def dead():
        return [
            it
            for it in run.dir.glob("monitor-*/monitor.log")
            if "OutOfMemoryError" in it.read_text(errors="replace")
        ]

    run.up(SUSPECT_RULES)
    print(
        f"the largest gap holds {long_suspects(run, 2 if CONTROL else 600)} suspects; {len(dead())} monitors have died so far"
    )
    end = time.time() + 45
    for _ in range(READERS):
        threading.Thread(target=follow, args=(end,), daemon=True).start()
    time.sleep(45)
    print(run.cli("status", check=False).stdout.partition("\n")[0])
    died = len(dead())
print(f"{died} of 5 monitors died of OutOfMemoryError under {READERS} readers")
sys.exit(1 if died else 0)
