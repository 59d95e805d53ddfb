"""One scenario's run: monitors, a recorder, the simulator's load, and then the verdict."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .checker import Outcome, check, check_no_gap, check_share_reported
from .client import Json
from .cluster import Cluster, wait_until
from .history import History
from .memory import GIB
from .recorder import Recorder
from .timing import CLOSE_CALL, RECOVERY_SECONDS, WINDOW_SECONDS, Timing

NODES = 40
SIMULATOR_HEAP = 4 * GIB
QUIET_SECONDS = 15
LATE_CHECKING_SECONDS = 90


class Trial:
    def __init__(self, cluster: Cluster, seed: int | None = None) -> None:
        self.cluster = cluster
        self.seed = seed
        self.truth = str(cluster.folder / "truth")
        self.record = cluster.folder / "record.jsonl"
        self.recorder = Recorder(self.record, cluster.addresses, cluster.admin, 10, apply_every=0)
        self.outages: list[tuple[float, float]] = []
        self.faults: list[tuple[float, float]] = []
        self.simulator: subprocess.Popen[bytes]
        self.history: History
        self.outcome: Outcome
        self.began = 0.0
        self.simulator_options = ""
        self.figures: Json = {}
        self.watcher_counts = False
        """The recorder reads every report five times, so in a flood it is itself far behind."""

    def load(self, seconds: int, *options: str, recorded: bool = True) -> None:
        seed = () if self.seed is None else ("--seed", str(self.seed))
        self.load_with("sim", "--seconds", str(seconds), *seed, *options, recorded=recorded)

    def load_with(self, *command: str, recorded: bool = True) -> None:
        """Starts what is not running, and returns when the simulator's nodes are live."""
        cluster = self.cluster
        cluster.start(*(i for i in cluster.members if i not in cluster.monitors))
        cluster.await_members()
        if recorded and not self.recorder.threads:
            self.recorder.start()
        self.simulator = cluster.spawn(
            "sim.log",
            [str(cluster.causeline), *command, "--truth", self.truth, "--json"],
            f"-Xmx{SIMULATOR_HEAP} {self.simulator_options}",
        )
        cluster.memory.watch_simulator(self.simulator, SIMULATOR_HEAP, NODES)
        wait_until(lambda: live_nodes(cluster) == NODES, "the nodes are live")
        self.began = self.recorder.now()

    def at(self, second: float) -> None:
        time.sleep(max(0, self.began + second - self.recorder.now()))

    @contextmanager
    def outage(self) -> Iterator[None]:
        """Marks a time with no majority. Enter it just after the fault, and leave before the cure."""
        lost = self.recorder.now()
        yield
        self.outages.append((lost, self.recorder.now()))

    def fault(self, start: float, end: float) -> None:
        """Marks the seconds of the load that may cost a gap."""
        self.faults.append((self.began + start, self.began + end))

    def await_simulator(self) -> None:
        if self.simulator.wait(timeout=600) != 0:
            raise AssertionError("the simulator failed: see sim.log")

    def judge_after_late_checking(self) -> None:
        self.await_late_checking()
        self.judge()
        self.expect_share_reported()

    def await_late_checking(self) -> None:
        """Late checking uses spare time, so it may go on for a while after the load."""
        self.await_simulator()
        for _ in range(LATE_CHECKING_SECONDS // QUIET_SECONDS):
            seen = len(self.recorder.report_ids)
            time.sleep(QUIET_SECONDS)
            if len(self.recorder.report_ids) == seen:
                break

    def judge(self, *options: str) -> None:
        cluster = self.cluster
        self.await_simulator()
        command = [str(cluster.causeline), "verify", "--truth", self.truth, "--json", *options]
        cluster.spawn("verify.log", command, "-Xmx8g").wait()
        self.recorder.finish()
        self.history = History.read(self.record)
        for log in Path(self.truth).glob("seen-*.jsonl") if self.watcher_counts else []:
            self.history.add_watcher(log)
        timing = Timing(self.history, self.outages, self.faults, RECOVERY_SECONDS, WINDOW_SECONDS)
        self.outcome = check(timing, self.last_line("verify.log"))
        ended = [i for i, process in cluster.monitors.items() if process.poll() is not None]
        self.expect("monitors-live", not ended, f"monitors {ended} ended by themselves")
        self.outcome.breaches["memory-is-bounded"] = list(cluster.memory.breaches())
        self.outcome.figures |= cluster.memory.figures() | self.figures
        self.outcome.figures["simulatorBehindMs"] = self.last_line("sim.log")["behindMillisMax"]

    def expect(self, name: str, holds: bool, otherwise: str) -> None:
        self.outcome.breaches[name] = [] if holds else [otherwise]

    def expect_share_reported(self) -> None:
        self.outcome.breaches |= check_share_reported(self.outcome.figures)

    def expect_no_gap(self) -> None:
        self.outcome.breaches |= check_no_gap(self.history, self.outcome.figures)

    def expect_one_incident(self) -> None:
        """Stored gaps that name the same `incident` are one gap to the reader."""
        gaps = [gap for gap in self.history.last_gaps() if gap.get("cause") != CLOSE_CALL]
        count = len({gap.get("incident", gap["id"]) for gap in gaps})
        self.expect("one-incident-one-gap", count <= 1, f"the reader sees {count} gaps")

    def expect_gaps_end_by(self, second: float) -> None:
        gaps = self.history.last_gaps()
        ends = [self.history.time(gap["to"]) - self.began for gap in gaps if gap.get("to")]
        last = max(ends, default=0)
        self.expect("gaps-end", last <= second, f"a gap ends at second {last:.1f}, after {second}")

    def last_line(self, log: str) -> Json:
        line = (self.cluster.folder / log).read_text().splitlines()[-1]
        if not line.startswith("{"):
            raise AssertionError(f"{log} ends with: {line}")
        return dict(json.loads(line))


def live_nodes(cluster: Cluster) -> int:
    return sum(node["state"] == "live" for node in cluster.status().get("nodes", []))
