"""One round: fresh JVMs for every arm, at the same time, on sets of cores that they swap."""

import random
import statistics
import time
from array import array
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from . import processes
from .processes import Jvm, RoundFailed
from .results import LATE, USUAL, WITHOUT_AGENT, Round, Sample

STEADY_RATE = 3750
MESSAGES_A_FLOW = 6
SECOND = 10**9
LEAD_IN = SECOND // 10
WARM_UP_SECONDS = 28
INJECTED_SHARE = 0.05
JVM_FLAGS = [
    *"-Xms1g -Xmx1g -XX:+UseG1GC -XX:+AlwaysPreTouch -XX:-UsePerfData".split(),
    "-Dslf4j.internal.verbosity=ERROR",
    # By default Artery begins to compress its headers after a minute, and is then compiled again.
    "-Dpekko.remote.artery.advanced.compression.actor-refs.advertisement-interval=6s",
    "-Dpekko.remote.artery.advanced.compression.manifests.advertisement-interval=6s",
]


class Application(NamedTuple):
    nodes: int
    cores_a_node: int
    warm_up_rate: int


APPLICATIONS = {
    "sharded": Application(2, 3, 10 * STEADY_RATE),
    "bookings": Application(2, 3, 3 * STEADY_RATE),
    "accounts": Application(2, 3, 5 * STEADY_RATE),
    "remote": Application(2, 3, 10 * STEADY_RATE),
    "local": Application(1, 4, 10 * STEADY_RATE),
}
RATES = {"steady": STEADY_RATE, "stalled": STEADY_RATE, "burst": 10 * STEADY_RATE}


class Phase(NamedTuple):
    """A kind of load, between two ages of the JVMs in seconds."""

    kind: str
    start: int
    end: int

    def __str__(self) -> str:
        return f"{self.kind}:{self.start}-{self.end}"


@dataclass(frozen=True)
class Setup:
    application: str
    phases: list[Phase]
    cores: list[int]
    spare_cores: list[int]
    cores_a_node: int
    first_port: int
    variants: dict[str, list[str]]

    def case(self, phase: Phase) -> str:
        return f"{self.application} on {self.cores_a_node} cores, {phase}"


class Usage(NamedTuple):
    """One copy's processor seconds so far."""

    jvms: float
    shipper_processes: float
    compiler_threads: dict[int, float]
    agent_threads: dict[int, float]


@dataclass
class Tally:
    """What has been measured of one phase so far."""

    rate: int
    delay: float
    counts_before: list[list[int]]
    flows: int = 0
    seconds: list[list[list[float]]] = field(default_factory=list)  # Each copy's latencies.
    usage: list[list[tuple[Usage, Usage]]] = field(default_factory=list)  # Around each stretch.


def start_warm(setup: Setup, arms: list[str], stack: ExitStack) -> "Copies":
    folder = Path(stack.enter_context(TemporaryDirectory(prefix="mirror-", dir="/dev/shm")))
    copies = Copies(setup, random.sample(arms, len(arms)), folder, stack)
    copies.warm_up()
    return copies


def run(setup: Setup, arms: list[str]) -> Round:
    with ExitStack() as stack:
        copies = start_warm(setup, arms, stack)
        measured = {setup.case(phase): copies.measure(phase) for phase in setup.phases}
    return measured


def p99(latencies: list[float]) -> float:
    return statistics.quantiles(latencies, n=100, method="inclusive")[-1]


def growth(before: dict[int, float], after: dict[int, float]) -> float:
    return sum(seconds - before.get(thread, 0) for thread, seconds in after.items())


