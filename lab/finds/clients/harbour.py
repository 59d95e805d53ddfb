"""Monitors from `up`, Harbour.java, and a webhook's receiver, for scripts about teams and stories."""

import http.server
import json
import threading
import time
import urllib.parse
from pathlib import Path


from harness.builds import build
from harness.java import demo_libraries, javac
from harness.program import Program
from harness.script import CONTROL, PORT, give_up, instant, say, wait_for
from harness.setups.till import TillRun, prometheus, until

__all__ = [
    "CONTROL", "PORT", "Receiver", "Run", "give_up", "instant", "prometheus", "say", "until", "wait_for",
]  # fmt: skip


class Run(TillRun):
    def set_up(self):
        source = Path(__file__).with_name("Harbour.java")
        self.class_path = javac(
            demo_libraries(build()), self.work / "classes", "-proc:none", source
        )

    def cluster(self, monitors=3, *more):
        self.monitors = monitors
        self.start_monitors("512m", "--monitors", monitors, *more)

    def apply(self, set_name, text, *more, check=True):
        file = self.file(f"{set_name}.rules", text)
        return self.cli("rules", "apply", file, "--set", set_name, *more, check=check)

    def harbour(self, name="harbour"):
        """Starts the application, and waits until its first seconds have been checked."""
        command = [*self.java(), self.agent_flag(name), "Harbour"]
        self.programs.append(Program(name, command, self.work / f"{name}.log"))
        self.programs[-1].wait_for("ready")
        self.checked(3)
        return self.programs[-1]

    def checked(self, ahead=0.0):
        """Waits until checkedThrough has passed the present, and so many seconds more."""
        moment = instant(self.get("status")["now"]) + ahead
        until(
            "checking", 60 + ahead, lambda: instant(self.get("status")["checkedThrough"]) > moment
        )

    def reports(self, key=None):
        query = "" if key is None else "&key=" + urllib.parse.quote(key)
        return self.get("reports?limit=500&chains=false" + query)["reports"]

    def running(self):
        """How many of the monitors' processes still run."""
        stats = [Path(f"/proc/{self.pid(it)}/stat") for it in range(self.monitors)]
        return sum(
            it.exists() and it.read_text().rsplit(")", 1)[1].split()[0] != "Z" for it in stats
        )

    def out_of_heap(self):
        return sum(
            "OutOfMemoryError" in it.read_text() for it in self.dir.glob("monitor-*/monitor.log")
        )

    def story(self, *options):
        return json.loads(self.causeline("trace", "--json", *options))


class Receiver:
    """Keeps each body that it takes, with its time. It answers 503 while it is not `open`."""

    def __init__(self, port):
        self.url, self.open, self.calls, self.refused = f"http://127.0.0.1:{port}/hook", True, [], 0
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                taken = receiver.open
                if taken:
                    receiver.calls.append((time.time(), body))
                else:
                    receiver.refused += 1
                self.send_response(200 if taken else 503)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def groups(self, what="reports"):
        return [group for _, body in self.calls for group in body.get(what, [])]

    def ids(self, what="reports"):
        return {one for group in self.groups(what) for one in group["ids"]}
