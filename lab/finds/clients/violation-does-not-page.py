#!/usr/bin/env python3
"""A trigger's window holds a short loss, and the forbidden event comes after that loss. The loss is
`off node` and `on node`, or with FAULT=kill the death of another JVM. CONTROL=1 has no loss.
It needs `prometheus` on the PATH, or its path in PROMETHEUS."""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL
from harness.setups.till import TillRun, prometheus, until

KILL = os.environ.get("FAULT") == "kill"
RULES = f"""rule stays-put {{
  when Dock receives Ask(order: o)
  must not be {"concurrent with" if KILL else "followed by"} Dock receives Ship(order: o) within 10m
}}
"""
ALERT = "CauselineAssumedViolation" if KILL else "CauselineViolation"

with TillRun() as run:
    run.up(RULES)
    shop = run.shop("shop")
    shipper, doomed = (run.shop("second"), run.shop("third")) if KILL else (shop, None)
    query = prometheus(run)
    for order in range(20):
        shop.tell(f"ask {order}")
    time.sleep(3)
    if KILL and not CONTROL:
        doomed.kill()
    elif not CONTROL:
        run.cli("off", "node", "shop")
        run.cli("on", "node", "shop")
    time.sleep(15)
    for order in range(20):
        shipper.tell(f"bad {order}")
    until("20 reports", 30, lambda: run.get("status")["reports"] == 20)
    assuming = [it for it in run.get("reports?chains=false")["reports"] if it.get("assumptions")]
    fired = until("the alert", 45, lambda: query(f'ALERTS{{alertname="{ALERT}"}}'), must=False)
    counts = run.counts("stays-put")
    print("counts:", {name: counts[name] for name in ("triggers", "violated", "unchecked")})
    print(
        "alerts:",
        sorted(
            f"{it['metric']['alertname']} {it['metric']['alertstate']}" for it in query("ALERTS")
        ),
    )
print(f"20 reports, of which {len(assuming)} assume something; {ALERT} fired: {bool(fired)}")
sys.exit(0 if fired else 1)
