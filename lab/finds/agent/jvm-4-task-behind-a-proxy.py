#!/usr/bin/env python3
"""A task that is a java.lang.reflect.Proxy is taken for the JDK's own, and so becomes a root.

Promise: a task given to a dispatcher or a pool is "Caused by whatever gave it, and its sends are that actor's"
(recording.md, Threads and waits).
Situation: a Shipment's step sends an Ack, and gives an executor a job that sends the Release. The job is a dynamic
proxy, as a container makes of a bean with advice. Its class is named jdk.proxyN.$ProxyM.
Control: CONTROL=1 gives the executor the job itself.
"""

import sys

sys.dont_write_bytecode = True
from jvm_programs import PAID, Run

with Run("ProxyTask", PAID + "rule no-release { never Shipment sends Release(k: k) }") as run:
    code = run.verdicts()
sys.exit(code)
