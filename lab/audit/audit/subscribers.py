"""A webhook receiver and a reader of the event stream, which note the ids that they are given."""

import http.client
import json
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import cycle

from .client import Json
from .cluster import Cluster

Listener = Callable[[list[str], list[Json]], None]
"""It is given the ids of reports, and gaps, as they arrive."""


class Webhook(HTTPServer):
    def __init__(self, listener: Listener = lambda *_: None) -> None:
        super().__init__(("127.0.0.1", 0), WebhookCall)
        self.listener = listener
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.ids: set[str] = set()
        self.failing = False
        threading.Thread(target=self.serve_forever, daemon=True).start()


class WebhookCall(BaseHTTPRequestHandler):
    server: Webhook

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        failing = self.server.failing
        if not failing:
            ids = [each for group in body["reports"] for each in group["ids"]]
            self.server.ids.update(ids)
            self.server.listener(ids, body["gaps"])
        self.send_response(500 if failing else 204)
        self.end_headers()

    def log_message(self, format: str, *args: object) -> None:
        """Silences the default, a line on standard error for each call."""


class Stream:
    """Reads from one monitor until the stream ends, and resumes on the next."""

    def __init__(
        self,
        cluster: Cluster,
        monitors: list[int],
        stopping: threading.Event,
        listener: Listener = lambda *_: None,
    ) -> None:
        self.listener = listener
        self.ids: set[str] = set()
        self.positions: list[int] = []

        def follow() -> None:
            for monitor in cycle(monitors):
                with suppress(OSError, http.client.HTTPException):
                    self.read(cluster.client(monitor).connection)
                if stopping.is_set():
                    return
                time.sleep(0.2)

        threading.Thread(target=follow, daemon=True).start()

    def read(self, connection: http.client.HTTPConnection) -> None:
        last = self.positions[-1] if self.positions else 0
        connection.request("GET", "/api/v1/stream", headers={"Last-Event-ID": str(last)})
        event: dict[str, str] = {}
        for line in connection.getresponse():
            name, _, value = line.decode().partition(":")
            event[name] = value.strip()
            if line == b"\n":
                if "data" in event:
                    item = json.loads(event["data"])
                    self.ids.add(item["id"])
                    if not item.get("notice"):
                        self.positions.append(int(event["id"]))
                    if event["event"] == "gap":
                        self.listener([], [item])
                    else:
                        self.listener([item["id"]], [])
                event = {}
