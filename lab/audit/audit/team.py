"""What a team does beside reading reports. It all goes into the record, and nothing is judged here."""

import json
import subprocess
import time
from datetime import UTC, datetime
from functools import partial
from itertools import count, cycle

from .client import Client, Json
from .subscribers import Stream, Webhook
from .trial import Trial

SET = "docks"
OWNER, LEAVER = "ada", "eve"
EDITS_MAX = 45
"""A set keeps its last 50 versions."""
STUDY_SECONDS = 8
STUDIES_BEGIN = 20
NEVER_INSTALLED = "only-tried"
BOOKINGS = "booked"
ANSWERED = """{
  when Shipment sends Capture(shipment: s)
  must cause Payment(s) sends CaptureAck(shipment: s) within 5s
}
"""
SET_RULES = f"""applies to service "freight"
rule docks-answered {ANSWERED}
rule docks-bay {{
  when Yard sends Grant(bay: b, shipment: s)
  must not be concurrent with Yard sends Grant(bay: b, shipment: o) where o != s within 1s
}}
"""
TRIED_RULES = f"""{SET_RULES}
rule {NEVER_INSTALLED} {ANSWERED}
rule {BOOKINGS} {{
  when Shipment(s) receives Book(shipment: s)
  must cause Shipment sends Capture(shipment: s) within 5s
}}
"""


