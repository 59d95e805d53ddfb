#!/usr/bin/env python3
"""A client that acts on a streamed body, which it reads byte by byte, has no entrance for it.

Promise: a read that could not be linked is an entrance (docs/semantics.md, Crossing).
Situation: a server waits for an ack, and writes a byte. `HttpURLConnection`'s caller gets it from
`read()`, and sends before the body ends.
Control: the caller reads into an array.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings, conclude

with Crossings() as lab:
    lab.build("ByteByByte.scala")
    lab.monitor()
    service = lab.service("yard").await_line("done")
    conclude(lab.judge(service, may_have_gaps=("bytes",)))
