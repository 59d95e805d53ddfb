"""Clients that read, change and receive while things fail, and the record that they write."""

import collections
import itertools
import json
import random
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple

from harness.api import Answer, Json
from harness.feeds import in_turn
from harness.script import BEGAN, PORT, give_up, wait_for
from harness.setups.faults import FaultyCluster
from truth import COPY, RULES, SETS, set_text

KINDS = "kinds=report,gap,suspect"
OUTLINES = {
    "changes/reports": "&chains=false",
    "gaps": "&chains=false",
    "changes": "&kinds=suspect",
}
MONITOR_PLACES = 10
ROUTER = "10.77.0.1"
MUTED = "npre"
"""Its reports never grow, so each stays in its group."""


class Item(NamedTuple):
    position: int
    seen: float
    kind: str
    body: Json


class End(NamedTuple):
    """A read that reached the feed's end, and `checkedThrough` as it was just before."""

    sent: float
    monitor: int
    position: int
    through: str | None


class Mute(NamedTuple):
    group: str
    sent: float
    acknowledged: float
    reopen_sent: float
    reopened: float


@dataclass
class Record:
    origin: float = BEGAN
    items: dict[int, Item] = field(default_factory=dict)
    ends: list[End] = field(default_factory=list)
    roamed: set[int] = field(default_factory=set)
    stories: list[tuple[int, Json]] = field(default_factory=list)
    posts: list[tuple[str, Json]] = field(default_factory=list)
    mutes: list[Mute] = field(default_factory=list)
    groups: dict[str, str] = field(default_factory=dict)
    pauses: list[tuple[str, float]] = field(default_factory=list)
    deaths: list[float] = field(default_factory=list)
    outages: list[tuple[float, float]] = field(default_factory=list)
    final_at: float = 0
    final: dict[int, dict[tuple[str, str], int]] = field(default_factory=dict)
    counts: collections.Counter[str] = field(default_factory=collections.Counter)
    broken: dict[str, list[object]] = field(default_factory=lambda: collections.defaultdict(list))


