#!/usr/bin/env python3
"""One gap holds many suspects with long chains. A client then pages through `changes` on two of six
monitors, one with a vote and one without. CONTROL=1 has short chains."""

import json
import sys

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL
from harness.setups.till import SUSPECT_RULES, TillRun, long_suspects


def read_feed(index):
    after = failures = largest = 0
    while failures < 3:
        status, text = http(f"{run.url(index)}/api/v1/changes?after={after}", timeout=30)
        failures = 0 if status == 200 else failures + 1
        if status == 200:
            page = json.loads(text)
            after, largest = page["next"], max(largest, len(text))
            if not page["more"]:
                break
    print(
        f"monitor {index}: reached position {after}, largest page {largest / 1e6:.1f} MB, last answer {status}"
    )
    return status


with TillRun() as run:
    run.up(SUSPECT_RULES, 6)
    print(f"the largest gap holds {long_suspects(run, 2 if CONTROL else 600)} suspects")
    voter, other = read_feed(0), read_feed(5)
    log = (run.dir / "monitor-5" / "monitor.log").read_text(errors="replace").splitlines()
    print(
        next(
            (line[:260] for line in log if "exceeds the maximum" in line), "its log names no limit"
        )
    )
print(f"the feed ends with {voter} on a voter, and with {other} on the monitor with no vote")
sys.exit(0 if other == 200 else 1)
