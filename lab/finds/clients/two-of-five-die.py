#!/usr/bin/env python3
"""Two teams share five monitors with TLS, of which the leader and another are killed.

Sets, labels, webhooks, a shadow rule, a muted group, collections and stories must work before and
after, and matches that are open at the kill must be decided. The application runs on Pekko's build
for Scala 3. CONTROL=1 kills nobody.
"""

import http.server
import json
import os
import signal
import sys
import threading
import urllib.request

from harness.api import Client, tls_context
from harness.java import javac, maven_libraries
from harness.program import Program
from harness.script import CONTROL, FINDS, PORT, give_up, say, wait_for
from harness.up import UpCluster

HERE = FINDS / "clients"
RECEIVER = PORT + 30
BATCHED = """label team "batching"
rule batched {
  when Batcher receives Item(id: i)
  must be followed by Batcher sends Batch(items[]: i) within 8s
}
"""
STORED = """rule stored {
  when Batcher sends Batch(items[]: i)
  must be followed by Store sends Stored(id: i) within 8s
}
"""

posted: set[tuple[str, str, str | None]] = set()
failures: list[str] = []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        news = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        for group in news["reports"]:
            team = group.get("labels", {}).get("team")
            posted.update((self.path, report, team) for report in group["ids"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def expect(what: str, found: object, wanted: object) -> None:
    say(f"right: {what}" if found == wanted else f"WRONG: {what}: {found}, and not {wanted}")
    if found != wanted:
        failures.append(what)


class Teams(UpCluster):
    def set_up(self) -> None:
        self.start_monitors("384m", "--tls")
        self.apply("batching", BATCHED)
        self.apply("storage", "shadow " + STORED)
        for team in ("batching", "storage"):
            self.add_webhook(team)
        classes = javac(maven_libraries(HERE / "pom.xml"), self.work / "app", HERE / "Batches.java")
        java = ["java", "-Xmx256m", self.agent_flag("app"), "-cp", classes, "Batches"]
        self.app = Program("app", java, self.work / "app.log")
        self.programs.append(self.app)
        self.app.wait_for("ready")
        if not wait_for(lambda: self.read("status")[0]["nodes"], 60):
            give_up("the application did not join")

    def apply(self, team: str, text: str) -> None:
        self.causeline("rules", "apply", self.file("team.rules", text), "--set", team)

    def add_webhook(self, team: str) -> None:
        self.causeline("webhooks", "add", f"http://127.0.0.1:{RECEIVER}/{team}", "--set", team)

    def batch(self, number: int) -> None:
        self.app.tell(str(number))
        self.app.wait_for("stored", number)

    def call(self, monitor: int, role: str, path: str, body: object = None):
        tls = tls_context(self.dir / "credentials" / role)
        return Client(monitor, "127.0.0.1", self.api_port(monitor), tls, 30).call(path, body)

    def metrics(self, monitor: int) -> str:
        tls = urllib.request.HTTPSHandler(context=tls_context(self.dir / "credentials/reader"))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        return opener.open(f"https://127.0.0.1:{self.api_port(monitor)}/metrics").read().decode()

    def leader(self) -> int:
        (name,) = (it["name"] for it in self.read("status")[0]["monitors"] if it["leader"])
        return (int(name.rpartition(":")[2]) - PORT) // 4

    def story(self, key: str) -> list[str]:
        story = json.loads(self.causeline("trace", "--key", key, "--json"))
        own = [it for it in story["events"] if it["id"] in story["matches"]]
        return [it["message"] for it in own if it["kind"] == "send"]


def check_refusals(run: Teams, monitor: int, group: str) -> None:
    changes = {
        "sets/storage/revert": {"version": 1},
        "sets/storage/clear": {},
        "webhooks": {"url": f"http://127.0.0.1:{RECEIVER}/reader"},
        f"groups/{group}/mute": {},
    }
    for path, body in changes.items():
        expect(f"a reader is refused {path}", run.call(monitor, "reader", path, body)[0], 403)
    two = STORED.replace("items[]: i", "items[]: i, others[]: j")
    for text, cause in ((two, "collection"), (BATCHED, "batching")):
        done = run.cli("rules", "apply", run.file("bad", text), "--set", "storage", check=False)
        expect(
            f"a bad file's refusal says '{cause}'", (done.returncode, cause in done.text), (2, True)
        )


def triages(reports: list[dict]) -> list[tuple[str, str | None]]:
    return sorted((it["bindings"]["i"], it.get("triage")) for it in reports)


def main() -> int:
    receiver = http.server.ThreadingHTTPServer(("127.0.0.1", RECEIVER), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    with Teams() as run:
        run.settle(1)
        run.batch(1)
        run.settle(9)
        groups = map(json.loads, run.causeline("reports", "--groups", "--json").splitlines())
        (group,) = (it["id"] for it in groups if it["rule"] == "batched")
        run.causeline("groups", "mute", group)

        leader = run.leader()
        survivor = (leader + 2) % 5
        webhooks = run.causeline("webhooks", "list")
        run.batch(2)
        for monitor in () if CONTROL else (leader, (leader + 1) % 5):
            os.kill(int((run.dir / f"monitor-{monitor}/pid").read_text()), signal.SIGKILL)
        run.settle(9)

        run.add_webhook("storage")
        expect(
            "a webhook that is added again is the same", run.causeline("webhooks", "list"), webhooks
        )
        run.causeline("groups", "resolve", group)
        run.apply("storage", STORED)
        check_refusals(run, survivor, group)
        run.batch(3)
        reports, gaps = run.settle(9)

        triage = {"dropped-1": None, "dropped-2": "muted", "dropped-3": "regressed"}
        triage |= {"lost-1": "shadow", "lost-2": "shadow", "lost-3": None}
        # The regression alerts at once, but is named only when no late match can move it.
        unnamed = {("dropped-3", "regressed"): ("dropped-3", None)}
        found = [unnamed.get(it, it) for it in triages(reports)]
        wanted = sorted((triage | {"dropped-3": None}).items())
        expect("each violation has one report, quiet or not", found, wanted)
        wait_for(lambda: triages(run.read("reports")) == sorted(triage.items()), 30)
        expect("only the return regressed", triages(run.read("reports")), sorted(triage.items()))
        expect("no gap", [gap["reason"] for gap in gaps], [])
        ids = {it["bindings"]["i"]: it["id"] for it in reports}
        alerts = {("/batching", ids.get(key), "batching") for key in ("dropped-1", "dropped-3")}
        alerts.add(("/storage", ids.get("lost-3"), None))
        wait_for(lambda: posted >= alerts, 30)
        expect("each team is posted its own alerts", posted, alerts)
        expect("the metrics have the label", 'team="batching"' in run.metrics(survivor), True)
        for number in (1, 2, 3):
            expect(f"the story of kept-{number}", run.story(f"kept-{number}"), ["Batch", "Stored"])
        run.causeline("rules", "revert", "--set", "storage", 1)
        reverted = run.causeline("rules", "show", "--set", "storage", 3)
        expect("a revert is the third version", reverted.strip(), "shadow " + STORED.strip())
    print(f"{len(failures)} checks failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
