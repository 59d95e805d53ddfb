#!/usr/bin/env python3
"""
Follows docs/deployment.md to change the authority with no break: add the new one to every ca.pem,
replace the certificates, and take the old one out. The cluster must go on, with no gap.
CONTROL=1 leaves the old authority in.
"""

import sys

sys.dont_write_bytecode = True
import os
import shutil
import time

from harness.script import CONTROL, instant, say
from harness.setups.upkeep import PAID, ROLES, SecureRig


def put(name, content):
    for role in ROLES:
        draft = rig.keys / role / "draft"
        draft.write_bytes(content(role))
        draft.chmod(0o600)
        os.replace(draft, rig.keys / role / name)


def watch(limit):
    """The longest time in which no monitor served reports."""
    end, served, longest = time.time() + limit, time.time(), 0
    while time.time() < end:
        if any(rig.get(index, "reports?limit=1") for index in rig.members):
            served = time.time()
        longest = max(longest, time.time() - served)
        time.sleep(0.5)
    return longest


with SecureRig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    time.sleep(8)
    began = time.time()
    old = (rig.issued / "monitor/ca.pem").read_bytes()
    shutil.rmtree(rig.issued)
    rig.issue()
    new = (rig.issued / "monitor/ca.pem").read_bytes()
    put("ca.pem", lambda role: old + new)
    say("both authorities are trusted; longest break:", round(watch(8)))
    for name in "key.pem", "cert.pem":
        put(name, lambda role: (rig.issued / role / name).read_bytes())
    say("the certificates are replaced; longest break:", round(watch(15)))
    if not CONTROL:
        put("ca.pem", lambda role: new)
    longest = watch(40)
    say("the old authority is out; longest break:", round(longest))
    rig.show_problems()
    say(app.warnings())
    gaps, result = [], {}
    if rig.await_ready(limit=5):
        gaps = [gap for gap in rig.listed("gaps") if instant(gap["from"]) > began - 5]
        rig.show_gaps()
        result = rig.check(app)
print(f"no monitor served reports for {longest:.0f} s;", end=" ")
print(f"{len(gaps)} gaps" if result else "the cluster has not come back")
sys.exit(0 if result and longest < 5 and not gaps and not result["silent"] else 1)
