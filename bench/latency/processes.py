"""The JVMs of a round, and what Linux tells about them."""

import os
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BENCH_JAR = ROOT / "bench/target/causeline-bench.jar"
AGENT_JAR = ROOT / "agent/target/causeline-agent.jar"
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
EXIT_SECONDS = 10


class RoundFailed(Exception):
    """A round gave no figures."""


class Jvm:
    """A JVM that takes lines on standard input, and marks its answers with an equals sign."""

    def __init__(
        self, cores: list[int], flags: list[str], main: str, *arguments: object, chrt: bool = True
    ) -> None:
        # An agent that finds no chrt stays at usual priority, as one with no privilege does.
        java = ["java"] if chrt else ["env", "PATH=/nonexistent", shutil.which("java") or "java"]
        command = ["taskset", "-c", ",".join(map(str, cores)), *java, *flags, "-cp"]
        command += [str(BENCH_JAR), f"io.causeline.bench.mirror.{main}", *map(str, arguments)]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.pid = self.process.pid

    def say(self, *words: object) -> None:
        print(*words, file=self.process.stdin, flush=True)

    def answer(self) -> list[str]:
        assert self.process.stdout
        for line in self.process.stdout:
            if line.startswith("= "):
                return line.split()[1:]
            print(line, end="", file=sys.stderr)
        raise RoundFailed(f"a JVM ended with status {self.process.wait()}")

    def ask_to_end(self) -> None:
        assert self.process.stdin
        with suppress(BrokenPipeError):
            self.process.stdin.close()

    def await_end(self) -> None:
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(EXIT_SECONDS)
        self.process.kill()
        self.process.wait()


def stat(folder: Path) -> tuple[str, int, float]:
    """A process's or a thread's name, parent and seconds of processor time."""
    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
    fields = rest.split()
    return name, int(fields[1]), (int(fields[11]) + int(fields[12])) / TICKS_A_SECOND


def children(parents: list[int]) -> dict[int, list[int]]:
    found: dict[int, list[int]] = {parent: [] for parent in parents}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(FileNotFoundError, ProcessLookupError):
            parent = stat(Path("/proc", name))[1]
            if parent in found:
                found[parent].append(int(name))
    return found


def threads(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def move(pid: int, cores: list[int]) -> None:
    for thread in threads(pid):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


def seconds_used(pid: int) -> float:
    return stat(Path(f"/proc/{pid}"))[2]


def seconds_by_thread(pid: int, name_part: str) -> dict[int, float]:
    """The processor time of those living threads whose names have this in them."""
    found = {}
    for thread in threads(pid):
        folder = Path(f"/proc/{pid}/task/{thread}")
        with suppress(FileNotFoundError, ProcessLookupError):
            if name_part in stat(folder)[0]:
                found[thread] = int((folder / "schedstat").read_text().split()[0]) / 1e9
    return found


def make_credentials(folder: Path) -> None:
    """Makes the folders `monitor` and `agent`."""

    def certify(options: str) -> None:
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 "
        subprocess.run((command + options).split(), cwd=folder, check=True, capture_output=True)

    certify("-keyout ca.key -out ca.pem -subj /CN=bench")
    for role in "monitor", "agent":
        (folder / role).mkdir()
        os.link(folder / "ca.pem", folder / role / "ca.pem")
        certify(
            f"-keyout {role}/key.pem -out {role}/cert.pem -subj /OU={role}/CN={role}"
            " -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
        )
