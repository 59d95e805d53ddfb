#!/usr/bin/env python3
"""
Promise (docs/alerts.md): webhooks deliver at least once. If the receiver "keeps failing on one item,
with a 500 or the like", Causeline "goes on, and offers it again every 30 s".

A receiver answers 500 to bodies with gaps. A node is killed, so a gap opens and is set aside. A rule
is added, which that gap then covers too. The receiver is mended. It must get the open gap.

CONTROL=1 adds no rule.
"""

import http.server
import json
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness import api
from harness.script import CONTROL, PORT, give_up, say, wait_for
from harness.setups.upkeep import PAID, Rig

broken, taken, refused = True, set(), []


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        ids = [it["id"] for it in body["gaps"]]
        fails = broken and ids
        refused.extend(ids) if fails else taken.update(ids)
        self.send_response(500 if fails else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *_: object) -> None:
        pass


def open_gaps() -> dict[str, int]:
    """The position of each."""
    page = rig.get(0, "gaps?after=0&limit=500")["changes"]
    return {it["gap"]["id"]: it["position"] for it in page if not it["gap"]["to"]}


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 60), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
with Rig() as rig:
    rig.members = [0]
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.run("webhooks", "add", f"http://127.0.0.1:{PORT + 60}/hook")
    rig.app("other", 100000)
    shop = rig.app("shop", 0)
    time.sleep(4)
    shop.signal(signal.SIGSTOP)  # Nobody can tell that it has ended.
    time.sleep(20)
    owed = open_gaps() or give_up("no gap is open")
    if not wait_for(lambda: all(refused.count(it) >= 3 for it in owed), 150):
        give_up("the gap was not refused")
    time.sleep(30)
    say("open:", open_gaps(), "refused", [refused.count(it) for it in owed], "times")
    if not CONTROL:
        rig.apply(PAID + PAID.replace("paid", "paid-too"))
    time.sleep(8)
    say("open:", open_gaps())
    broken = False
    say("the receiver is mended")
    posted = wait_for(lambda: set(owed) <= taken, 100)
    if not set(owed) <= set(open_gaps()):
        give_up("the gap has closed")
    say("it has taken", sorted(taken))
    metrics = api.http(f"http://127.0.0.1:{rig.api_port(0)}/metrics")[1].splitlines()
    say(*(it for it in metrics if it.startswith("causeline_webhook")))
print("the open gap was", "posted" if posted else "never posted")
sys.exit(0 if posted else 1)
