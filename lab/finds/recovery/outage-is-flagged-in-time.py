#!/usr/bin/env python3
"""Once the monitors serve again, no violation is without a report or a gap for 10 s (A2).

`restart`: all five are killed, and started again 12 s later.
`restore`: their disks are lost too, and a backup is restored.

The application is frozen from their start until 15 s after they serve, so no replay can give its
reports in time. `stream`, `changes` and a webhook are followed. CONTROL=1 leaves it running.
"""

import json
import math
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

sys.dont_write_bytecode = True
from harness.api import Json
from harness.reports import covers_node, covers_time
from harness.script import CONTROL, PORT, give_up, say, wait_for
from harness.setups.upkeep import PAID, Rig

WAYS = "stream", "changes", "webhook"
RESTORES = sys.argv[1] == "restore"
gaps: dict[str, list[tuple[float, Json]]] = {way: [] for way in WAYS}
reports: dict[str, dict[str, float]] = {way: {} for way in WAYS}
report_ids: dict[int, str] = {}


def note(way: str, kind: str, item: Json) -> None:
    if kind == "gap":
        gaps[way].append((time.time(), item))
    else:
        reports[way].setdefault(item["id"], time.time())
        report_ids[item["bindings"]["s"]] = item["id"]


class Hook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        for gap in body["gaps"]:
            note("webhook", "gap", gap)
        for group in body["reports"]:
            for each in group["ids"]:
                reports["webhook"].setdefault(each, time.time())
        self.send_response(204)
        self.end_headers()

    def log_message(self, format: str, *_: object) -> None:
        pass


def read_page(monitor: int, after: int) -> int:
    page = rig.get(monitor, f"changes?after={after}&limit=500&waitMs=1000") or {}
    for change in page.get("changes", []):
        kind = "gap" if "gap" in change else "report"
        note("changes", kind, change[kind])
    return int(page.get("next", after))


def read_stream(monitor: int, after: int) -> int:
    with closing(rig.client(monitor).link) as link, suppress(OSError, HTTPException, ValueError):
        link.request("GET", f"/api/v1/stream?after={after}")
        event: dict[str, str] = {}
        for line in link.getresponse():
            name, _, event[name] = line.decode().strip().partition(": ")
            if name == "data":
                note("stream", event["event"], json.loads(event["data"]))
                after = int(event["id"])
    return after


def follow(read: Callable[[int, int], int]) -> None:
    after = 0
    while True:
        after = read(random.choice(rig.members), after)
        time.sleep(0.1)


def await_service() -> None:
    """After a restore, nothing is served until the operator has recovered the ledger."""
    path = "ready" if RESTORES else "status"
    wait_for(lambda: any(rig.get(monitor, path) for monitor in rig.members), 120)
    served.append(time.time())


def told_at(way: str, key: int, at: float) -> float:
    covering = [
        seen
        for seen, gap in gaps[way]
        if covers_time(gap, at, 0)
        and covers_node(gap, shop.name)
        and not gap.get("beforeJoining")
        and any(it.get("s") == key for it in gap.get("keys") or [{"s": key}])
    ]
    return min([reports[way].get(report_ids.get(key, ""), math.inf), *covering])


with Rig() as rig:
    hook = ThreadingHTTPServer(("127.0.0.1", PORT + 90), Hook)
    threading.Thread(target=hook.serve_forever, daemon=True).start()
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    rig.run("webhooks", "add", f"http://127.0.0.1:{PORT + 90}/")
    shop = rig.app("shop", 1000)
    for reader in read_page, read_stream:
        threading.Thread(target=follow, args=(reader,), daemon=True).start()
    wait_for(lambda: all(reports.values()), 60) or give_up("some reader got no report")
    if RESTORES:
        rig.back_up()
        time.sleep(5)
        rig.lose_all_disks()
    else:
        rig.stop(how=signal.SIGKILL)
    time.sleep(12)
    shop.signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
    served: list[float] = []
    threading.Thread(target=await_service, daemon=True).start()
    rig.restore() if RESTORES else rig.start()
    wait_for(lambda: served, 120) or give_up("the monitors never served")
    time.sleep(max(0, served[0] + 15 - time.time()))
    shop.signal(signal.SIGCONT)
    time.sleep(10)
    violations = [(key, at) for key, bad, at in shop.flows() if bad]
    time.sleep(10)
    waits = {
        way: max(told_at(way, key, at) - max(at, served[0]) for key, at in violations)
        for way in WAYS
    }
say(
    f"the longest wait among {len(violations)} violations:",
    *(f"{w} {s:.1f} s;" for w, s in waits.items()),
)
sys.exit(1 if max(waits.values()) > 10 else 0)
