#!/usr/bin/env python3
"""A receiver answers 500 whenever it has something to store, while a gap that follows another is
due. The monitor restarts, and the receiver is mended. It should get every stored gap.
CONTROL=1 leaves the restart out."""

import http.server
import json
import os
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.api import http as ask
from harness.script import CONTROL, PORT
from harness.setups.till import SUSPECT_RULES, TillRun, until

broken, taken, refused, notices = threading.Event(), set(), [], []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        ids = [gap["id"] for gap in body["gaps"]]
        fails = broken.is_set() and bool(ids or body["reports"])
        (refused.extend if fails else taken.update)(ids)
        print(time.strftime("%X"), "refused" if fails else "took", ids or body["text"], flush=True)
        self.send_response(500 if fails else 200)
        self.end_headers()

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
with TillRun() as run:
    run.up(SUSPECT_RULES, 3, "--webhook", f"http://127.0.0.1:{PORT + 90}/")
    shop = run.shop("shop")
    run.await_steady()
    run.cli("off", "node", "shop")
    run.cli("on", "node", "shop")
    time.sleep(25)
    broken.set()
    shop.tell("bad doubtful")
    until("four refusals", 60, lambda: len(refused) >= 4)
    time.sleep(3)
    if not CONTROL:
        os.kill(run.pid(run.leader()), signal.SIGKILL)
        print("the leader is killed")
    broken.clear()
    print("the receiver is mended")
    until("", 70, lambda: refused[0] in taken, must=False)
    stored = [json.loads(line) for line in run.cli("gaps", "--json").stdout.splitlines()]
    metrics = ask(f"{run.url(run.leader())}/metrics")[1].splitlines()
    print(*(line for line in metrics if line.startswith("causeline_webhook")), sep="\n")
lost = [gap for gap in stored if gap["id"] in refused and gap["id"] not in taken]
for gap in lost:
    print(
        f"never posted: {gap['id']}, with {len(gap.get('suspects', []))} suspect: {gap['reason']}"
    )
sys.exit(1 if lost else 0)
