"""Takes a schedule's steps on this machine, under the simulator's load."""

import itertools
import shutil
import signal
import subprocess
import threading
import time

from .abuse import REFERENCE_RULES
from .cluster import PLACES, wait_until
from .loads import HASHING
from .machines import Machines
from .schedule import APPLICATION, noted_spans
from .trial import NODES, SIMULATOR_HEAP, Trial, live_nodes

MONITORS = [f"m{i}" for i in range(PLACES)]
RAMP_SECONDS = 20
APPLY_SECONDS = 20
STARVED_PERIOD_SECONDS = 0.1
COMMAND_TRIES = 3


def take_schedule(trial: Trial, steps: list[tuple[int, str]], rate: int) -> None:
    stage = Stage(trial)
    watcher = stage.load(steps[-1][0], rate)
    behind = 0.0
    for second, step in steps:
        trial.at(second)
        behind = max(behind, trial.recorder.now() - trial.began - second)
        print(f"{trial.recorder.now():7.1f} {step}", flush=True)
        stage.restart_ended()
        stage.take(step)
    trial.await_simulator()
    failed = stage.halves["a1"].wait(timeout=60)
    watcher.terminate()
    watcher.wait()
    wall = time.time() - trial.recorder.now()
    for kind, spans in (("outage", trial.outages), ("fault", trial.faults)):
        spans += [(a - wall, b - wall) for a, b in noted_spans(stage.notes.read_text(), kind)]
    trial.figures["stepsBehindSeconds"] = round(behind, 1)
    trial.judge("--hash-key", str(trial.cluster.admin.with_name("agent") / "hash.key"))
    trial.expect("both-halves-ran", not failed, "a1 failed: see sim-a1.log")
    trial.outcome.breaches["monitors-live"] += stage.ended
    trial.outcome.breaches["commands-succeed"] = stage.refused


class Stage:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.cluster = trial, trial.cluster
        self.machines = Machines(self.cluster, MONITORS + APPLICATION)
        self.halves: dict[str, subprocess.Popen[bytes]] = {}
        self.notes = self.cluster.folder / "notes.txt"
        self.notes.touch()
        self.fed = threading.Event()
        self.ended: list[str] = []
        self.refused: list[str] = []

    def load(self, seconds: int, rate: int) -> subprocess.Popen[bytes]:
        """Returns the watcher. The simulator's own one is paused and cut off with it."""
        trial, cluster = self.trial, self.cluster
        self.start(*cluster.members)
        cluster.await_members()
        trial.recorder.apply_every = APPLY_SECONDS
        trial.recorder.start()
        causeline, truth = str(cluster.causeline), ["--truth", trial.truth]
        watcher = cluster.spawn("watch.log", [causeline, "watch", *truth], "-Xmx1g")
        rules = cluster.folder / "hashed.rules"
        rules.write_text(HASHING + REFERENCE_RULES.read_text())
        peers = ",".join(f"{self.machines.hosts[half]}:{cluster.port}" for half in APPLICATION)
        sim = [causeline, "sim", *truth, "--json", "--rules", str(rules), "--peers", peers]
        sim += ["--rate", str(rate), "--ramp", str(RAMP_SECONDS), "--seconds", str(seconds)]
        for i, (half, log) in enumerate(zip(APPLICATION, ("sim.log", "sim-a1.log"))):
            command = [*self.machines.launchers[half], *sim, "--process", str(i)]
            self.halves[half] = cluster.spawn(log, command, f"-Xmx{SIMULATOR_HEAP}")
            cluster.memory.watch_simulator(self.halves[half], SIMULATOR_HEAP, NODES // 2)
        trial.simulator = self.halves["a0"]
        wait_until(lambda: live_nodes(cluster) == NODES, "the nodes are live")
        trial.began = trial.recorder.now() + RAMP_SECONDS
        return watcher

    def take(self, step: str) -> None:
        action, *words = step.split()
        cluster, machines = self.cluster, self.machines
        names = [word for word in words if word in machines.hosts]
        monitors = [MONITORS.index(name) for name in names if name in MONITORS]
        addresses = [cluster.addresses[i] for i in monitors]
        sides = [side.split() for side in " ".join(words).split("/")]
        match action:
            case "note":
                with self.notes.open("a") as notes:
                    notes.write(f"{time.time():.3f} {words[0]}\n")
            case "power-off":
                cluster.kill(*monitors)
            case "start":
                self.start(*monitors)
            case "wipe-disk":
                cluster.wipe(*monitors)
            case "copy-disk" | "restore-disk":
                disk, copy = cluster.data(monitors[0]), cluster.folder / f"copy-of-{names[0]}"
                source, target = (disk, copy) if action == "copy-disk" else (copy, disk)
                shutil.rmtree(target, ignore_errors=True)
                shutil.copytree(source, target)
            case "pause" | "resume":
                self.signal(signal.SIGSTOP if action == "pause" else signal.SIGCONT, names)
            case "cut":
                for sources, targets in itertools.permutations(sides, 2):
                    machines.drop(sources, targets)
            case "cut-one-way":
                machines.drop(*sides)
            case "heal":
                machines.heal()
            case "slow-disk":
                for name in names:
                    machines.limit_disk(name, int(words[0]), int(words[1]))
            case "lose-packets":
                machines.lose_packets(names[0], int(words[0]))
            case "mend":
                for name in names:
                    machines.limit_disk(name, 0, 0)
                    machines.lose_packets(name, 0)
            case "step-clock":
                machines.step_clock(names[0], int(words[0]))
            case "starve":
                self.fed.clear()
                threading.Thread(
                    target=self.starve, args=(int(words[0]), names), daemon=True
                ).start()
            case "feed":
                self.fed.set()
            case "add" | "remove" | "replace":
                self.command("monitors", action, *addresses)
            case "recover-without":
                self.command("monitors", "recover", "--without", ",".join(addresses))
            case _:
                raise ValueError(f"no such step: {step}")

    def start(self, *monitors: int) -> None:
        for i in monitors:
            self.cluster.launcher = self.machines.launchers[MONITORS[i]]
            self.cluster.start(i)

    def signal(self, number: signal.Signals, names: list[str]) -> None:
        running = {MONITORS[i]: each for i, each in self.cluster.monitors.copy().items()}
        for name, process in (running | self.halves).items():
            if name in names:
                process.send_signal(number)

    def starve(self, percent: int, names: list[str]) -> None:
        while not self.fed.wait(STARVED_PERIOD_SECONDS * percent / 100):
            self.signal(signal.SIGSTOP, names)
            time.sleep(STARVED_PERIOD_SECONDS * (100 - percent) / 100)
            self.signal(signal.SIGCONT, names)

    def command(self, *words: str) -> None:
        """Each failure is a breach. It is tried again only because later steps rely on it."""
        for _ in range(COMMAND_TRIES):
            try:
                self.cluster.run(*words)
                return
            except AssertionError as failure:
                self.refused.append(f"at {self.trial.recorder.now():.1f}, {failure}")

    def restart_ended(self) -> None:
        for i, process in list(self.cluster.monitors.items()):
            if (code := process.poll()) is not None:
                self.ended.append(f"m{i} had exited with {code} by {self.trial.recorder.now():.1f}")
                self.start(i)
