#!/usr/bin/env python3
"""The error that a gRPC caller gets does not follow the handler that threw it.

Promise: "Each request and response is an exit where it is sent" (docs/services.md).
Situation: a handler has the payment captured, and throws. The caller releases on the error.
Control: the handler calls onError instead.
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
    linked = lab.service("linked", "throw", "linked", link=True).await_line("done")
    unlinked = lab.service("unlinked", "throw", "unlinked").await_line("done")
    conclude(lab.judge(linked, unlinked, may_have_gaps=["linked", "unlinked"]))
