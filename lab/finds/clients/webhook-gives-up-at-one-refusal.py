#!/usr/bin/env python3
"""A receiver answers 500 whenever it has something to store. It is then deployed anew with a wrong
secret, and answers 403 to everything for 20 s. Once mended, it should get both reports.
CONTROL=1 answers 401 in place of 403."""

import http.server
import json
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, PORT
from harness.setups.till import PAID, TillRun, until

state, taken, refused = "broken", set(), []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        ids = [it for group in body["reports"] for it in group["ids"]]
        locked = 401 if CONTROL else 403
        status = {"broken": 500 if ids else 200, "locked": locked, "mended": 200}[state]
        (taken.update if status == 200 else refused.extend)(ids)
        print(time.strftime("%X"), status, ids or body["text"], flush=True)
        self.send_response(status)
        self.end_headers()

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
with TillRun() as run:
    run.up(PAID, 1, "--webhook", f"http://127.0.0.1:{PORT + 90}/")
    shop = run.shop("shop")
    time.sleep(5)
    shop.tell("bad first")
    until("four refusals of the first", 60, lambda: len(refused) >= 4)
    shop.tell("bad second")
    until("three of the second", 60, lambda: len(refused) >= 7)
    state = "locked"
    time.sleep(20)
    state = "mended"
    until("", 70, lambda: len(taken) == 2, must=False)
    stored = {report["id"] for report in run.get("reports")["reports"]}
print(f"{len(stored - taken)} of {len(stored)} reports were never taken")
sys.exit(2 if len(stored) != 2 else 1 if stored - taken else 0)
