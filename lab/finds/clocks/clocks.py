"""The clocks of one machine, for the processes that are started with its `environment`."""

import signal
import struct
import time
from pathlib import Path

from harness.processes import execute, send_signal


class Clocks:
    def __init__(self, work, name):
        library, self.file = work / "own_clocks.so", work / f"{name}.clocks"
        if not library.exists():
            source = Path(__file__).with_name("own_clocks.c")
            execute("cc", "-O", "-shared", "-fPIC", "-o", library, source)
        self.since, self.ahead, self.ppm, self.wall_ahead = time.monotonic_ns(), 0, 0, 0
        self.file.write_bytes(bytes(32))
        self.environment = {"LD_PRELOAD": str(library), "OWN_CLOCKS": str(self.file)}

    def change(self, monotonic=0, wall=0, ppm=None):
        """Steps either clock by some seconds, or sets the monotonic one's drift."""
        now = time.monotonic_ns()
        self.ahead += int((now - self.since) * self.ppm / 1e6 + monotonic * 1e9)
        self.since, self.ppm = now, self.ppm if ppm is None else ppm
        self.wall_ahead += int(wall * 1e9)
        with self.file.open("r+b") as file:
            file.write(struct.pack("4q", self.since, self.ahead, self.ppm, self.wall_ahead))

    def freeze(self, pids, seconds):
        """Pauses the machine, whose clocks stand still meanwhile, as a virtual machine's do."""
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)
        time.sleep(seconds + 0.03)
        self.change(-seconds, -seconds)
        for pid in pids:
            send_signal(pid, signal.SIGCONT)
