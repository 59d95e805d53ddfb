"""Monitors that a script starts, stops and calls one by one, each by its number."""

import contextlib
import signal
import ssl
import threading
from collections.abc import Iterable, Mapping
from pathlib import Path

from .api import Answer, Client, tls_context
from .processes import Done, Process, execute, launch
from .script import ROOT
from .workspace import Workspace


class Cluster(Workspace):
    def __init__(self, size: int, jvm: str) -> None:
        super().__init__()
        self.program = str(ROOT / "causeline")
        self.members = list(range(size))
        self.jvm = jvm  # The options of each monitor's JVM.
        self.options: list[object] = []  # Those of each `causeline monitor`.
        self.monitors: dict[int, Process] = {}  # Those that were started and not stopped.
        self.founds = True  # Whether monitors that all start empty are a new cluster.
        self.paused: set[int] = set()
        self.keys = self.work / "keys"
        self.tls: ssl.SSLContext | None = None
        self.kept: dict[tuple[int, int], Client] = {}

    def use_tls(self, *options: str) -> None:
        execute(self.program, "credentials", self.keys, *options)
        self.tls = tls_context(self.keys / "admin")
        self.tls.check_hostname = False

    def credentials(self, role: str) -> list[object]:
        return ["--credentials", self.keys / role] if self.tls else []

    def host(self, monitor: int) -> str:
        return "127.0.0.1"

    def address(self, monitor: int) -> str:
        return f"{self.host(monitor)}:{self.port(monitor)}"

    def addresses(self, monitors: Iterable[int] | None = None, separator: str = ",") -> str:
        return separator.join(map(self.address, self.members if monitors is None else monitors))

    def data(self, monitor: int) -> Path:
        return self.work / f"monitor-{monitor}"

    def log(self, monitor: int) -> Path:
        return self.work / f"monitor-{monitor}.log"

    def log_of(self, monitor: int) -> str:
        return self.log(monitor).read_text(errors="replace")

    def monitor_command(self, monitor: int) -> list[object]:
        place = ["--dir", self.data(monitor), "--address", self.address(monitor)]
        return [self.program, "monitor", *place, *self.credentials("monitor"), *self.options]

    def start(
        self,
        monitors: Iterable[int] | None = None,
        cluster: Iterable[int] | None = None,
        options: Iterable[object] = (),
        environment: Mapping[str, str] | None = None,
    ) -> None:
        """Starts these monitors, and names `cluster` to them. Both default to the members."""
        words = ["--cluster", self.addresses(cluster), *options]
        settings = {"CAUSELINE_OPTS": self.jvm, **(environment or {})}
        for monitor in self.members if monitors is None else monitors:
            if self.founds and not (self.data(monitor) / "ledger").exists():
                with contextlib.suppress(OSError):  # The script may have filled the disk.
                    self.data(monitor).mkdir(parents=True, exist_ok=True)
                    (self.data(monitor) / "init").touch()
            command = self.monitor_command(monitor) + words
            self.monitors[monitor] = launch(command, self.log(monitor), settings)
            self.processes.append(self.monitors[monitor])

    def stop(self, monitors: Iterable[int] | None = None, how: int = signal.SIGTERM) -> None:
        """Signals these monitors, or all that run, and then waits for their ends."""
        chosen = list(self.monitors if monitors is None else monitors)
        stopping = [self.monitors.pop(monitor) for monitor in chosen]
        for process in stopping:
            process.send_signal(how)
        for process in stopping:
            process.wait()

    def kill(self, *monitors: int) -> None:
        self.stop(monitors, signal.SIGKILL)

    def kill_in_turn(self, *monitors: int) -> None:
        for monitor in monitors:
            self.kill(monitor)

    def pause(self, *monitors: int) -> None:
        for monitor in monitors:
            self.paused.add(monitor)
            self.monitors[monitor].send_signal(signal.SIGSTOP)

    def resume(self, *monitors: int) -> None:
        for monitor in monitors:
            self.monitors[monitor].send_signal(signal.SIGCONT)
            self.paused.discard(monitor)

    def admin_command(self, *words: object, only: Iterable[int] | None = None) -> list[object]:
        """A causeline command for the members, or for only some monitors."""
        return [self.program, *words, "--cluster", self.addresses(only), *self.credentials("admin")]

    def administer(self, *words: object, only: Iterable[int] | None = None) -> Done:
        return execute(*self.admin_command(*words, only=only), check=False)

    def client(self, monitor: int, timeout: float = 5) -> Client:
        return Client(monitor, self.host(monitor), self.api_port(monitor), self.tls, timeout)

    def call(self, monitor: int, path: str, body: object = None, timeout: float = 5) -> Answer:
        """One request on a new connection."""
        with contextlib.closing(self.client(monitor, timeout)) as client:
            return client.call(path, body)

    def http(self, monitor: int, path: str, body: object = None, timeout: float = 5) -> Answer:
        """One request on the connection that this thread keeps to the monitor."""
        key = threading.get_ident(), monitor
        if key not in self.kept:
            self.kept[key] = self.client(monitor)
        self.kept[key].set_timeout(timeout)
        return self.kept[key].call(path, body, reconnect=True)
