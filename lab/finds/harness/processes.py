"""Starts processes, and signals them."""

import contextlib
import os
import subprocess
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from .script import give_up

Process = subprocess.Popen[str]


class Done(subprocess.CompletedProcess[str]):
    @property
    def text(self) -> str:
        return (self.stdout + self.stderr).strip()


def execute(*command: object, check: bool = True, **options: Any) -> Done:
    """Runs a command to its end. With `check`, the script gives up if the command fails."""
    words = list(map(str, command))
    done = subprocess.run(words, capture_output=True, text=True, **options)
    if check and done.returncode:
        give_up(f"{' '.join(words[:2])} failed\n{done.stdout}{done.stderr}")
    return Done(words, done.returncode, done.stdout, done.stderr)


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def launch(
    command: Iterable[object],
    log: Path,
    environment: Mapping[str, str] | None = None,
    errors: Path | None = None,
    application: bool = False,
) -> Process:
    """Appends the output to `log`. An application gets an input, and a process group of its own."""
    with log.open("ab") as out, (errors or log).open("ab") as err:
        return subprocess.Popen(
            list(map(str, command)),
            stdin=subprocess.PIPE if application else subprocess.DEVNULL,
            stdout=out,
            stderr=err,
            text=True,
            env={**os.environ, **(environment or {})},
            start_new_session=application,
        )


def send_signal(pid: int, number: int) -> None:
    """The process may be gone. A negative id names a process group."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def only_child(pid: int) -> int:
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for children in tasks for child in children.read_text().split()][0]