class Team:
    def __init__(self, trial: Trial) -> None:
        """Starts the monitors. One person owns a set, and another may read until revoked."""
        self.cluster = cluster = trial.cluster
        self.trial, self.recorder = trial, trial.recorder
        self.credentials = cluster.admin.parent
        self.notes = (f"change-{number}" for number in count())
        self.edits = 0
        self.gaps_after = dict.fromkeys(cluster.addresses, 0)
        cluster.run("credentials", str(self.credentials), "--person", OWNER, "--set", SET)
        cluster.run("credentials", str(self.credentials), "--person", LEAVER)
        cluster.start(*cluster.members)
        cluster.await_members()
        cluster.run("rules", "apply", self.file("set.rules", SET_RULES), "--set", SET)
        cluster.run("webhooks", "add", Webhook(partial(self.told, "webhook")).url)

    def start(self) -> None:
        trial, cluster, recorder = self.trial, self.cluster, self.recorder
        Stream(cluster, cluster.members, recorder.stopping, partial(self.told, "stream"))
        monitors = [cluster.addresses[i] for i in cluster.members]
        for monitor in monitors:
            recorder.repeat(0.25, self.list_gaps, monitor)
            recorder.repeat(0.4, self.scrape, monitor)
            recorder.repeat(2, self.read_changes, monitor)
            recorder.repeat(5, self.read_coverage, monitor)
            recorder.repeat(0.5, self.read_as_leaver, monitor, self.client(LEAVER, monitor))
            recorder.repeat(25, self.edit, monitor, self.client(OWNER, monitor))
        commands = cycle((self.study, self.list_by_commands, self.study, self.suggest))

        def run_next(_: Client) -> None:
            if trial.simulator.poll() is None and recorder.now() > trial.began + STUDIES_BEGIN:
                next(commands)()

        recorder.repeat(3, run_next, monitors[0])

    def client(self, person: str, monitor: str) -> Client:
        return Client(monitor, self.credentials / "people" / person, timeout=10)

    def told(self, way: str, reports: list[str], gaps: list[Json]) -> None:
        fields = ("id", "rules", "from", "to")
        shown = [{name: gap.get(name) for name in fields} for gap in gaps]
        if not self.recorder.stopping.is_set():
            line = {"op": "told", "way": way, "reports": reports, "gaps": shown}
            self.recorder.write(line | {"got": self.recorder.now()})

    def list_gaps(self, client: Client) -> None:
        path = f"gaps?after={self.gaps_after[client.monitor]}&keys=false&chains=false"
        code, page = client.call(path)
        if code == 200 and page["changes"]:
            self.gaps_after[client.monitor] = page["next"]
            self.told("list", [], [change["gap"] for change in page["changes"]])

    def scrape(self, client: Client) -> None:
        call = {"op": "metrics", "monitor": client.monitor, "sent": self.recorder.now()}
        if values := client.metrics():
            reported = sum(n for name, n in values.items() if name.startswith("reported_total"))
            call |= {"got": self.recorder.now(), "code": 200, "reported": reported}
            self.recorder.write(call | {"ready": values["ready"], "open": values.get("open_gaps")})

    def read_changes(self, client: Client) -> None:
        for op, path in (("audit", "audit?limit=500"), ("versions", f"sets/{SET}/history")):
            call, answer = self.recorder.ask(client, op, path)
            self.recorder.write(call | {"entries": list(map(entry, answer.get("items", [])))})

    def read_coverage(self, client: Client) -> None:
        call, answer = self.recorder.ask(client, "coverage", "coverage")
        self.recorder.write(call | answer)

    def read_as_leaver(self, client: Client) -> None:
        self.recorder.write(self.recorder.ask(client, "leaver", "reports?limit=1&chains=false")[0])

    def edit(self, client: Client) -> None:
        """The owner changes a comment of her own set, and tries to install another set."""
        self.edits += 1
        for op, name in (("edit", SET), ("trespass", "other")) if self.edits <= EDITS_MAX else ():
            note = next(self.notes)
            text = SET_RULES.replace("docks-", f"{name}-") + f"# {note}\n"
            body = {"name": "set.rules", "text": text}
            call, _ = self.recorder.ask(client, op, f"sets/{name}", body, note)
            self.recorder.write(call | {"note": note})

    def revoke(self) -> None:
        folder = self.credentials / "authority" / "issued" / LEAVER
        self.recorder.write(self.command("revoke", "revoke", str(folder))[0])

    def size(self) -> None:
        call, lines = self.command("size", "size", "--days", "1", "--seconds", "20", "--json")
        self.recorder.write(call | (lines[0] if lines else {}))

    def gaps(self) -> None:
        call, lines = self.command("gaps-command", "gaps", "--json")
        self.recorder.write(call | {"ids": [gap["id"] for gap in lines]})

    def list_by_commands(self) -> None:
        self.gaps()
        for op, *words in (
            ("audit", "audit", "--limit", "500"),
            ("versions", "rules", "history", "--set", SET),
        ):
            call, lines = self.command(op, *words, "--json")
            self.recorder.write(call | {"entries": list(map(entry, lines))})

    def study(self) -> None:
        """Tries some rules on the last seconds, and maps the same time."""
        span = recent_span()
        call = self.try_rules("try", TRIED_RULES, span)
        mapped, rows = self.command(
            "map", "map", "--since", f"{STUDY_SECONDS}s", *span[2:], "--json"
        )
        books = sum(row["count"] for row in rows if row["message"] == "Book")
        self.recorder.write(call)
        self.recorder.write(mapped | {"books": books, "tried": call["rules"].get(BOOKINGS)})

    def suggest(self) -> None:
        """Tries what is proposed, on the time from which it was mined."""
        span = recent_span()
        words = ("rules", "suggest", "--key", "shipment", "--limit", "3", *span, "--json")
        call, lines = self.command("suggest", *words)
        text = "".join(line["text"] for line in lines)
        tried = self.try_rules("try-suggested", text, span) if text else None
        kinds = {line["rule"]: line["kind"] for line in lines}
        self.recorder.write(call | {"kinds": kinds, "tried": tried})

    def try_rules(self, op: str, text: str, span: tuple[str, ...]) -> Json:
        call, lines = self.command(op, "rules", "try", self.file(op, text), *span, "--json")
        kept = ("from", "to", "triggers", "unchecked", "open", "gaps", "cannotBeJudged")
        rules = {
            line["rule"]: {name: line.get(name) for name in kept}
            | {"ids": [violation["id"] for violation in line["violations"]]}
            for line in lines
        }
        return call | {"rules": rules}

    def command(self, op: str, *words: str) -> tuple[Json, list[Json]]:
        """As a call, whose code is 200, 503 or 400 for the exit codes 0, 1 and 2."""
        sent = self.recorder.now()
        done = subprocess.run(
            [str(self.cluster.causeline), *words],
            env=self.cluster.environment("-Xmx300m -XX:TieredStopAtLevel=1"),
            capture_output=True,
            text=True,
            timeout=180,
        )
        call = {"op": op, "monitor": "the command", "sent": sent, "got": self.recorder.now()}
        call |= {"code": {0: 200, 1: 503}.get(done.returncode, 400), "error": done.stderr[-500:]}
        lines = [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]
        return call, lines

    def file(self, name: str, text: str) -> str:
        (self.cluster.folder / name).write_text(text)
        return str(self.cluster.folder / name)


def entry(item: Json) -> list[object]:
    """Of `audit` or of a set's history: its number, its author and its note."""
    return [item.get("number") or item["version"], item.get("by"), item.get("note")]


def recent_span() -> tuple[str, ...]:
    end = int(time.time()) - 7
    start, to = (datetime.fromtimestamp(it, UTC).isoformat() for it in (end - STUDY_SECONDS, end))
    return "--from", start, "--to", to
