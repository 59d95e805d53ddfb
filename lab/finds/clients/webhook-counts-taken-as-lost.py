#!/usr/bin/env python3
"""
A receiver answers 500 to one report, and takes all others. The operator then deletes all reports, that one too.
CONTROL=1 answers 400 to it.
"""

import sys

sys.dont_write_bytecode = True
import http.server
import json
import os
import threading
import time
import urllib.request

os.environ.setdefault("MONITORS", "1")
from harness.script import CONTROL, PORT, say, wait_for
from harness.setups.upkeep import PAID, Rig

poison, taken, refused = [], set(), []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        ids = [each for group in body["reports"] for each in group["ids"]]
        poison[:] = poison or ids[:1]
        fails = bool(set(poison) & set(ids))
        refused.append(time.time()) if fails else taken.update(ids)
        self.send_response((400 if CONTROL else 500) if fails else 200)
        self.end_headers()

    def log_message(self, *_):
        pass


def metric(name):
    page = urllib.request.urlopen(f"http://127.0.0.1:{PORT + 3}/metrics").read().decode()
    return [float(line.split()[-1]) for line in page.splitlines() if line.startswith(name)][0]


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
with Rig() as rig:
    rig.start(options=["--webhook", f"http://127.0.0.1:{PORT + 90}/"])
    rig.require_ready()
    rig.apply(PAID)
    app = rig.app("shop", 1000)
    time.sleep(12)
    app.exit()
    time.sleep(6)
    stored = {report["id"] for report in rig.listed("reports")}
    if len(stored) < 5 or not wait_for(lambda: taken >= stored - set(poison), 90):
        sys.exit(print("the run shows nothing") or 2)
    time.sleep(3)
    rig.run("reports", "delete", "--all")
    deleted_at = time.time()
    time.sleep(40)
    given_up, failing = metric("causeline_webhook_given_up"), metric("causeline_webhook_failing")
    again = sum(at > deleted_at + 2 for at in refused)
    say(f"the deleted report was posted {again} more times; webhooks failing: {failing:.0f}")
print(f"{given_up:.0f} count as given up, though {len(taken)} of {len(stored)} were taken")
sys.exit(1 if given_up > 1 or again or failing else 0)
