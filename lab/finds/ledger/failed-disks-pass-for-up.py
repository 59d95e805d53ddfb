#!/usr/bin/env python3
"""Every write of two voters fails, so they leave the ledger, and the stop of any other would stop the
cluster. An alert should say so within 150 s. CONTROL=1 kills the two instead."""

import os
import resource
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.api import http
from harness.script import CONTROL
from harness.setups.till import TillRun, prometheus, until

with TillRun() as run:
    run.up()
    run.shop("shop").tell("good first")
    run.await_steady()
    query = prometheus(run)
    for index in (3, 4):
        if CONTROL:
            os.kill(run.pid(index), signal.SIGKILL)
        else:
            resource.prlimit(run.pid(index), resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    until("their leaving", 60, lambda: len(query("causeline_ready == 1")) == 3)
    alerts = until("", 150, lambda: time.sleep(2) or query('ALERTS{alertstate="firing"}'), False)
    status = run.get("status")
    print("states:", [it["state"] for it in status["monitors"]], "warning:", status.get("warning"))
    print("steady:", [http(f"{run.url(index)}/api/v1/steady")[0] for index in range(5)])
    print("alerts:", [it["metric"]["alertname"] for it in query("ALERTS")])
sys.exit(0 if alerts else 1)
