#!/usr/bin/env python3
"""A later chunk of an upload by the JDK's HttpClient does not follow the read that gave it.

Promise: "each later chunk" is an exit, and the JDK's client has "All parts" (docs/services.md).
Situation: the body is BodyPublishers.ofInputStream, and the read of its second chunk waits for the
payment. The server releases once it has the whole body.
Control: the read of the first chunk waits for the payment.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

HERE = pathlib.Path(__file__).resolve().parent

with Crossings() as lab:
    lab.build(HERE / "Upload.scala")
    lab.monitor()
    lab.service("docks", "docks").await_line("done")
    linked = lab.service("linked", "linked", link=True).await_line("done")
    unlinked = lab.service("unlinked", "unlinked").await_line("done")
    conclude(lab.judge(linked, unlinked, may_have_gaps=["linked", "unlinked"]))
