#!/usr/bin/env python3
"""
The operator switches rules of a large file off, one after the other, while an application breaks another rule once a second.
RULES, CLAUSES and SWITCHES set the sizes, and AT_ONCE how many are sent together.
COMMAND=1 uses `causeline off rule` in place of the API. CONTROL=1 switches only one off.
"""

import sys

sys.dont_write_bytecode = True
import json
import os
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness.api import change_headers
from harness.script import CONTROL, PORT, instant, say, wait_for
from harness.setups.upkeep import PAID, Rig

RULES, CLAUSES, SWITCHES = (
    int(os.environ.get(*each)) for each in (("RULES", 199), ("CLAUSES", 12), ("SWITCHES", 40))
)


def other_rule(number):
    clauses = "".join(
        f"  must be followed by Truck(t) sends Step{number}x{at}(id: s, kg: k) where k > 0 within 9s\n"
        for at in range(CLAUSES)
    )
    return (
        f"rule other-{number} {{\n  when Dock sends Other{number}(id: s, truck: t)\n{clauses}}}\n"
    )


def switch_off(name):
    if os.environ.get("COMMAND") == "1":
        rig.run("off", "rule", name, quiet=True)
        return
    body = json.dumps({"scope": "rule", "name": name, "on": False}).encode()
    address = f"http://127.0.0.1:{PORT + 3}/api/v1/switches"
    while True:
        request = urllib.request.Request(address, body, change_headers(address))
        try:
            urllib.request.urlopen(request, timeout=15).close()
            return
        except urllib.error.HTTPError as refusal:
            if refusal.code != 503:
                raise


def lag():
    status = rig.status()
    lags.append(instant(status["now"]) - instant(status["checkedThrough"]))
    return lags[-1]


with Rig() as rig:
    # The rig's monitors use only the first compiler, and this is a matter of speed.
    os.environ["_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=4"
    rig.start()
    del os.environ["_JAVA_OPTIONS"]
    rig.require_ready()
    rig.apply(PAID + "".join(map(other_rule, range(RULES))))
    app = rig.app("shop", 1000)
    lags = []
    time.sleep(15)
    if not wait_for(lambda: lag() < 2 and rig.status()["reports"], 60):
        sys.exit(print("checking is not current, so the run shows nothing") or 2)
    began, lags = time.time(), []
    with ThreadPoolExecutor(int(os.environ.get("AT_ONCE", "1"))) as pool:
        for _ in pool.map(switch_off, [f"other-{at}" for at in range(1 if CONTROL else SWITCHES)]):
            lag()
    say(f"the switches took {time.time() - began:.0f} s")
    time.sleep(12)
    wait_for(lambda: lag() < 3 or lags[-1] > 40, 45)
    now = time.time()
    reported = {report["bindings"]["s"] for report in rig.listed("reports")}
    gaps = [gap for gap in rig.listed("gaps") if "paid" in gap["rules"]]
    untold = [
        key
        for key, bad, at in app.flows()
        if bad and began < at < now - 10 and key not in reported
        if not any(
            instant(gap["from"]) <= at and (not gap.get("to") or at <= instant(gap["to"]))
            for gap in gaps
            if not gap.get("beforeJoining")
        )
    ]
    say("the monitors are", [monitor["state"] for monitor in rig.status()["monitors"]])
print(
    f"checkedThrough was up to {max(lags):.0f} s old."
    f" {len(untold)} violations that are over 10 s old have neither a report nor a gap"
)
sys.exit(1 if untold or max(lags) > 11 else 0)
