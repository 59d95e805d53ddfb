#!/usr/bin/env python3
"""A gRPC client's application sees the stamp of a Pekko server's error, and passes it to outsiders.

Promise: a server answers with the header causeline-stamp only if a valid one came, no other host gets
it, and the application never sees it (docs/services.md).
Situation: a gateway with link-hosts calls the payments by grpc-java. They serve HTTP/2 with Pekko HTTP,
and answer NOT_FOUND with headers alone, as Pekko gRPC does. The gateway gives that failure to its own
caller, a customer with no agent.
Control: the payments send the same status in trailers after a message.
"""

import sys

sys.dont_write_bytecode = True
from crossings import Crossings
from harness.script import give_up

with Crossings() as lab:
    lab.build("Grpc.scala", "TrailersOnly.scala")
    lab.monitor()
    payments = lab.service("payments", "payments")
    gateway = lab.service("gateway", "gateway", link=True).await_line("done")
    payments.await_line("done")
    customer = lab.service("customer", "customer", agent=False).await_line("done")
    seen = 0
    for name, service in ("gateway", gateway), ("customer", customer):
        trailers = [it[0] for it in service.lines("trailers")]
        len(trailers) == 10 or give_up(f"the {name} had {len(trailers)} failures of 10")
        stamped = sum("causeline-stamp" in it for it in trailers)
        print(f"The {name} saw the stamp in {stamped} of 10 failures")
        seen += stamped
    sys.exit(1 if seen else 0)
