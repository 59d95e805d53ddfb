"""Monitors on few cores under the simulator's load, and readers that note when they saw what.

The monitors get the first of the script's cores, and the load and the readers get the rest.
"""

import bisect
import collections
import json
import os
import re
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any, Self

from ..api import Json
from ..builds import WORKLOAD_RULES, build
from ..cluster import Cluster
from ..processes import Process, launch
from ..script import give_up, instant, say, wait_for

CORES = sorted(os.sched_getaffinity(0))


def rules(name: str) -> str:
    return (WORKLOAD_RULES / f"{name}.rules").read_text()


class LoadedCluster(Cluster):
    def __init__(
        self, cores: int, size: int = 5, heap: str = "512m", options: Iterable[object] = ()
    ) -> None:
        if len(CORES) <= cores:
            give_up(f"it needs {cores + 1} cores")
        super().__init__(size, f"-Xmx{heap}")
        self.options = list(options)
        self.own, self.rest = CORES[:cores], CORES[cores:]
        self.ended = False
        self.status: Json = {}
        # When a reader saw a status, its checkedThrough, and the monitor's clock.
        self.marks: list[tuple[float, float, float]] = []
        # When each version of a gap was asked for and seen.
        self.sightings: list[tuple[float, float, Json]] = []
        self.gaps: dict[str, Json] = {}

    def set_up(self) -> None:
        os.sched_setaffinity(0, self.rest)
        self.program = str(build() / "causeline")
        if os.environ.get("TLS") == "1":  # Hashing needs credentials.
            self.use_tls()
        self.began = time.time()

    def tear_down(self) -> None:
        self.ended = True
        super().tear_down()

    def monitor_command(self, monitor: int) -> list[object]:
        return ["taskset", "-c", ",".join(map(str, self.own)), *super().monitor_command(monitor)]

    def up(self) -> Self:
        self.start()
        if not wait_for(lambda: all(self.http(it, "ready")[0] == 200 for it in self.monitors), 180):
            give_up("the monitors did not start")
        for reader in (self.read_status, self.read_gaps):
            threading.Thread(target=reader, daemon=True).start()
        say(
            f"{len(self.members)} monitors with {self.jvm} share {len(self.own)} cores;",
            f"the load and the readers have {len(self.rest)} others",
        )
        return self

    def kill(self, *monitors: int) -> None:
        say("killing monitors", *monitors)
        super().kill(*monitors)

    def exited(self) -> list[int]:
        return [it for it, process in list(self.monitors.items()) if process.poll() is not None]

    def leader(self) -> int:
        names = [it["name"] for it in self.status["monitors"] if it["leader"]]
        return next(monitor for monitor in self.members if self.address(monitor) in names)

    def ask(self, path: str) -> Any:
        for monitor in sorted(set(self.monitors) - self.paused):
            code, answer = self.http(monitor, path)
            if code == 200 and not (path == "status" and answer.get("problem")):
                return answer
        return None

    def read_status(self) -> None:
        while not self.ended:
            status = self.ask("status")
            if status and status.get("checkedThrough"):
                self.status = status
                self.marks.append(
                    (time.time(), instant(status["checkedThrough"]), instant(status["now"]))
                )
            time.sleep(0.25)

    def read_gaps(self) -> None:
        after = 0
        while not self.ended:
            asked = time.time()
            page = self.ask(f"gaps?keys=false&chains=false&limit=500&after={after}")
            for change in page["changes"] if page else ():
                gap = change["gap"]
                gap.pop("suspects", None)
                self.gaps[gap["id"]] = gap
                self.sightings.append((asked, time.time(), gap))
            after = page["next"] if page else after
            if not (page and page["more"]):
                time.sleep(0.5)

    def through_at(self, moment: float) -> float:
        """The value of checkedThrough that a reader had seen by then."""
        at = bisect.bisect(self.marks, (moment,))
        return self.marks[at - 1][1] if at else 0

    def spawn(self, name: str, *words: object, heap: str) -> Process:
        out, errors = self.work / f"{name}.out", self.work / f"{name}.err"
        process = launch(self.admin_command(*words), out, {"CAUSELINE_OPTS": "-Xmx" + heap}, errors)
        self.processes.append(process)
        return process

    def sim(
        self, options: str, text: str | None = None, name: str = "truth", heap: str = "1500m"
    ) -> Process:
        words = [*options.split(), *(["--rules", self.file(f"{name}.rules", text)] if text else [])]
        self.began = time.time()
        return self.spawn(name, "sim", "--json", "--truth", self.work / name, *words, heap=heap)

    def achieved(self, name: str = "truth") -> Any:
        try:
            output = (self.work / f"{name}.out").read_text(errors="replace")
            return json.loads(output.splitlines()[-1])
        except (IndexError, ValueError):
            return {"error": (self.work / f"{name}.err").read_text(errors="replace")[-600:]}

    def verify(self, *options: object, name: str = "truth", heap: str = "3g") -> Any:
        key = ["--hash-key", self.keys / "agent/hash.key"] if self.tls else []
        words = ["verify", "--json", *key, "--truth", self.work / name, *options]
        self.spawn(name + "-verdict", *words, heap=heap).wait()
        return self.achieved(name + "-verdict")

    def total(self, count: str) -> int:
        return sum(rule.get("counts", rule).get(count, 0) for rule in self.status.get("rules", ()))

    def connected(self) -> int:
        monitors = self.status.get("monitors", ())
        return sum(monitor["figures"].get("nodesConnected", 0) for monitor in monitors)

    def line(self) -> str:
        status = self.status
        if not status:
            return "no status"
        return (
            f"t={int(time.time() - self.began)}"
            f" behind {time.time() - instant(status['checkedThrough']):.1f} s,"
            f" {self.connected()} nodes connected, {status['reports']} reports,"
            f" {status['gaps']} gaps ({status['openGaps']} open),"
            f" {self.total('unchecked')} of {self.total('triggers')} unchecked"
            f" | {' '.join(map(summary, status['monitors']))}"
        ) + (f" | exited: {self.exited()}" if self.exited() else "")

    def follow(
        self,
        done: Callable[[], object],
        steps: Iterable[tuple[float, Callable[[], object]]] = (),
        every: float = 10,
        limit: float = 900,
    ) -> None:
        """Prints the status until done() holds, and takes each step at its second on the way."""
        due = sorted(steps, key=lambda step: step[0])
        shown, end = time.time(), time.time() + limit
        while not done() and time.time() < end:
            while due and time.time() - self.began >= due[0][0]:
                due.pop(0)[1]()
            if time.time() - shown >= every:
                shown = time.time()
                say(self.line())
            time.sleep(0.1)

    def reasons(self) -> None:
        groups = collections.defaultdict(list)
        for gap in list(self.gaps.values()):
            groups[re.sub(r"\d", "N", gap["reason"])[:110]].append(gap)
        for reason, gaps in sorted(groups.items(), key=lambda group: -len(group[1])):
            first = min(instant(gap["from"]) for gap in gaps) - self.began
            ends = [instant(gap["to"]) - self.began for gap in gaps if gap.get("to")]
            say(
                f"{len(gaps):6} gaps, {len(gaps) - len(ends)} open,",
                f"from {first:.1f} to {max(ends, default=0):.1f}: {reason}",
            )


def summary(monitor: Json) -> str:
    """Its state, lag in tenths of a second, skips, partitions checked late, and MiB of state."""
    figures = collections.Counter[str](monitor["figures"])
    return (
        f"{'*' if monitor['leader'] else ''}{monitor['state'][:2]}:{figures['lagMs'] // 100}"
        f"/{figures['skipsTotal']}s/{figures['partitionsCheckedLate']}L"
        f"/{figures['stateBytes'] >> 20}M"
    )
