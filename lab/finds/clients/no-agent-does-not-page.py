#!/usr/bin/env python3
"""One monitor is out of the cluster but still runs and is scraped. Then the only application exits,
and CauselineNoAgent should page after 2 minutes. CONTROL=1 leaves the monitor in the cluster."""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import TillRun, prometheus, until

with TillRun() as run:
    run.up()
    shop = run.shop("shop")
    run.await_steady()
    query = prometheus(run)
    if not CONTROL:
        run.cli("monitors", "remove", f"127.0.0.1:{PORT + 16}")
        time.sleep(5)
    shop.stdin.close()
    until("the exit", 30, lambda: run.get("status")["nodes"][0]["state"] == "exited")
    firing = 'ALERTS{alertname="CauselineNoAgent",alertstate="firing"}'
    paged = until("", 170, lambda: time.sleep(2) or query(firing), must=False)
    print("live nodes:", [it["value"][1] for it in query('causeline_nodes{state="live"}')])
    print("alerts:", [it["metric"]["alertname"] for it in query("ALERTS")])
print("CauselineNoAgent", "paged" if paged else "did not page in 170 s with no application")
sys.exit(0 if paged else 1)
