#!/usr/bin/env python3
"""The dead letter of most of the framework's messages does not put its listener after the recipient's end.

"Finding an actor gone, by a dead letter ... comes after that actor's end" (semantics.md, 1).

A stopped actor is sent SubscribeTransitionCallBack, GetRoutees, Tcp.Write or a ByteString. A listener gets the dead
letter, sees its recipient, and releases. The agent sees all of that, so the verdicts must be right.
CONTROL=1 sends only Kill and a message of the application's.
"""

import sys

sys.dont_write_bytecode = True
from runner import main

main("lost-request")
