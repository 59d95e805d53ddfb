"""The most memory that each process held, against the bounds that the documentation states."""

import re
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

MB = 10**6
GIB = 2**30
BEYOND_HEAP = 900 * MB
SPOOL = 32 * 2**20


@dataclass
class Peak:
    name: str
    bound: float
    held: int = 0


class Memory:
    def __init__(self) -> None:
        self.peaks: list[Peak] = []

    def watch_monitor(self, process: subprocess.Popen[bytes], heap: int) -> None:
        """All that is resident counts, mapped files too."""
        self.watch(process, "VmHWM", Peak("monitor", 1.3 * heap + BEYOND_HEAP))

    def watch_simulator(self, process: subprocess.Popen[bytes], heap: int, nodes: int) -> None:
        """Mapped files are left out, since they are the ground truth."""
        self.watch(process, "RssAnon", Peak("simulator", heap + nodes * SPOOL + BEYOND_HEAP))

    def watch(self, process: subprocess.Popen[bytes], field: str, peak: Peak) -> None:
        def sample() -> None:
            while process.returncode is None and (held := resident(process.pid, field)):
                peak.held = max(peak.held, held)
                time.sleep(0.5)

        self.peaks.append(peak)
        threading.Thread(target=sample, daemon=True).start()

    def breaches(self) -> Iterator[str]:
        for peak in self.peaks:
            if not 0 < peak.held <= peak.bound:
                yield f"a {peak.name} held {peak.held // MB} MB; its bound is {peak.bound // MB:.0f}"

    def figures(self) -> dict[str, int]:
        by_size = sorted(self.peaks, key=lambda peak: peak.held)
        return {f"{peak.name}PeakMB": peak.held // MB for peak in by_size}


def resident(pid: int, field: str) -> int:
    """In bytes, or 0 once the process has ended."""
    try:
        found = re.search(rf"{field}:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    except OSError:
        return 0
    return int(found[1]) * 1024 if found else 0
