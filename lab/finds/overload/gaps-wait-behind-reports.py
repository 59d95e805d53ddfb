#!/usr/bin/env python3
"""gaps-wait-behind-reports: in a flood, a reader of the feed hears of gaps long after 10 s.

Promises: a violation has a report or a gap within 10 s, and "at 8.9 s every interface shows" the
overdue gap (docs/monitors.md).

Every flow breaks one rule, about 170 times a second. After 30 s a node freezes for 11 s. Readers
of `stream` and `changes` get 0.6 MB a second, under half of the flood. Each must see a gap within
10 s of a reader that asks for gaps alone. It needs 4 cores. ONLY=stream or ONLY=changes judges one.
CONTROL=1 leaves the flood out.
"""

import json
import re
import socket
import sys
import threading
import time
from http.client import HTTPConnection

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, say
from harness.setups.overload import rules
from stressed import Stressed, setting

RATE, LINK, SEED = setting("RATE", 7000), setting("LINK_MB", 0.6) * 1e6, setting("SEED", 1)


class Reader(threading.Thread):
    """Follows one path of the feed, at so many bytes a second. It notes when it first saw each gap."""

    def __init__(self, c, monitor, path, speed):
        super().__init__(daemon=True)
        self.c, self.monitor, self.path, self.speed = c, monitor, path, speed
        self.seen, self.bytes, self.reports, self.after, self.free = {}, 0, 0, 0, 0
        self.start()

    def paced(self, data):
        self.bytes += len(data)
        self.free = max(self.free, time.time() - 0.05) + len(data) / self.speed
        time.sleep(max(0, self.free - time.time()))
        return data

    def note(self, gap):
        self.seen.setdefault(gap["id"], (time.time(), gap["cause"]))

    def run(self):
        while not self.c.ended:
            try:
                link = HTTPConnection("127.0.0.1", self.c.api_port(self.monitor), timeout=20)
                link.connect()
                link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
                link.request("GET", f"/api/v1/{self.path}after={self.after}")
                answer = link.getresponse()
                if answer.status != 200:
                    time.sleep(0.2)
                elif self.path.startswith("stream"):
                    self.read_events(answer)
                else:
                    page = json.loads(b"".join(iter(lambda: self.paced(answer.read(65536)), b"")))
                    for change in page["changes"]:
                        self.reports += "report" in change
                        "gap" in change and self.note(change["gap"])
                    self.after = page["next"]
                link.close()
            except Exception:
                time.sleep(0.2)

    def read_events(self, answer):
        rest = b""
        while data := self.paced(answer.read1(65536)):
            *events, rest = (rest + data).split(b"\n\n")
            for head in filter(
                None, (re.search(rb"id: (\d+)\nevent: (\w+)\ndata: ", it[:200]) for it in events)
            ):
                self.after = int(head[1])
                self.reports += head[2] == b"report"
            for event in events:
                if b"\nevent: gap\n" in event[:100]:
                    self.note(json.loads(event.partition(b"\ndata: ")[2]))


with Stressed(setting("CORES", 3), setting("HEAP", "1g")) as c:
    c.up()
    readers = {
        "gaps alone": Reader(c, 0, "stream?kinds=gap&", 1e12),
        "stream, fast": Reader(c, 1, "stream?", 1e12),
        "stream, slow": Reader(c, 2, "stream?", LINK),
        "changes, slow": Reader(c, 3, "changes?limit=500&waitMs=1000&", LINK),
    }
    bugs = 0.001 if CONTROL else 1
    sim = c.sim(
        f"--nodes 10 --rate {RATE} --ramp 10 --seconds 45 --text-ids --bugs ACK_UNHEARD --bug-rate {bugs} --pause 7=30 --pause-seconds 11 --seed {SEED}",
        rules("paid-release"),
    )
    ended = []

    def is_done(row):
        if sim.poll() is not None and not ended:
            ended.append(row["t"])
        return (
            ended
            and row["judged"] > ended[0]
            and all(it.seen.keys() >= readers["gaps alone"].seen.keys() for it in readers.values())
        )

    c.watch(is_done, setting("LIMIT", 90), steps=c.profiles())
    c.reasons()
    c.complaints()
    first = readers["gaps alone"].seen
    if not any(cause == "node-silent" for _, cause in first.values()):
        give_up("the frozen node got no gap")
    worst = {}
    for name, it in list(readers.items())[1:]:
        delays = {}
        for gap, (at, cause) in first.items():
            delays.setdefault(cause, []).append(it.seen.get(gap, (time.time(),))[0] - at)
        worst[name] = max(map(max, delays.values()))
        print(
            f"{name}: {it.reports} reports in {it.bytes >> 20} MB; {len(first.keys() - it.seen.keys())} gaps not yet seen;",
            "seconds late, at least:",
            ", ".join(f"{cause} {max(each):.1f}" for cause, each in delays.items()),
        )
sys.exit(
    1
    if any(late > 10 for name, late in worst.items() if name.startswith(setting("ONLY", "")))
    else 0
)
