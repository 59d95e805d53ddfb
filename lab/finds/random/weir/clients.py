"""Clients that use the whole API while things fail, and write down what they send and get."""

import collections
import json
import os
import random
import threading
import time
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import rules
from harness.feeds import in_turn, is_out_of_turn
from harness.script import BEGAN, PORT, say, wait_for

KINDS = "kinds=report,gap,suspect"
MONITOR_PLACES = 9
ROUTER = "10.77.0.1"
CHANGES = os.environ.get("CHANGES", "edit revert switch mute delete hooks").split()


def new_record():
    record = collections.defaultdict(list)
    record.update(origin=BEGAN, items={}, killed={}, final={}, changes=CHANGES)
    record.update(counts=collections.Counter(), broken=collections.defaultdict(list))
    record.update(roamed=set(), streamed=set(), groups={})
    return record


class Clients:
    def __init__(self, cluster, record, seed):
        self.cluster, self.record, self.dice = cluster, record, random.Random(seed)
        self.reading = self.changing = True
        self.reached, self.nodes, self.reports = 0, {}, []
        self.readers, self.writers = [], []

    def start(self):
        for name in rules.STABLE:
            self.insist(f"sets/{name}", {"name": name, "text": rules.stable_text(name)})
        self.receive_posts()
        self.insist("webhooks", {"url": f"http://{ROUTER}:{PORT + 70}/all"})
        self.insist("sets/left/webhooks", {"url": f"http://{ROUTER}:{PORT + 70}/left"})
        for monitor in range(MONITOR_PLACES):
            self.spawn(self.readers, self.watch, monitor)
        for job in (self.follow, self.stream, self.trace, self.search, self.scrape):
            self.spawn(self.readers, job)

    def start_changing(self):
        for job in (self.edit, self.mute, self.delete, self.switch_nodes, self.add_hook):
            self.spawn(self.writers, job)
        if "retention" in CHANGES:
            limits = {
                "reportSeconds": 3600,
                "reportBytes": 6 << 20,
                "gapSeconds": 3600,
                "nodeSeconds": 3600,
            }
            self.record["retention"] = limits
            say("retention", self.insist("retention", limits))

    def spawn(self, threads, job, *arguments):
        threads.append(threading.Thread(target=job, args=arguments, daemon=True))
        threads[-1].start()

    def stop_changing(self):
        self.changing = False
        for thread in self.writers:
            thread.join()

    def rest(self, seconds):
        wait_for(lambda: not self.changing, seconds, 0.1)
        return self.changing

    def breach(self, promise, *details):
        self.record["broken"][promise].append((round(time.time() - BEGAN, 1), *details))

    def any_monitor(self):
        return self.dice.choice(self.cluster.members)

    def healthy_monitor(self):
        free = [it for it in self.cluster.members if it not in self.cluster.struck]
        return self.dice.choice(free or self.cluster.members)

    def ask(self, path, body=None, monitor=None, allowed=(), timeout=4):
        monitor = self.any_monitor() if monitor is None else monitor
        sent = time.time()
        code, answer = self.cluster.http(monitor, path, body, timeout)
        if code != 200:
            self.record["failures"].append((sent, time.time(), monitor, path, code, answer))
        self.record["counts"]["requests"] += 1
        if code not in (0, 200, 503, *allowed):
            self.breach("P103 an odd status code", monitor, path, code, answer)
        return code, answer

    def insist(self, path, body=None):
        def attempt():
            # A change whose basis came from a monitor that was behind gets 409, and is repeated.
            code, answer = self.ask(path, body, timeout=3, allowed=[409] * (body is not None))
            return [answer] if code not in (0, 409, 503) else []

        self.record["counts"]["changes"] += body is not None
        return (wait_for(attempt, 150, 0.1) or [self.breach("nobody answers", path) or {}])[0]

    def note(self, change):
        (kind,) = change.keys() - {"position"}
        body = change[kind]
        if "suspects" in body:
            body["suspects"] = [it["id"] for it in body["suspects"]]
        item = change["position"], time.time(), kind, body
        known = self.record["items"].setdefault(item[0], item)
        if known is item and kind == "report" and "k" in body["bindings"]:
            self.reports.append(body)
        if known[3] != body:
            fields = [it for it in known[3] | body if known[3].get(it) != body.get(it)]
            self.breach("P106 one position has two contents", kind, body["id"], fields)
        self.reached = max(self.reached, item[0])
        return item[0]

    def read_on(self, monitor, after, through, seen=None, timeout=4):
        while True:
            sent = time.time()
            path = f"changes?after={after}&limit=500&{KINDS}"
            code, page = self.ask(path, monitor=monitor, timeout=timeout)
            if code != 200:
                return after
            for position in map(self.note, in_turn(page, after)):
                if position <= after:
                    self.breach("P106 the feed goes back", monitor, position, after)
                if seen is not None:
                    seen.add(position)
            after = page["next"]
            if not page["more"]:
                self.record["ends"].append((sent, time.time(), monitor, after, through))
                return after

    def watch(self, monitor):
        """Reads one monitor's status, and then the end of its feed."""
        while self.reading:
            time.sleep(1)
            if monitor not in self.cluster.monitors:
                continue
            sent = time.time()
            code, status = self.ask("status", monitor=monitor)
            if code != 200:
                continue
            if "problem" not in status:
                self.nodes = {it["id"]: it for it in status["nodes"]}
            self.record["statuses"].append((sent, time.time(), monitor, self.shorten(status)))
            self.read_on(monitor, max(0, self.reached - 1), status["checkedThrough"])

    @staticmethod
    def shorten(status):
        figures = "lagMs skipsTotal partitionsCheckedLate internalErrorsTotal engineRestartsTotal"
        return status | {
            "rules": {
                it["name"]: tuple(
                    it["counts"][n] for n in "triggers held violated unchecked".split()
                )
                for it in status["rules"]
            },
            "nodes": [(it["id"], it["name"], it["state"]) for it in status["nodes"]],
            "monitors": [
                (it["name"], it["state"], it["leader"], *map(it["figures"].get, figures.split()))
                for it in status["monitors"]
            ],
        }

    def follow(self):
        after = 0
        while self.reading:
            time.sleep(0.25)
            after = self.read_on(self.healthy_monitor(), after, None, self.record["roamed"], 1.5)

    def raw(self, monitor, path, headers=None):
        link = self.cluster.client(monitor, 2.5).link
        self.record["counts"]["requests"] += 1
        link.request("GET", path, headers=headers or {})
        return link, link.getresponse()

    def stream(self):
        after = 0
        while self.reading:
            time.sleep(0.1)
            try:
                path, headers = f"/api/v1/stream?{KINDS}", {"Last-Event-ID": str(after)}
                link, answer = self.raw(self.any_monitor(), path, headers)
                until, event = time.time() + 20, {}
                while answer.status == 200 and self.reading and time.time() < until:
                    line = answer.readline().decode()
                    if not line.endswith("\n"):
                        break
                    name, _, value = line.strip().partition(":")
                    event[name] = value.strip()
                    if line == "\n" and "data" in event:
                        position = int(event["id"])
                        change = {"position": position, event["event"]: json.loads(event["data"])}
                        event = {}
                        if is_out_of_turn(change, after):
                            continue
                        if position <= after:
                            self.breach("P107 the stream goes back", position, after)
                        self.note(change)
                        self.record["streamed"].add(after := position)
                link.close()
            except (OSError, HTTPException):
                pass

    def scrape(self):
        wanted = ("ready", "reported_total", "quiet_reports", "triggers_total", "verdicts_total")
        wanted = tuple("causeline_" + it for it in (*wanted, "suspects_total", "webhook_given"))
        while self.reading:
            time.sleep(1)
            try:
                sent, monitor = time.time(), self.any_monitor()
                link, answer = self.raw(monitor, "/metrics")
                lines = [it for it in answer.read().decode().split("\n") if it.startswith(wanted)]
                values = {it.rpartition(" ")[0]: float(it.rpartition(" ")[2]) for it in lines}
                self.record["metrics"].append((sent, time.time(), monitor, values))
                link.close()
            except (OSError, HTTPException):
                pass

    def some_report(self):
        return self.dice.choice(self.reports[-self.dice.choice([50, 1500, 10**6]) :] or [None])

    def trace(self):
        while self.reading:
            time.sleep(1.5)
            if report := self.some_report():
                key = report["bindings"]["k"] + self.dice.randrange(-8, 8)
                actor = self.dice.choice([None, None, f"{self.dice.choice('ABC')}/{key}"])
                path = f"trace?actor={actor}" if actor else f"trace?key={key}&field=k"
                sent, monitor = time.time(), self.any_monitor()
                code, story = self.ask(path, monitor=monitor)
                while code == 200 and "progress" in story and time.time() < sent + 15:
                    job = story["progress"]["job"]
                    code, story = self.ask(f"{path}&job={job}", monitor=monitor, allowed=[400, 404])
                if code == 200 and "progress" not in story:
                    self.record["stories"].append((sent, time.time(), monitor, key, actor, story))

    def search(self):
        while self.reading:
            time.sleep(0.5)
            if report := self.some_report():
                key, sent = report["bindings"]["k"], time.time()
                code, page = self.ask(f"reports?key={key}&chains=false&limit=500")
                if code == 200:
                    ids = {it["id"] for it in page["reports"]}
                    self.record["searches"].append((sent, time.time(), key, ids))

    def edit(self):
        """Edits, reverts and switches the rules of the set `churn`."""
        state, versions, number = {}, [], 0
        kinds = [it for it in ("edit", "edit", "revert", "switch") if it in CHANGES]
        while kinds and self.rest(self.dice.choice([0, 1, 4, 9, 15]) * bool(state)):
            kind, sent, number = self.dice.choice(kinds), time.time(), number + 1
            if kind == "switch" and state:
                name = self.dice.choice(list(state))
                for on in (False, True):
                    sent = time.time()
                    self.insist("switches", {"scope": "rule", "name": name, "on": on})
                    shown = {it: how for it, how in state.items() if on or it != name}
                    self.record["edits"].append((sent, time.time(), shown))
                    time.sleep(0 if on else self.dice.choice([0, 2, 7]))
                continue
            if kind == "revert" and versions:
                version, state, text = self.dice.choice(versions[-5:])
                self.insist("sets/churn/revert", {"version": version})
            else:
                state = dict(state)
                for _ in range(2 if state else 6):
                    name = self.dice.choice([*state] * 4 + [it + "-b" for it in rules.NAMES])
                    if name in state and len(state) > 4 and self.dice.random() < 0.6:
                        del state[name]
                    else:
                        state[name] = self.dice.choice([3, 6]), self.dice.random() < 0.3
                text = rules.churn_text(state, number)
                self.insist("sets/churn", {"name": "churn", "text": text})
            self.record["edits"].append((sent, time.time(), state))
            shown = self.insist("sets/churn")
            if shown.get("text") != text:
                self.breach("P54 a set is not as it was acknowledged", number)
            versions.append((shown["version"], state, text))

    def switch_nodes(self):
        scopes = [it for it in ("node", "fleet") if it in CHANGES]
        while scopes and self.rest(self.dice.choice([15, 30, 50])):
            scope = self.dice.choice(scopes)
            name, sent = f"mill-{self.dice.randrange(4)}" * (scope == "node"), time.time()
            say("off", scope, name)
            self.insist("switches", {"scope": scope, "name": name, "on": False})
            time.sleep(self.dice.choice([0, 2, 6]))
            self.insist("switches", {"scope": scope, "name": name, "on": True})
            self.record["faults"].append((sent, time.time(), "node", "off", name))

    def mute(self):
        while "mute" in CHANGES and self.rest(2):
            if groups := self.insist(f"groups?rule={self.dice.choice([rules.MUTED, rules.GROWS])}"):
                group, times = self.dice.choice(groups[:2])["id"], []
                first = self.dice.choice([("mute", {"seconds": 0}), ("resolve", {})])
                for verb, body in ((first[0], first[1] | {"note": "x"}), ("reopen", {})):
                    times.append(time.time())
                    self.insist(f"groups/{group}/{verb}", body)
                    times.append(time.time())
                    for shown in self.insist(f"groups?group={group}"):
                        if bool(shown.get("mark")) != (verb != "reopen"):
                            self.breach("P54 a mark is not as it was acknowledged", verb, group)
                    self.rest(14 * (verb != "reopen"))
                self.record["mutes"].append((group, first[0], *times))
                for report in self.pages("reports", f"group={group}"):
                    self.record["groups"][report["id"]] = group

    def delete(self):
        while "delete" in CHANGES and self.rest(3):
            ids = list({it["id"] for it in self.reports[-300:] if it["rule"] == rules.DELETED})
            if ids := ids[::2]:
                sent = time.time()
                self.insist("reports/delete", {"ids": ids})
                self.record["deletions"].append((sent, time.time(), ids))

    def add_hook(self):
        if "hooks" in CHANGES and self.rest(60):
            self.insist("sets/right/webhooks", {"url": f"http://{ROUTER}:{PORT + 70}/right"})
            self.record["late hook"] = True

    def receive_posts(self):
        """The receiver is down for 6 s in every 40."""
        clients = self

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self):
                try:
                    body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                    down = clients.changing and time.time() % 40 < 6
                    if not down:
                        clients.record["posts"].append((time.time(), self.path[1:], body))
                    self.send_response_only(503 if down else 204)
                    self.end_headers()
                except (OSError, ValueError):
                    pass

        server = ThreadingHTTPServer((ROUTER, PORT + 70), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def pages(self, what, query=""):
        path = f"{what}?chains=false&limit=500&{query}"
        page = self.insist(path)
        while True:
            yield from page.get(what, page.get("reports", ()))
            if not page.get("next"):
                return
            page = self.insist(f"{path}&page={page['next']}")

    def finish(self):
        record = self.record
        record["final at"] = time.time()
        outlines = {"changes/reports": "&chains=false", "gaps": "&chains=false"}
        for monitor in self.cluster.members:
            record["final"][monitor] = {
                (kind, change[kind]["id"]): change["position"]
                for path, query in outlines.items()
                for change in self.cluster.feed(monitor, path, query) or ()
                for kind in change.keys() - {"position"}
            }
        record["final suspects"] = list(self.pages("suspects"))
        record["final reports"] = [it["id"] for it in self.pages("reports")]
        record["final groups"] = self.insist("groups")
        record["final status"] = self.insist("status")
        time.sleep(max(3, record["final at"] + 19 - time.time()))

        # A webhook gets an incident's further gaps only once they have stopped for 15 s.
        def is_quiet():
            return (
                max(record["items"][self.reached][1] + 17, record["posts"][-1][0] + 3) < time.time()
            )

        wait_for(is_quiet, 90, 1)
        self.reading = False
        for thread in self.readers:
            thread.join()
