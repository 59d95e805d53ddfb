"""Monitors with TLS, and harness/apps/payments/Payments.java."""

import os
import signal
from collections.abc import Iterable

from ..api import Answer
from ..builds import build
from ..cluster import Cluster
from ..java import agent_flag, demo_libraries, javac
from ..processes import Process, launch, send_signal
from ..script import FINDS, give_up, say, wait_for

PAUSE = 0.5


class PaymentsCluster(Cluster):
    def __init__(
        self, size: int = 5, heap: str = "256m", jvm: str = "-XX:TieredStopAtLevel=1"
    ) -> None:
        super().__init__(size, f"-Xmx{heap} {jvm} {os.environ.get('MONITOR_OPTS', '')}")
        self.applications: list[Process] = []
        self.class_path = ""

    def set_up(self) -> None:
        self.home = build()
        self.program = str(self.home / "causeline")
        self.use_tls()

    def tear_down(self) -> None:
        for process in self.applications:
            self.end(process)
        super().tear_down()

    def http(self, monitor: int, path: str, body: object = None, timeout: float = 8) -> Answer:
        return super().http(monitor, path, body, timeout)

    def ready(self, *monitors: int) -> bool:
        return all(self.http(it, "ready")[0] == 200 for it in monitors or list(self.monitors))

    def require_ready(self, *monitors: int, seconds: float = 180) -> None:
        if not wait_for(lambda: self.ready(*monitors), seconds, PAUSE):
            for it, process in self.monitors.items():
                print(f"monitor {it}: exit code {process.poll()}, {self.call(it, 'ready')}")
                print(self.log_of(it)[-2000:])
            give_up("the monitors did not become ready")

    def apply(self, text: str, monitor: int = 0) -> None:
        rules = {"name": "my.rules", "text": text}
        if not wait_for(lambda: self.http(monitor, "rules", rules, 20)[0] == 200, 60, PAUSE):
            give_up(f"the rules were refused: {self.http(monitor, 'rules', rules)}")

    def command(self, *words: object, order: Iterable[int] | None = None) -> int:
        done = self.administer(*words, only=order)
        say("causeline", *words, "gave", done.returncode, done.text[:400])
        return done.returncode

    def spawn(self, command: Iterable[object], name: str) -> Process:
        self.applications.append(launch(command, self.work / f"{name}.out", application=True))
        return self.applications[-1]

    @staticmethod
    def end(process: Process) -> None:
        if process.stdin and not process.stdin.closed:
            process.stdin.close()
            wait_for(lambda: process.poll() is not None, 8, PAUSE)
        send_signal(-process.pid, signal.SIGKILL)
        process.wait()

    def application(
        self, name: str, rate: int, first: int = 1, monitors: str | None = None
    ) -> Process:
        self.class_path = self.class_path or javac(
            demo_libraries(self.home),
            self.work / "classes",
            "-J-XX:TieredStopAtLevel=1",
            FINDS / "harness/apps/payments/Payments.java",
        )
        agent = agent_flag(self.home, monitors or self.addresses(separator="+"), name)
        agent += f",credentials={self.keys / 'agent'}"
        jvm = ["-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", agent]
        process = self.spawn(["java", *jvm, "-cp", self.class_path, "Payments", rate, first], name)
        if not wait_for(lambda: self.unpaid(name), 120, PAUSE):
            give_up("the application did not start")
        return process

    def output(self, name: str) -> list[str]:
        return (self.work / f"{name}.out").read_text(errors="replace").splitlines()

    def unpaid(self, name: str) -> list[tuple[int, float, int]]:
        """Each violation's id and time, and how many payments had been acknowledged by then."""
        rows = [line.split() for line in self.output(name) if line.startswith("UNPAID ")]
        return [(int(row[1]), int(row[2]) / 1000, int(row[3])) for row in rows if len(row) == 4]
