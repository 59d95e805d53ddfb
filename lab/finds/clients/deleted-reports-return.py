#!/usr/bin/env python3
"""Reports are deleted while another application node is paused, and then that node resumes.
With FAULT=monitor, one monitor is killed just after the deletion instead. CONTROL=1 has no fault."""

import json
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.api import http
from harness.processes import only_child
from harness.script import CONTROL
from harness.setups.till import TillRun, until

FAULT = "none" if CONTROL else os.environ.get("FAULT", "node")
RULES = "rule unpaid {\n  never Till sends Ship(order: o)\n}\n"

with TillRun() as run:

    def stored():
        return {json.loads(line)["id"] for line in run.cli("reports", "--json").stdout.splitlines()}

    run.up(RULES)
    shop, other = run.shop("shop"), run.shop("other")
    run.await_steady()
    frozen = [other.pid, only_child(other.pid)] if FAULT == "node" else []
    for pid in frozen:
        run.pause(pid)
    time.sleep(8)
    shop.tell("bads order 100")
    until("100 reports", 30, lambda: run.get("status")["reports"] == 100)
    if FAULT == "monitor":
        deleted = {it["id"] for it in run.get("reports?chains=false")["reports"]}
        print(http(f"{run.url(0)}/api/v1/reports/delete", {"ids": sorted(deleted)}))
        os.kill(run.pid((run.leader() + 1) % 5), signal.SIGKILL)
    else:
        time.sleep(20)
        deleted = stored()
        print(run.cli("reports", "delete", "--all").stdout.strip())
        time.sleep(3)
        assert not stored()
    for pid in frozen:
        run.resume(pid)
    time.sleep(20)
    back = stored() & deleted
print(f"{len(back)} of {len(deleted)} deleted reports came back")
sys.exit(1 if back else 0)