class Clients:
    def __init__(self, cluster: FaultyCluster, record: Record, seed: int) -> None:
        self.cluster, self.record, self.dice = cluster, record, random.Random(seed)
        self.reading = self.changing = True
        self.reached = 0
        self.node_ids: dict[str, set[int]] = collections.defaultdict(set)
        self.readers = [partial(self.follow, it) for it in (*range(MONITOR_PLACES), None)]
        self.threads: dict[Callable[[], None], threading.Thread] = {}

    def start(self) -> None:
        for name in SETS:
            self.insist(f"sets/{name}", {"name": name, "text": set_text(name)})
        self.receive_posts()
        self.insist("webhooks", {"url": f"http://{ROUTER}:{PORT + 70}/all"})
        self.insist("sets/back/webhooks", {"url": f"http://{ROUTER}:{PORT + 70}/back"})
        jobs: list[Callable[[], None]] = [*self.readers, self.trace, self.edit, self.mute]
        for job in jobs:
            self.threads[job] = threading.Thread(target=job, daemon=True)
            self.threads[job].start()

    def stop_changing(self) -> None:
        self.changing = False
        self.threads[self.edit].join()
        self.threads[self.mute].join()

    def breach(self, promise: str, *details: object) -> None:
        self.record.broken[promise].append((round(time.time() - BEGAN, 1), *details))

    def ask(self, path: str, body: object = None, monitor: int | None = None) -> Answer:
        monitor = self.dice.choice(self.cluster.members) if monitor is None else monitor
        code, answer = self.cluster.http(monitor, path, body, 4)
        self.record.counts["requests"] += 1
        # A change whose basis came from a monitor that was behind gets 409, and is repeated.
        if code not in (0, 200, 503) and not (code == 409 and body is not None):
            self.breach("an odd status code", monitor, path, code, answer)
        return code, answer

    def insist(self, path: str, body: object = None) -> Any:
        def attempt() -> list[Json]:
            code, answer = self.ask(path, body)
            return [answer] if code == 200 else []

        return (wait_for(attempt, 180) or give_up(f"no monitor answers {path}"))[0]

    def note(self, change: Json) -> Item:
        (kind,) = change.keys() - {"position"}
        for suspect in change[kind].get("suspects", ()):  # The feed has them by themselves too.
            suspect.update(events=[], links=[])
        item = Item(change["position"], time.time(), kind, change[kind])
        known = self.record.items.setdefault(item.position, item)
        if known.body != item.body:
            fields = [
                it for it in known.body | item.body if known.body.get(it) != item.body.get(it)
            ]
            self.breach("one position has two contents", kind, item.body["id"], fields)
        return item

    def follow(self, own: int | None) -> None:
        """Follows the feed at another monitor in each round, or at its own one.

        The latter skips most of what others have read, since five whole copies slow the monitors.
        """
        after = 0
        while self.reading:
            time.sleep(0.4)
            monitor = self.dice.choice(self.cluster.members) if own is None else own
            if monitor not in self.cluster.monitors:
                continue
            code, status = self.ask("status", monitor=monitor)
            self.read_status(status)
            after = after if own is None else max(after, self.reached - 1)
            while code == 200:
                sent = time.time()
                code, page = self.ask(f"changes?after={after}&limit=500&{KINDS}", monitor=monitor)
                if code != 200:
                    break
                for item in map(self.note, in_turn(page, after)):
                    if item.position <= after:
                        self.breach("the feed goes back", monitor, item.position)
                    if own is None:
                        self.record.roamed.add(item.position)
                after = page["next"]
                self.reached = max(self.reached, after)
                if not page["more"]:
                    self.record.ends.append(End(sent, monitor, after, status.get("checkedThrough")))
                    break

    def read_status(self, status: Json) -> None:
        for node in status.get("nodes", ()):
            self.node_ids[node["name"]].add(node["id"])
        for monitor in status.get("monitors", ()):
            for figure in ("internalErrorsTotal", "engineRestartsTotal"):
                if monitor["figures"].get(figure):
                    self.record.broken[figure] = [monitor["name"]]

    def trace(self) -> None:
        """Asks for the stories of keys near to those of recent and old reports."""
        while self.reading:
            time.sleep(0.7)
            items = list(self.record.items.values())[-self.dice.choice([50, 1000, 10**6]) :]
            if reports := [it.body for it in items if it.kind == "report"]:
                key = self.dice.choice(reports)["bindings"]["k"] + self.dice.randrange(-10, 10)
                monitor, path = self.dice.choice(self.cluster.members), f"trace?key={key}&field=k"
                code, story = self.ask(path, monitor=monitor)
                if code == 200 and "progress" not in story:
                    self.record.stories.append((key, story))

    def edit(self) -> None:
        """Replaces a third set again and again, and reads it back from any monitor."""
        for number in itertools.takewhile(lambda _: self.changing, itertools.count()):
            names = self.dice.sample(list(RULES), 2)
            text = "".join(RULES[it].text(it + COPY) for it in names) + f"# {number}\n"
            self.insist("sets/copies", {"name": "copies", "text": text})
            self.record.counts["edits"] += 1
            for _ in range(self.dice.choice([1, 5, 15])):
                if self.insist("sets/copies")["text"] != text:
                    self.breach("a set is not as it was acknowledged", number)
                time.sleep(1)

    def mute(self) -> None:
        while self.changing:
            time.sleep(2)
            if groups := self.insist(f"groups?rule={MUTED}"):
                group, times = self.dice.choice(groups[:2])["id"], []
                for verb, body in (("mute", {"seconds": 0, "note": "known"}), ("reopen", {})):
                    times.append(time.time())
                    self.insist(f"groups/{group}/{verb}", body)
                    times.append(time.time())
                    (shown,) = self.insist(f"groups?group={group}")
                    if bool(shown.get("mark")) != (verb == "mute"):
                        self.breach("a mark is not as it was acknowledged", verb, group)
                    time.sleep(12 * (verb == "mute"))
                self.record.mutes.append(Mute(group, *times))

    def receive_posts(self) -> None:
        """The receiver is down for 6 s in every 40."""
        clients = self

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                down = clients.changing and time.time() % 40 < 6
                if not down:
                    clients.record.posts.append((self.path[1:], body))
                self.send_response_only(503 if down else 204)
                self.end_headers()

        server = ThreadingHTTPServer((ROUTER, PORT + 70), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def members_of(self, group: str) -> Iterator[str]:
        path = f"reports?group={group}&chains=false&limit=500"
        page = self.insist(path)
        while True:
            yield from (report["id"] for report in page["reports"])
            if not page.get("next"):
                return
            page = self.insist(f"{path}&page={page['next']}")

    def finish(self) -> None:
        """Reads each member's feed, one with its chains. Followers and webhooks may then catch up."""
        record = self.record
        record.final_at = time.time()
        for change in self.cluster.feed(self.dice.choice(self.cluster.members)) or ():
            self.note(change)
        for monitor in self.cluster.members:
            record.final[monitor] = {
                (kind, change[kind]["id"]): change["position"]
                for path, query in OUTLINES.items()
                for change in self.cluster.feed(monitor, path, query) or ()
                for kind in change.keys() - {"position"}
            }
        for group in {mute.group for mute in record.mutes}:
            record.groups |= dict.fromkeys(self.members_of(group), group)
        time.sleep(max(5, record.final_at + 20 - time.time()))
        self.reading = False
        for thread in self.threads.values():
            thread.join()
