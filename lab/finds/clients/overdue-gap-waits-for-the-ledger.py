#!/usr/bin/env python3
"""The ledger's packets are dropped for 14 s, while the monitors still hear each other.

Within 10 s of the last checked moment, every interface must show the overdue gap. It must then
stay on record. CONTROL=1 drops nothing, and no interface may show a gap.
"""

import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

sys.dont_write_bytecode = True
from harness.api import http
from harness.network import blackhole, own_loopback
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.up import UpCluster

STALL = 14
shown_at: dict[str, float] = {}
shown_ids: set[str] = set()


def note(interface: str, gaps: list[dict[str, object]]) -> None:
    for gap in gaps:
        if gap["cause"] == "behind":
            shown_at.setdefault(interface, time.time())
            shown_ids.add(str(gap["id"]))


class Hook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        note("webhook", json.loads(self.rfile.read(int(self.headers["Content-Length"])))["gaps"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, format: str, *_: object) -> None:
        pass


def get(path: str) -> str:
    code, text = http(f"http://127.0.0.1:{run.api_port(4)}/{path}")
    return text if code == 200 else ""


def watch(look: Callable[[], None]) -> None:
    def loop() -> None:
        while time.time() < ends:
            look()
            time.sleep(0.05)

    threading.Thread(target=loop, daemon=True).start()


def read_page(interface: str, path: str) -> None:
    changes = json.loads(get(f"api/v1/{path}") or "{}").get("changes", [])
    note(interface, [it["gap"] for it in changes if "gap" in it])


def read_metrics() -> None:
    lines = [it for it in get("metrics").splitlines() if it.startswith("causeline_open_gaps")]
    if any(float(it.split()[-1]) for it in lines):
        shown_at.setdefault("metrics", time.time())


def run_command() -> None:
    command = ["./causeline", "gaps", "--json", "--dir", str(run.dir)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as listing:
        for line in listing.stdout or ():
            note("command", [json.loads(line)])


def cut(on: bool) -> None:
    for monitor in () if CONTROL else range(5):
        blackhole(on, "ipproto", "tcp", "dport", run.port(monitor) + 2)


def status() -> dict[str, str]:
    return dict(json.loads(get("api/v1/status")))


own_loopback()
with UpCluster() as run:
    run.start_monitors("512m")
    hook = ThreadingHTTPServer(("127.0.0.1", run.port(20)), Hook)
    threading.Thread(target=hook.serve_forever, daemon=True).start()
    run.causeline("webhooks", "add", f"http://127.0.0.1:{run.port(20)}/")
    options = "--nodes 3 --rate 300 --actors 500 --seconds 60 --bug-rate 0".split()
    load = threading.Thread(target=run.cli, args=("sim", "--truth", run.work / "truth", *options))
    load.start()
    wait_for(lambda: len(status()["nodes"]) == 3, 60) or give_up("no node has joined")
    time.sleep(15)
    cut(True)
    ends = time.time() + STALL
    time.sleep(2)
    checked = instant(status()["checkedThrough"])
    watch(lambda: read_page("list", "gaps"))
    watch(lambda: read_page("feed", "changes?waitMs=5000&kinds=gap"))
    watch(read_metrics)
    time.sleep(3)
    watch(run_command)
    time.sleep(ends - time.time())
    cut(False)
    load.join()
    stored = {gap["id"]: gap for gap in run.read("gaps")}

faults = [f"{it} is not on record" for it in shown_ids if it not in stored]
for interface in "list", "feed", "metrics", "command", "webhook":
    delay = shown_at.get(interface, float("inf")) - checked
    say(f"{interface}: after {delay:.1f} s")
    if (interface in shown_at) if CONTROL else delay > 10:
        faults.append(f"{interface} is {'wrong' if CONTROL else 'late'}")
print("; ".join(faults) or "Each interface showed what it should in time")
sys.exit(1 if faults else 0)
