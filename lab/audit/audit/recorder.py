"""Asks each monitor separately, and writes down every question and answer. It judges nothing.

A record is JSON lines: a header, then calls, and each version of a report or gap once. Times are
seconds on this machine's monotonic clock: `sent` from before a call, and `got` from after it.
"""

import json
import random
import re
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import islice
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import quote

from . import digest
from .client import Client, Json

FORMAT = 1
RULES_MARK = "\n# audit "
SWEEPS = {"sweep": "changes", "report-sweep": "changes/reports", "gap-sweep": "gaps"}
"""The feed and its two parts, by the name that a full read of each has in the record."""


class Recorder:
    def __init__(
        self,
        path: Path,
        monitors: list[str],
        credentials: Path | None,
        timeout: float,
        apply_every: float,
    ) -> None:
        self.monitors = monitors
        self.connect: Callable[[str], Client] = lambda name: Client(name, credentials, timeout)
        self.apply_every = apply_every
        self.file = path.open("x", buffering=1)
        self.lock = threading.RLock()
        self.stopping = threading.Event()
        self.threads: list[threading.Thread] = []
        self.versions: set[str] = set()
        self.report_ids: list[str] = []
        self.cursors = dict.fromkeys(monitors, 0)
        self.rules_text = ""
        self.origin = time.monotonic()
        self.sweep_apart = partial(record_sweeps, path, credentials, timeout, self.origin)
        self.write({"op": "header", "format": FORMAT, "monitors": monitors, "wall": time.time()})

    def start(self) -> None:
        for monitor in self.monitors:
            self.repeat(0.25, self.read_status, monitor)
            self.repeat(0.1, self.follow_feed, monitor)
            self.repeat(0.5, self.read_reports, monitor)
            self.repeat(1, self.read_rules, monitor)
            self.repeat(30, self.list_reports, monitor)
            if self.apply_every:
                self.repeat(self.apply_every * len(self.monitors), self.apply_rules, monitor)

    def finish(self) -> None:
        """Stops polling, and reads everything that each monitor holds once more."""
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        # A process for each monitor, since one interpreter would take half an hour over a flood.
        with ProcessPoolExecutor(len(self.monitors), get_context("spawn")) as pool:
            for part in pool.map(self.sweep_apart, self.monitors):
                self.take_in(part)
        self.write({"op": "end", "got": self.now()})
        self.file.close()

    def take_in(self, part: Path) -> None:
        """Moves another record's calls and new versions into this one."""
        with part.open() as lines:
            for line in map(json.loads, islice(lines, 1, None)):
                if line["op"] != "version":
                    self.write(line)
                elif line["version"] not in self.versions:
                    self.versions.add(line["version"])
                    self.write(line)
        part.unlink()

    def repeat(
        self,
        pause: float,
        action: Callable[[Client], None],
        monitor: str,
        own_client: Client | None = None,
    ) -> None:
        def loop() -> None:
            client = own_client or self.connect(monitor)
            try:
                while not self.stopping.wait(random.uniform(0, 2 * pause)):
                    action(client)
            except Exception as failure:
                # An answer that cannot be understood must fail the audit, not thin out the record.
                self.write({"op": "crash", "monitor": monitor, "error": repr(failure)})
                raise

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def read_status(self, client: Client) -> None:
        call, answer = self.ask(client, "status", "status")
        self.write(call | digest.of_status(answer))

    def follow_feed(self, client: Client) -> None:
        after = self.cursors[client.monitor]
        call, answer = self.ask(client, "feed", f"changes?after={after}&limit=200&waitMs=500")
        if call["code"] == 200:
            self.cursors[client.monitor] = answer["next"]
            call |= {"after": after, "next": answer["next"], "more": answer["more"]}
            call["changes"] = self.keep_changes(answer)
        self.write(call)

    def sweep(self, client: Client, op: str, path: str) -> None:
        call, page = self.ask(client, op, f"{path}?after=0&limit=200")
        changes = self.keep_changes(page)
        while call["code"] == 200 and page["more"]:
            later, page = self.ask(client, op, f"{path}?after={page['next']}&limit=200")
            call = later | {"sent": call["sent"]}
            changes += self.keep_changes(page)
        self.write(call | {"changes": changes})

    def read_reports(self, client: Client) -> None:
        """The newest report is the one that a stale monitor lacks; any other may have been lost."""
        if self.report_ids:
            for report_id in (self.report_ids[-1], random.choice(self.report_ids)):
                call, answer = self.ask(client, "report", f"reports/{report_id}")
                if call["code"] == 200:
                    call["version"] = self.keep("report", answer)
                self.write(call | {"id": report_id})

    def list_reports(self, client: Client) -> None:
        path = "reports?chains=false&limit=500"
        call, page = self.ask(client, "list", path)
        reports = page.get("reports", [])
        while call["code"] == 200 and page.get("next"):
            later, page = self.ask(client, "list", f"{path}&page={quote(page['next'])}")
            call = later | {"sent": call["sent"]}
            reports += page.get("reports", [])
        self.write(call | {"ids": [report["id"] for report in reports]})

    def read_rules(self, client: Client) -> None:
        call, answer = self.ask(client, "rules", "rules")
        if call["code"] == 200:
            self.rules_text = answer["text"]
            call |= {"number": answer["version"], "text": digest.fingerprint(answer["text"])}
        self.write(call)

    def apply_rules(self, client: Client) -> None:
        """Changes only a comment, so that `verify` can still judge the run by one set of rules."""
        if re.search(r"^rule ", self.rules_text, re.MULTILINE):
            text = f"{self.rules_text.split(RULES_MARK)[0]}{RULES_MARK}{self.now()}\n"
            # The monitor may have closed an idle connection, which would then give no basis.
            client.connection.close()
            call, _ = self.ask(client, "apply", "rules", {"name": "audit.rules", "text": text})
            self.write(call | {"text": digest.fingerprint(text), "basis": client.basis})

    def ask(
        self, client: Client, op: str, path: str, body: Json | None = None, note: str = ""
    ) -> tuple[Json, Json]:
        sent = self.now()
        code, answer = client.call(path, body, note)
        call = {"op": op, "monitor": client.monitor, "sent": sent, "got": self.now(), "code": code}
        return call | ({} if code == 200 else {"error": answer.get("error")}), answer

    def keep_changes(self, page: Json) -> list[tuple[int, str]]:
        return [
            (change["position"], self.keep(kind, change[kind]))
            for change in page.get("changes", [])
            for kind in ("report", "gap")
            if kind in change
        ]

    def keep(self, kind: str, item: Json) -> str:
        """Writes this version of a report or gap unless it is written, and returns its name."""
        if kind == "gap":
            item = digest.of_gap(item)  # Its suspects' chains can take megabytes.
        version = digest.fingerprint(item)
        with self.lock:
            if version not in self.versions:
                self.versions.add(version)
                if kind == "report":
                    self.report_ids.append(item["id"])
                    item = digest.of_report(item)
                self.write({"op": "version", "version": version, kind: item})
        return version

    def write(self, line: Json) -> None:
        with self.lock:
            self.file.write(json.dumps(line, separators=(",", ":")) + "\n")

    def now(self) -> float:
        return round(time.monotonic() - self.origin, 6)


def record_sweeps(
    beside: Path, credentials: Path | None, timeout: float, origin: float, monitor: str
) -> Path:
    """Reads all that one monitor holds into a record of its own."""
    part = beside.with_name(f"{beside.name}.{monitor}")
    recorder = Recorder(part, [monitor], credentials, timeout, apply_every=0)
    recorder.origin = origin
    with recorder.file:
        for op, path in SWEEPS.items():
            recorder.sweep(recorder.connect(monitor), op, path)
    return part
