"""Five monitors, three JVMs of Loom.java, faults, and clients that write down all that they see."""

import collections
import contextlib
import http.server
import json
import os
import pickle
import random
import shutil
import signal
import threading
import time
from pathlib import Path

from harness.feeds import is_out_of_turn
from harness.processes import execute, only_child, send_signal
from harness.script import BEGAN, PORT, give_up, instant, say, wait_for
from harness.setups import programs
from harness.setups.faults import FaultyCluster

HISTORY = "history from any sends Begin(k: k) until any sends End(k: k) "
WHEN = "when Dock sends Release(k: k) "
RULES = {
    "pre": WHEN + "must be preceded by Pay sends Ack(k: k) within {}s",
    "npre": WHEN + "must not be preceded by Pay sends Nack(k: k) within {}s",
    "caused": WHEN + "must be caused by Pay sends Ack(k: k) within {}s",
    "hpre": HISTORY + WHEN + "must be preceded by Pay sends Ack(k: k) within {}s",
    "seq": "never Pay sends Nack(k: k) then Dock sends Release(k: k) within {}s",
    "conc": WHEN + "must not be concurrent with Pay sends Ack(k: k) within {}s",
    "fol": WHEN + "must be followed by Truck sends Confirm(k: k) within {}s",
    "long": WHEN + "must cause Truck sends Confirm(k: k) within {}s",
    "nfol": WHEN + "must not be followed by Truck sends Cancel(k: k) within {}s",
    "steps": WHEN + "must be followed by Truck(k) sends Confirm(k: k) within 3 steps or {}s",
    "idle": WHEN + "must be followed by Truck(k) sends Confirm(k: k) within 3 steps",
    "until": HISTORY + WHEN + "must be followed by Truck sends Confirm(k: k)",
    "never": "never Dock sends Oops(k: k)",
}
BACK = int(os.environ.get("LONGEST", 25)) + 10
WINDOWS = dict.fromkeys(RULES, BACK) | {"fol": 4, "long": 20, "nfol": 15, "steps": 16}
NODES = range(3)
PAD = os.environ.get("PAD") == "1"


def rule_text(name, window):
    return f"rule {name} {{ {RULES[name.split('-')[0]].format(window)} }}\n"


