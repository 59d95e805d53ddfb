#!/usr/bin/env python3
"""A listener on a gRPC server's Context does not follow the cancellation that it is told of.

Promise: grpc-java's "Headers, messages and ends" are recorded (docs/services.md).
Situation: the caller has the payment captured, and cancels its call while the handler still works.
The listener releases.
Control: the server uses setOnCancelHandler instead.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

HERE = pathlib.Path(__file__).resolve().parent

with Crossings() as lab:
    lab.build("Grpc.scala", HERE / "FailedCalls.scala")
    lab.monitor()
    lab.service("server", "server").await_line("done")
    linked = lab.service("linked", "cancel", "linked", link=True).await_line("done")
    unlinked = lab.service("unlinked", "cancel", "unlinked").await_line("done")
    conclude(lab.judge(linked, unlinked, may_have_gaps=["linked", "unlinked"]))
