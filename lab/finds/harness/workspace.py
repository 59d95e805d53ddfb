"""What one run owns: a temporary folder, its monitors' ports, and the processes that it started."""

import shutil
import signal
import sys
import tempfile
from pathlib import Path
from typing import Self

from .processes import Process
from .program import Program
from .script import KEEP, PORT


class Workspace:
    """Leaving its `with` block ends the processes and deletes the folder. KEEP=1 keeps the folder."""

    def __init__(self) -> None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.work = Path(tempfile.mkdtemp(prefix="find-"))
        self.programs: list[Program] = []
        self.processes: list[Process] = []

    def __enter__(self) -> Self:
        try:
            self.set_up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.tear_down()
        if KEEP:
            print(f"Kept {self.work}", file=sys.stderr)
        else:
            shutil.rmtree(self.work, ignore_errors=True)

    def set_up(self) -> None:
        """Runs on entering the block. If it fails, tear_down still runs."""

    def tear_down(self) -> None:
        for program in self.programs:
            program.end()
        for process in self.processes:
            process.kill()
            process.wait()

    def file(self, name: str, text: str) -> Path:
        (self.work / name).write_text(text, encoding="utf-8")
        return self.work / name

    def port(self, monitor: int) -> int:
        """The first of a monitor's four ports, which agents call."""
        return PORT + 4 * monitor

    def api_port(self, monitor: int) -> int:
        return self.port(monitor) + 3
