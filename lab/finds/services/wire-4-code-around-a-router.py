#!/usr/bin/env python3
"""What an actor's own code does around the router that its set-up returns is not that actor's.

Promise: held and violated are said only if they are true (docs/semantics.md).
Situation: Front audits each job in transformMessages, in an interceptor or in the function of a
pipeToSelf, and then a pool hands the job to a worker.
Control: the worker's behavior stands in place of the pool.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

HERE = pathlib.Path(__file__).resolve().parent

with Crossings() as lab:
    lab.build(HERE / "AroundRouter.scala")
    lab.monitor(HERE / "audited.rules")
    conclude(lab.judge(lab.service("yard").await_line("done")))
