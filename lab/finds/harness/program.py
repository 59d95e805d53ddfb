"""An application's JVM, which takes commands on its input and prints what it does."""

import signal
import time
from collections.abc import Iterable
from pathlib import Path

from .processes import launch, only_child, send_signal
from .script import give_up


class Program:
    def __init__(self, name: str, command: Iterable[object], log: Path) -> None:
        self.name, self.log = name, log
        log.write_text("")
        self.process = launch(command, log, application=True)
        assert self.process.stdin
        self.input = self.process.stdin

    def tell(self, line: str) -> None:
        self.input.write(line + "\n")
        self.input.flush()

    def lines(self, word: str) -> list[str]:
        """The rest of each whole line that the program began with this word."""
        whole = self.log.read_text(errors="replace").split("\n")[:-1]
        return [line[len(word) :].strip() for line in whole if (line + " ").startswith(word + " ")]

    def wait_for(self, word: str, count: int = 1, seconds: float = 90) -> None:
        deadline = time.time() + seconds
        while len(self.lines(word)) < count:
            if time.time() > deadline:
                last = self.log.read_text()[-3000:]
                give_up(f"{self.name} did not print '{word}' {count} times\n{last}")
            time.sleep(0.005)

    def agent_pid(self) -> int:
        """The agent's own process."""
        return only_child(self.process.pid)

    def signal(self, number: int) -> None:
        """Reaches the agent's process too."""
        send_signal(-self.process.pid, number)

    def end(self) -> None:
        if self.process.poll() is None:
            self.signal(signal.SIGCONT)
            self.process.kill()
            self.process.wait()
            time.sleep(1)
        self.signal(signal.SIGKILL)