class Copies:
    """One running copy of the application for each arm."""

    def __init__(self, setup: Setup, arms: list[str], folder: Path, stack: ExitStack) -> None:
        self.setup, self.arms, self.folder = setup, arms, folder
        self.application = APPLICATIONS[setup.application]
        self.turn = 0
        self.p99s: dict[int, list[float]] = {}
        processes.make_credentials(folder)
        ports = map(self.sink_port, range(len(arms)))
        flags = ["-Xmx512m", "-XX:+UseSerialGC"]
        self.sinks = Jvm(setup.spare_cores, flags, "Sinks", folder / "monitor", *ports)
        stack.callback(self.sinks.await_end)
        stack.callback(self.sinks.ask_to_end)
        self.sinks.answer()
        self.born = time.monotonic()
        self.nodes = [
            [self.start(copy, node) for node in range(self.application.nodes)]
            for copy in range(len(arms))
        ]
        self.jvms = [jvm for nodes in self.nodes for jvm in nodes]
        for ending in Jvm.await_end, Jvm.ask_to_end:
            for jvm in self.jvms:
                stack.callback(ending, jvm)
        for jvm in self.jvms:
            jvm.answer()

    def sink_port(self, copy: int) -> int:
        return self.setup.first_port + 3 * copy + 2

    def cores(self, copy: int, node: int) -> list[int]:
        place = (copy + self.turn) % len(self.arms) * self.application.nodes + node
        return self.setup.cores[place * self.setup.cores_a_node :][: self.setup.cores_a_node]

    def flags(self, copy: int, node: int) -> list[str]:
        flags = list(JVM_FLAGS)
        if self.arms[copy] not in WITHOUT_AGENT:
            jar, *more = self.setup.variants[self.arms[copy]]
            options = f"monitors=127.0.0.1:{self.sink_port(copy)},credentials={self.folder}/agent"
            flags += [*more, f"-javaagent:{jar}={options}"]
        return flags

    def start(self, copy: int, node: int) -> Jvm:
        flags = self.flags(copy, node)
        port = self.setup.first_port + 3 * copy
        arguments = port + node, port + 1 - node, self.folder / f"{copy}-{node}"
        cores, chrt = self.cores(copy, node), self.arms[copy] != USUAL
        return Jvm(cores, flags, "Driven", self.setup.application, *arguments, chrt=chrt)

    def age(self) -> float:
        return time.monotonic() - self.born

    def swap_cores(self) -> None:
        """Moves each JVM, and the agent's process with it, to the next set of cores."""
        self.turn += 1
        self.move(self.cores)

    def move(self, cores: Callable[[int, int], list[int]]) -> None:
        children = processes.children([jvm.pid for jvm in self.jvms])
        for copy, nodes in enumerate(self.nodes):
            for node, jvm in enumerate(nodes):
                for pid in jvm.pid, *children[jvm.pid]:
                    processes.move(pid, cores(copy, node))

    def play(self, rate: int, seconds: float, delay: float = 0) -> tuple[int, list[list[float]]]:
        """Returns the number of flows, and each copy's latencies after the lead-in."""
        self.swap_cores()
        flows_a_second = rate * self.application.nodes // MESSAGES_A_FLOW
        seed, begin = random.getrandbits(48), time.monotonic_ns() + SECOND // 100
        for arm, nodes in zip(self.arms, self.nodes):
            late = round(1000 * delay) if arm == LATE else 0
            nodes[0].say(flows_a_second, seed, begin, round(seconds * SECOND) + LEAD_IN, late)
        for arm, nodes in zip(self.arms, self.nodes):
            flows, arrived = map(int, nodes[0].answer())
            if arrived != flows:
                raise RoundFailed(f"{arrived} of {flows} flows arrived in the arm {arm}")
        latencies = [self.read(copy, flows, begin + LEAD_IN) for copy in range(len(self.arms))]
        self.p99s.setdefault(rate, []).append(p99(latencies[self.turn % len(self.arms)]))
        return flows, latencies

    def read(self, copy: int, flows: int, since: int) -> list[float]:
        numbers = array("q")
        with open(self.folder / f"{copy}-0", "rb") as file:
            numbers.fromfile(file, 2 * flows)
        return [nanos / 1000 for due, nanos in zip(numbers[::2], numbers[1::2]) if due >= since]

    def warm_up(self) -> None:
        """The compiler must see both the busy and the idle paths, or it starts again later."""
        end = self.age() + WARM_UP_SECONDS
        self.play(STEADY_RATE // 10, 0.5)
        self.play(STEADY_RATE, 1)
        self.play(2 * STEADY_RATE, 3.5)
        # A full collection unloads classes, and code with them, so it comes early.
        for jvm in self.jvms:
            jvm.say("gc")
        self.play(3 * STEADY_RATE, 3.5)
        while self.age() < end:
            self.play(self.application.warm_up_rate, 1)
            self.play(STEADY_RATE, 1.5)

    def compiles_little(self) -> bool:
        """Runs both rates once more, and says whether the compilers had next to nothing to do."""
        before = self.usage(self.jvms).compiler_threads
        self.play(self.application.warm_up_rate, 1)
        self.play(STEADY_RATE, 4)
        return growth(before, self.usage(self.jvms).compiler_threads) < 0.2 * len(self.jvms)

    def tell_sinks(self, command: str) -> list[list[int]]:
        """Returns each copy's records, bytes and losses, once those under way have arrived."""
        time.sleep(0.3)
        self.sinks.say(command)
        numbers = list(map(int, self.sinks.answer()))
        return [numbers[at : at + 3] for at in range(0, len(numbers), 3)]

    def usage(self, nodes: list[Jvm]) -> Usage:
        pids = [jvm.pid for jvm in nodes]
        shippers = [pid for found in processes.children(pids).values() for pid in found]

        def by_thread(name_part: str) -> dict[int, float]:
            each = (processes.seconds_by_thread(pid, name_part) for pid in pids)
            return {thread: seconds for found in each for thread, seconds in found.items()}

        return Usage(
            sum(map(processes.seconds_used, pids)),
            sum(map(processes.seconds_used, shippers)),
            by_thread("Compiler"),
            by_thread("causeline"),
        )

    def measure(self, phase: Phase) -> list[Sample]:
        while self.age() < phase.start - 1:
            self.play(STEADY_RATE, 1)
        if self.age() > phase.start + 5:
            raise RoundFailed(f"the JVMs were {self.age():.0f} s old, too late for {phase}")
        tally = self.begin_tally(phase.kind)
        self.add_stretch(tally, phase.end - self.age())
        if phase.kind == "stalled":
            # The agents need a while to connect again and to send what they kept.
            self.tell_sinks("read")
            time.sleep(5)
        return self.samples(tally)

    def begin_tally(self, kind: str) -> Tally:
        rate = RATES[kind]
        if rate not in self.p99s:
            self.play(rate, 1)
        delay = round(INJECTED_SHARE * statistics.median(self.p99s[rate][-5:]), 1)
        return Tally(rate, delay, self.tell_sinks("stall" if kind == "stalled" else "read"))

    def add_stretch(self, tally: Tally, seconds: float) -> None:
        end = self.age() + seconds
        before = [self.usage(nodes) for nodes in self.nodes]
        while self.age() < end or not tally.seconds:
            flows, latencies = self.play(tally.rate, 1, tally.delay)
            tally.flows += flows
            tally.seconds.append(latencies)
        tally.usage.append(list(zip(before, map(self.usage, self.nodes))))

    def samples(self, tally: Tally) -> list[Sample]:
        counts_before, counts_after = tally.counts_before, self.tell_sinks("read")
        messages = MESSAGES_A_FLOW * tally.flows
        percent = 100 / (len(tally.seconds) * (1 + LEAD_IN / SECOND) * self.application.nodes)
        samples = []
        for copy, arm in enumerate(self.arms):
            seconds = [latencies[copy] for latencies in tally.seconds]
            whole = sorted(latency for second in seconds for latency in second)
            used = [stretch[copy] for stretch in tally.usage]
            jvms = sum(b.jvms - a.jvms for a, b in used)
            outside = sum(b.shipper_processes - a.shipper_processes for a, b in used)
            inside = sum(growth(a.agent_threads, b.agent_threads) for a, b in used)
            compiling = sum(growth(a.compiler_threads, b.compiler_threads) for a, b in used)
            records, size, losses = (b - a for a, b in zip(counts_before[copy], counts_after[copy]))
            sample = Sample(
                arm=arm,
                p50=round(statistics.median(whole), 1),
                p99=round(p99(whole), 1),
                p99_of_median_second=round(statistics.median(map(p99, seconds)), 1),
                delay=tally.delay if arm == LATE else 0,
                busy=round(percent * (jvms + outside) / self.setup.cores_a_node, 2),
                compiler=round(percent * compiling, 2),
                shipper=round(percent * (outside + inside), 2),
                records=round(records / messages, 2),
                bytes=round(size / messages, 1),
                losses=losses,
            )
            samples.append(sample)
        return samples
