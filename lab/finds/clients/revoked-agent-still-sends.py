#!/usr/bin/env python3
"""An agent's certificate has leaked, and nothing but a new authority shuts it out.

A shop runs with it. The certificate is renewed for a second shop, and the old one is revoked. The
first shop's violations must then bring no report, and the second's must. CONTROL=1 revokes nothing,
and both must be reported."""

import json
import shutil
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say, wait_for
from harness.setups.till import TillRun
from harness.up import causeline

with TillRun() as run:
    run.up("rule shipped { never Till sends Ship(order: o) }", 1, "--tls")
    credentials, leaked = run.dir / "credentials", run.work / "leaked"
    shutil.copytree(credentials / "agent", leaked)
    (credentials / "agent/cert.pem").unlink()
    causeline("credentials", credentials)
    flag = run.agent_flag
    run.agent_flag = lambda name: flag(name).replace(str(credentials / "agent"), str(leaked))  # type: ignore[method-assign]
    old = run.shop("old")
    run.agent_flag = flag  # type: ignore[method-assign]
    new = run.shop("new")

    def is_reported(order: str, seconds: float) -> bool:
        return bool(wait_for(lambda: order in json.dumps(run.read("reports")), seconds))

    time.sleep(4)
    old.tell("bad first-order")
    if not is_reported("first-order", 40):
        give_up("the first shop was never heard")
    if not CONTROL:
        revoked = run.cli("revoke", leaked, check=False)
        say(revoked.text.strip())
        if revoked.returncode:
            sys.exit(1)
    old.tell("bad leaked-order")
    new.tell("bad renewed-order")
    if not is_reported("renewed-order", 60):
        give_up("the second shop was never heard")
    heard = is_reported("leaked-order", 10)
    say("the old certificate's node is", "heard" if heard else "shut out")
sys.exit(0 if heard == bool(CONTROL) else 1)
