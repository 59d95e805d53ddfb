#!/usr/bin/env python3
"""The failure of a streamed response is no entrance in the JDK's clients, or for Play's `get`.

Promise: "each later chunk, streamed message and end of a body" is an entrance (docs/services.md).
Situation: a server's stream gives one chunk, has the payment captured, and fails. The caller releases
on the error.
Control: the stream completes instead.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

HERE = pathlib.Path(__file__).resolve().parent

with Crossings() as lab:
    lab.build(HERE / "FailedBody.scala")
    lab.monitor()
    lab.service("payments", "payments").await_line("done")
    docks = lab.service("docks", "docks").await_line("done")
    conclude(lab.judge(docks, may_have_gaps=["jdk", "url", "play"]))
