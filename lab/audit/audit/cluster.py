"""Monitors as processes on this machine, with TLS, and the things that can be done to them."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from .client import Client, Json
from .memory import GIB, Memory

HOST = "localhost"
VOTERS = 5
PLACES = 7
"""The voters, and spare addresses for monitors that join."""
PORTS_EACH = 4
HEAP = 2 * GIB


class Cluster:
    def __init__(
        self, causeline: Path, folder: Path, port: int, host: Callable[[int], str] = lambda _: HOST
    ) -> None:
        self.causeline = causeline
        self.folder = folder
        self.port = port
        self.addresses = [f"{host(i)}:{port + PORTS_EACH * i}" for i in range(PLACES)]
        self.members = list(range(VOTERS))
        self.admin = folder / "credentials" / "admin"
        self.monitors: dict[int, subprocess.Popen[bytes]] = {}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.memory = Memory()
        self.launcher: list[str] = []
        """Words to put before a monitor's command, such as `taskset`."""
        self.options: list[str] = []
        """Words to put after it."""
        self.jvm_options = ""
        self.resources = ExitStack()
        hosts = ",".join(sorted(set(map(host, range(PLACES)))))
        self.run("credentials", str(self.admin.parent), "--host", hosts)

    def environment(self, jvm: str) -> dict[str, str]:
        return os.environ | {
            "CAUSELINE_CLUSTER": ",".join(self.addresses[i] for i in self.members),
            "CAUSELINE_CREDENTIALS": str(self.admin),
            "CAUSELINE_OPTS": jvm,
        }

    def spawn(self, log: str, command: list[str], jvm: str = "") -> subprocess.Popen[bytes]:
        environment = self.environment(jvm)
        with (self.folder / log).open("ab") as output:
            process = subprocess.Popen(command, stdout=output, stderr=output, env=environment)
        self.processes.append(process)
        return process

    def run(self, *words: str) -> str:
        """Returns the last line that the command printed."""
        if self.spawn("commands.log", [str(self.causeline), *words]).wait() != 0:
            raise AssertionError(f"causeline {' '.join(words)} failed: see commands.log")
        return (self.folder / "commands.log").read_text().rstrip().rpartition("\n")[2]

    def agent_flag(self, name: str) -> str:
        """It has no spool folder, which would outlive the run."""
        return self.run("agent-flag", "--name", name).replace(",spool=auto", "")

    def pin(self, process: subprocess.Popen[bytes], cores: list[int]) -> None:
        command = ["taskset", "-a", "-p", "-c", ",".join(map(str, cores)), str(process.pid)]
        self.spawn("commands.log", command).wait()

    def data(self, monitor: int) -> Path:
        return self.folder / f"monitor-{monitor}"

    def start(self, *monitors: int) -> None:
        if not any(self.folder.glob("monitor-*.log")):  # The first start of all.
            self.data(monitors[0]).mkdir(parents=True, exist_ok=True)
            (self.data(monitors[0]) / "init").touch()
        for i in monitors:
            command = [str(self.causeline), "monitor", "--dir", str(self.data(i))]
            command += ["--address", self.addresses[i], "--log-size", "2g", "--state-size", "2g"]
            command += ["--credentials", str(self.admin.with_name("monitor")), "--threads", "2"]
            command += self.options
            self.monitors[i] = self.spawn(
                f"monitor-{i}.log", self.launcher + command, f"-Xmx{HEAP} {self.jvm_options}"
            )
            self.memory.watch_monitor(self.monitors[i], HEAP)

    def kill(self, *monitors: int) -> None:
        for i in monitors:
            self.monitors[i].kill()
        for i in monitors:
            self.monitors.pop(i).wait()

    def signal(self, number: signal.Signals, *monitors: int) -> None:
        for i in monitors:
            self.monitors[i].send_signal(number)

    def wipe(self, *monitors: int) -> None:
        for i in monitors:
            shutil.rmtree(self.data(i))

    def damage(self, monitor: int) -> None:
        """Overwrites 64 bytes in the middle of every file that is long enough."""
        for path in self.data(monitor).rglob("*"):
            if path.is_file() and path.stat().st_size >= 256:
                with path.open("r+b") as file:
                    file.seek(path.stat().st_size // 2)
                    file.write(b"\xa5" * 64)

    def client(self, monitor: int) -> Client:
        return Client(self.addresses[monitor], self.admin, timeout=10)

    def status(self) -> Json:
        """The view of the first monitor that names no problem, or nothing."""
        answers = (self.client(i).call("status") for i in self.monitors)
        return next((body for code, body in answers if code == 200 and "problem" not in body), {})

    def by_rank(self) -> list[int]:
        """The members, with the leader first."""
        leaders = [each["name"] for each in self.status()["monitors"] if each["leader"]]
        return sorted(self.members, key=lambda i: self.addresses[i] not in leaders)

    def await_members(self) -> None:
        def whole() -> bool:
            up = [each for each in self.status().get("monitors", []) if each["up"]]
            return (
                {each["name"] for each in up} == {self.addresses[i] for i in self.members}
                and sum(each["voter"] for each in up) == VOTERS
                and all(self.client(i).call("ready")[0] == 200 for i in self.members)
            )

        wait_until(whole, "every member is ready and five vote")

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.resources.close()


def wait_until(condition: Callable[[], bool], what: str, seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {seconds} s in vain until {what}")
        time.sleep(0.5)