class Rig(FaultyCluster):
    def __init__(self, network=False, options="", heap="400m -XX:TieredStopAtLevel=1"):
        self.libraries = programs.libraries()
        super().__init__(network, heap, 8)
        self.options = options.split()
        self.apps, self.runs, self.over, self.reading = {}, {}, False, True
        self.threads, self.churn, self.starved, self.net = [], {}, {}, threading.Lock()
        self.r = collections.defaultdict(list)
        self.r.update(origin=BEGAN, items={}, killed={}, calls=collections.Counter())

    def tear_down(self):
        self.reading = False
        self.starved.clear()
        time.sleep(0.3)
        for node in self.apps:
            files = self.shared_files(node)
            for pid in self.pids(node, "both"):
                send_signal(pid, signal.SIGKILL)
            for path in files:
                path.unlink(missing_ok=True)
        super().tear_down()

    def job(self, work, *arguments):
        thread = threading.Thread(target=work, args=arguments, daemon=True)
        thread.start()
        return thread

    def fault(self, kind, *about):
        say(kind, *about)
        self.r["faults"].append((time.time(), kind, about))

    def ask(self, path, body=None, monitor=None, timeout=3):
        live = [it for it in list(self.monitors) if it not in self.paused] or self.members
        code, answer = self.http(
            random.choice(live) if monitor is None else monitor, path, body, timeout
        )
        self.r["calls"][
            ("POST " if body is not None else "GET ") + path.split("?")[0].split("/")[0], code
        ] += 1
        return answer if code == 200 else None

    def insist(self, path, body=None, timeout=10):
        answer = wait_for(
            lambda: (lambda it: it is not None and [it])(self.ask(path, body, timeout=timeout)),
            120,
            0.2,
        )
        if not answer:
            give_up(
                f"{path} was never answered: {self.call(next(iter(self.monitors)), path, body)}"
            )
        return answer[0]

    def change(self, path, body):
        sent = time.time()
        self.insist(path, body)
        self.r["changes"].append((sent, time.time(), path, body))

    def install(self, churn, off=()):
        """`churn` has the window of each rule of the set that takes the edits."""
        sent, self.churn = time.time(), dict(churn)
        text = "".join(rule_text(*it) for it in churn.items()) or "show k\n"
        self.change("sets/churn", {"name": "churn", "text": text})
        self.r["edits"].append((sent, time.time(), dict(churn)))

    def switch(self, rule, on):
        sent = time.time()
        self.change("switches", {"scope": "rule", "name": rule, "on": on})
        self.r["switches"].append((sent, time.time(), rule, on))

    def begin(self, rules=RULES, churn=(), flows=10, chatter=0, hooks=True):
        self.flows, self.chatter, self.truth = flows, chatter, self.work / "truth"
        self.truth.mkdir()
        self.start()
        source = Path(__file__).with_name("Loom.java")
        execute("javac", "-nowarn", "-cp", self.libraries, "-d", self.work / "classes", source)
        self.await_ready()
        self.r["stable"] = {it: WINDOWS[it] for it in rules}
        text = (
            "show id\nshow k\n"
            + "show pad\n" * PAD
            + "".join(rule_text(it, WINDOWS[it]) for it in rules)
        )
        self.change("sets/stable", {"name": "stable", "text": text})
        self.install({it + "-b": WINDOWS[it] for it in churn})
        self.before_flows()
        if hooks:
            self.listen()
        self.flag = self.run("agent-flag", *self.credentials("agent")).stdout.strip()
        for node in NODES:
            self.launch(node)
        if not wait_for(lambda: all(map(self.is_up, NODES)), 90):
            give_up((self.work / "loom-0.log").read_text()[-2000:])
        time.sleep(2)
        (self.truth / "go").touch()
        self.threads = [self.job(it) for it in (self.follow, self.watch, self.tell_stories)]
        say("the flows begin")

    def before_flows(self):
        """A script may install rules of its own here."""

    def listen(self):
        posts = self.r["posts"]

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                with contextlib.suppress(ValueError):
                    posts.append(
                        (
                            time.time(),
                            json.loads(self.rfile.read(int(self.headers["Content-Length"]))),
                        )
                    )
                self.send_response(204)
                self.end_headers()

            def log_message(self, *_):
                pass

        host = "10.77.0.1" if self.network else "127.0.0.1"
        self.job(http.server.ThreadingHTTPServer((host, PORT + 70), Receiver).serve_forever)
        self.change("webhooks", {"url": f"http://{host}:{PORT + 70}/all"})
        self.r["hooked"] = True

    def launch(self, node):
        self.runs[node] = run = max(self.runs.values(), default=0) + 1
        addresses = ",".join(f"{self.host(5 + it)}:{PORT + 60 + it}" for it in NODES)
        spool = f",spool={self.work}/spool-{node}" * (node != 2)
        command = [*(self.router.enter(5 + node) if self.network else ()), "java"]
        command += [
            f"{self.flag},name=loom-{node}{spool},spool-mb={os.environ.get('SPOOL', 64)}",
            "-Xmx200m",
            "-XX:+UseSerialGC",
        ]
        command += ["-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]
        command += [f"-Dlongest={(BACK - 10) * 1000}", f"-Drarity={os.environ.get('RARITY', 10)}"]
        command += [
            f"-Dpad={PAD}",
            "-cp",
            f"{self.work}/classes:{self.libraries}",
            "Loom",
            run,
            node,
            addresses,
        ]
        command += [self.truth / f"truth-{node}-{run}", self.flows, self.chatter]
        self.apps[node] = self.spawn(f"loom-{node}.log", command)

    def is_up(self, node):
        return f"up {self.runs[node]}\n" in (self.work / f"loom-{node}.log").read_text()

    def pids(self, node, which):
        if self.apps[node].poll() is not None:
            return []
        jvm, agent = [self.apps[node].pid], []
        with contextlib.suppress(IndexError, OSError):
            agent = [only_child(jvm[0])]
        return {"jvm": jvm, "agent": agent, "both": jvm + agent}[which]

    def shared_files(self, node):
        with contextlib.suppress(OSError):
            lines = Path(f"/proc/{self.apps[node].pid}/maps").read_text().splitlines()
            return {Path(it.split()[5]) for it in lines if " /dev/shm/" in it}
        return set()

    def lose_machine(self, node, unheard=1):
        """Its agent stands still, and then all that the machine held is gone."""
        files = self.shared_files(node)
        for pid in self.pids(node, "agent"):
            send_signal(pid, signal.SIGSTOP)
        time.sleep(unheard)
        self.kill_node(node, "both", "node kill machine")
        for path in files:
            path.unlink(missing_ok=True)
        shutil.rmtree(self.work / f"spool-{node}", ignore_errors=True)

    def kill_node(self, node, which="both", kind=None):
        self.fault(kind or "node kill " + which, node)
        for pid in self.pids(node, which):
            send_signal(pid, signal.SIGKILL)
        if which != "agent":
            self.apps[node].wait()
            self.r["killed"][self.runs[node]] = time.time()

    def pause_node(self, node, seconds, which="both"):
        self.fault("node pause " + which, node, seconds)
        pids = self.pids(node, which)
        if which != "agent":
            self.r["pauses"].append((node, time.time(), time.time() + seconds))
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)
        time.sleep(seconds)
        for pid in pids:
            send_signal(pid, signal.SIGCONT)

    def cut_for(self, some, others, seconds):
        self.fault("cut " + ("node" if some[0] > 4 else "monitor"), some, others, seconds)
        with self.net:
            cuts = self.cut(some, others)
        time.sleep(seconds)
        with self.net:
            self.heal(cuts)

    def starve(self, monitors, share):
        """Lets these monitors run for only this share of each tenth of a second. 1 ends that."""
        self.fault("monitors starve" if share < 1 else "monitors fed", monitors, share)
        for monitor in monitors:
            running = monitor in self.starved
            self.starved[monitor] = share
            if not running:
                self.job(self.throttle, monitor)

    def throttle(self, monitor):
        def send(number):
            if monitor not in self.paused and (process := self.monitors.get(monitor)):
                process.send_signal(number)

        while (share := self.starved.get(monitor, 1)) < 1:
            send(signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            send(signal.SIGCONT)
            time.sleep(0.1 * share)
        self.starved.pop(monitor, None)

    def note(self, changes, asked_after):
        for change in changes:
            kind = next(it for it in change if it != "position")
            if is_out_of_turn(change, asked_after):
                self.r["out of turn"].append((time.time(), change[kind]))
            elif change["position"] <= asked_after:
                self.r["went back"].append((change["position"], asked_after))
            elif (
                known := self.r["items"].setdefault(
                    change["position"], (time.time(), kind, change[kind])
                )
            )[1:] != (kind, change[kind]):
                self.r["differing"].append((change["position"], known, (kind, change[kind])))

    def follow(self):
        """Reads status, and then the feed to its end, on any monitors."""
        after = 0
        while self.reading:
            sent, status = time.time(), self.ask("status")
            through = status and status.get("checkedThrough") and instant(status["checkedThrough"])
            while self.reading:
                began = time.time()
                page = self.ask(
                    f"changes?after={after}&limit=500&kinds=report,gap,suspect", timeout=10
                )
                if not page:
                    time.sleep(0.1)
                    continue
                self.note(page["changes"], after)
                after = page["next"]
                if not page["more"]:
                    self.r["ends"].append(
                        (sent, began, time.time(), through, after, page.get("stalled"))
                    )
                    break
            time.sleep(0.3)

    def watch(self):
        shown = 0
        while self.reading:
            time.sleep(1)
            if (status := self.ask("status")) and status.get("checkedThrough"):
                self.last = status
                figures = [it["figures"] for it in status["monitors"]]
                self.r["statuses"].append((time.time(), status["checkedThrough"], figures))
                if time.time() - shown > float(os.environ.get("EVERY", 10)):
                    shown = time.time()
                    words = (
                        f"{it['state'][:2]}:{f.get('lagMs', 0) // 1000}s/{f.get('partitionsOwned')}p/{f.get('skipsTotal')}sk"
                        f"/{f.get('partitionsCheckedLate')}L/{f.get('logBytes', 0) >> 20}M/{f.get('sharePercent')}%"
                        for it, f in zip(status["monitors"], figures)
                    )
                    say(" ", status["reports"], "reports", status["gaps"], "gaps", *words)

    def tell_stories(self):
        while self.reading and os.environ.get("STORIES", "1") == "1":
            time.sleep(2)
            node = random.choice(NODES)
            with open(self.truth / f"truth-{node}-{self.runs[node]}", "a+") as log:
                log.seek(max(0, log.tell() - 600_000))
                keys = [it.split()[4] for it in log.read().split("\n")[1:-1] if " Release " in it]
            if keys:
                sent, path = time.time(), f"trace?key={(key := random.choice(keys))}&field=k"
                monitor = random.choice(self.members)
                story = self.ask(path, monitor=monitor, timeout=8)
                while story and "progress" in story and self.reading:
                    story = self.ask(
                        f"{path}&job={story['progress']['job']}", monitor=monitor, timeout=8
                    )
                if story and "progress" not in story:
                    self.r["stories"].append((sent, time.time(), int(key), story))

    def lag(self):
        return max(it["figures"].get("lagMs", 0) for it in self.last["monitors"]) / 1000

    def listed(self, monitor):
        """The position, kind and id of each report and gap."""
        changes = self.feed(monitor, query="&chains=false") or ()
        return [
            (it["position"], kind, it[kind]["id"])
            for it in changes
            for kind in it
            if kind != "position"
        ]

    def finish(self, folder=None, drain=None):
        """Ends the flows and the JVMs, waits for the checking, and returns the record."""
        (self.truth / "quiet").touch()
        say("the flows end")
        time.sleep(drain or (BACK - 10) * 1.5 + 16)
        for node, process in self.apps.items():
            process.terminate()
        for node, process in self.apps.items():
            wait_for(lambda: process.poll() is not None, 20)
            self.r["killed"].setdefault(self.runs[node], time.time())
        self.r["end"] = end = time.time()

        def is_done():
            status = self.status()
            for node in status.get("nodes", ()):
                if node["state"] == "silent":
                    self.ask("nodes/ended", {"id": node["id"]})
            return (
                status
                and instant(status["checkedThrough"]) > end + 1
                and not any(
                    it["figures"].get(name)
                    for it in status["monitors"]
                    for name in ["partitionsCheckedLate"]
                )
                and all(it["figures"].get("lagMs", 0) < 3000 for it in status["monitors"])
            )

        self.r["settled"] = bool(wait_for(is_done, 90, 1))
        time.sleep(7)
        self.reading = False
        for thread in self.threads:
            thread.join(12)
        for _ in range(3):  # Late checking may still be marking gaps.
            self.r["final"] = {it: self.listed(it) for it in self.monitors}
            if self.listed(first := next(iter(self.monitors))) == self.r["final"][first]:
                break
        else:
            self.r["settled"] = False
        self.r["gaps text"] = self.run("gaps").text
        for path in ("status", "coverage", "audit?limit=500", "groups"):
            self.r[path.split("?")[0]] = self.insist(path)
        self.r["exits"] = [
            (it, p.returncode) for it, p in self.monitors.items() if p.poll() is not None
        ]
        self.r["truth"] = {it.name: it.read_text() for it in self.truth.glob("truth-*")}
        record = dict(self.r)
        if folder:
            Path(folder).mkdir(parents=True, exist_ok=True)
            os.environ["KEEP_LOGS"] = str(folder)
            Path(folder, "record").write_bytes(pickle.dumps(record))
        return record
