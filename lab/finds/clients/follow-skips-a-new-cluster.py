#!/usr/bin/env python3
"""`reports --follow` runs on while its local cluster is removed and made again on the same ports.
CONTROL=1 restarts the cluster but keeps its folder."""

import json
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.till import PAID, TillRun, until

with TillRun() as run:

    def printed():
        return [json.loads(line)["bindings"]["o"] for line in out.read_text().splitlines()]

    out = run.work / "follow"
    run.up(PAID, 1)
    run.start(
        ["./causeline", "reports", "--follow", "--json", "--dir", run.dir],
        stdout=out.open("w"),
        stderr=subprocess.DEVNULL,
    )
    shop = run.shop("shop")
    shop.tell("bads old 50")
    until("50 printed reports", 60, lambda: out.read_text().count("\n") == 50)
    shop.stdin.close()
    shop.wait()
    time.sleep(3)
    run.cli("down")
    if not CONTROL:
        shutil.rmtree(run.dir)
    run.up(PAID, 1)
    shop = run.shop("shop")
    time.sleep(5)
    shop.tell("bads new 60")
    until("60 more reports", 60, lambda: run.get("status")["reports"] == (110 if CONTROL else 60))
    time.sleep(10)
    new = sum(order.startswith("new") for order in printed())
print(f"the follower printed {new} of 60 new reports")
sys.exit(0 if new == 60 else 1)
