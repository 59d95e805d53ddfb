#!/usr/bin/env python3
"""A gRPC call that the channel retries does not follow its first attempt.

Promise: "A request that is sent again follows its earlier attempts" (docs/services.md).
Situation: the first attempt has the payment captured, and answers UNAVAILABLE. The channel has a
retry policy, and the second attempt releases.
Control: the caller makes the second call itself.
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
    linked = lab.service("linked", "retry", "linked", link=True).await_line("done")
    unlinked = lab.service("unlinked", "retry", "unlinked").await_line("done")
    conclude(lab.judge(linked, unlinked, may_have_gaps=["linked", "unlinked"]))
