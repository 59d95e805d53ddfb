#!/usr/bin/env python3
"""
Promise (docs/teams.md, Shadow rules): gaps and suspects "from before a rule became a shadow are
still posted, with their ends".

A cluster of 0.5.0 is upgraded. A node is switched off, and the webhook gets its open gap. The first
edit after the upgrade makes the rule a shadow rule. The node is switched on, and the gap closes. The
webhook must get that end.

CONTROL=1 runs this checkout from the start. OLD_050 may name a built checkout of 0.5.0.
"""

import sys

sys.dont_write_bytecode = True
import http.server
import json
import threading

from ferry import NOT_CANCELLED, FerryRig
from harness.script import CONTROL, PORT, give_up, wait_for

posted: list[dict] = []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        posted.extend(
            json.loads(self.rfile.read(int(self.headers["Content-Length"]))).get("gaps", [])
        )
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *_: object) -> None:
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 50), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()


def told(closed: bool) -> set[str]:
    return {
        it["id"] for it in posted if "switched off" in it["reason"] and bool(it.get("to")) == closed
    }


with FerryRig() as rig:
    present = rig.program, rig.home
    rig.options = ["--webhook", f"http://127.0.0.1:{PORT + 50}/"]
    if not CONTROL:
        rig.use_release("0.5.0")
    rig.begin(NOT_CANCELLED)
    rig.ferry.exit()
    rig.stop()
    rig.program, rig.home = present
    rig.start()
    rig.require_ready()
    rig.start_ferry()
    rig.settle(5)
    rig.run("off", "node", "ferry")
    opened = wait_for(lambda: told(closed=False), 30) or give_up("the open gap was not posted")
    rig.settle(3)
    if rig.apply("shadow " + NOT_CANCELLED).returncode:
        give_up("the edit was refused")
    rig.run("on", "node", "ferry")
    if not wait_for(lambda: all(rig.get(0, f"gaps/{it}").get("to") for it in opened), 30):
        give_up("the gap did not close")
    wait_for(lambda: opened <= told(closed=True), 30)
ends = len(opened & told(closed=True))
print(f"The webhook got {len(opened)} open gaps, which have closed since, and the ends of {ends}")
sys.exit(0 if ends == len(opened) else 1)
