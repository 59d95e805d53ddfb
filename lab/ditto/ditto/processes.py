"""The processes of one run."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from .basics import CannotRun, SERVICES


def stat_of(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the state on, or none if the process has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []
    return [] if fields[0] == "Z" else fields


def cpu_seconds(pids: list[int]) -> float:
    ticks = sum(int(field) for pid in pids for field in stat_of(pid)[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


class Processes:
    """Those that this script starts, each in a process group of its own."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, command: list[object], env: dict[str, str] | None = None) -> None:
        with open(self.folder / f"{name}.log", "w") as log:
            self.running[name] = subprocess.Popen(
                [str(word) for word in command],
                cwd=self.folder,
                env=env,
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
            )

    def require_alive(self) -> None:
        for name, process in self.running.items():
            if process.poll() is not None:
                log = (self.folder / f"{name}.log").read_text(errors="replace")
                raise CannotRun(f"{name} has ended:\n{log[-3000:]}")

    def services(self) -> list[int]:
        return [self.running[name].pid for name in SERVICES if name in self.running]

    def agents(self) -> list[int]:
        """Each agent ships its records from a process beside its service."""
        services = self.services()
        pids = [int(name) for name in os.listdir("/proc") if name.isdecimal()]
        return [pid for pid in pids if (stat := stat_of(pid)) and int(stat[1]) in services]

    def stop(self) -> None:
        """Kills the services. Their agents' processes then remove their shared files, and end."""
        agents = self.agents()
        for process in self.running.values():
            process.kill()
            process.wait()
        deadline = time.monotonic() + 20
        while (agents := [pid for pid in agents if stat_of(pid)]) and time.monotonic() < deadline:
            time.sleep(0.1)
        for pid in agents:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
