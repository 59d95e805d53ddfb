#!/usr/bin/env python3
"""
A receiver answers 500 whenever it has something to store, while a gap opens. It is mended, and the gap closes.
CONTROL=1 answers 503 in place of 500.
"""

import sys

sys.dont_write_bytecode = True
import http.server
import json
import os
import threading
import time

os.environ.setdefault("MONITORS", "1")
from harness.script import CONTROL, PORT, say, wait_for
from harness.setups.upkeep import PAID, Rig

broken, taken, refused = threading.Event(), [], []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        fails = broken.is_set() and bool(body["gaps"] or body["reports"])
        (refused if fails else taken).extend(body["gaps"])
        say(
            "refused" if fails else "took",
            [(gap["id"], gap.get("to")) for gap in body["gaps"]] or body["text"],
        )
        self.send_response((503 if CONTROL else 500) if fails else 200)
        self.end_headers()

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
with Rig() as rig:
    rig.start(options=["--webhook", f"http://127.0.0.1:{PORT + 90}/"])
    rig.require_ready()
    rig.apply(PAID)
    broken.set()
    rig.run("off", "rule", "paid")
    wait_for(lambda: len(refused) >= 4, 60)
    time.sleep(1)
    broken.clear()
    say("the receiver is mended")
    rig.run("on", "rule", "paid")
    time.sleep(45)
    stored = {gap["id"]: gap for gap in rig.listed("gaps")}
    rig.show_gaps()
last = {gap["id"]: gap for gap in taken}
if not refused or not last or not all(gap.get("to") for gap in stored.values()):
    sys.exit(print("the run shows nothing") or 2)
stale = [gap for gap in last.values() if not gap.get("to")]
print(f"{len(stale)} of {len(last)} closed gaps were last posted as open")
sys.exit(1 if stale else 0)
