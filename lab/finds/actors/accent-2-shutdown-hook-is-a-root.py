#!/usr/bin/env python3
"""What a JVM does at `System.exit` does not come after the code that called it.

Promise: held and violated are said only if they are true (docs/semantics.md).
Situation: `main` waits for an ack, and exits. A hook that it has added then sends, or an actor's
`postStop` does, as the framework's own hook stops the system.
Control: `main` starts that thread, or runs the coordinated shutdown, itself.
"""

import sys

sys.dont_write_bytecode = True
from framework_builds import Scene, conclude

FLOWS = "own-hook", "post-stop"

with Scene() as lab:
    lab.build_for("pekko", "Hooked.scala")
    lab.monitor("paid.rules")
    services = [lab.service(flow, flow).await_line("done") for flow in FLOWS]
    for service in services:
        service.process.wait()
    conclude(lab.judge(*services, may_have_gaps=FLOWS))
