"""Yard's three JVMs, and their faults. The first has no spool folder, so it dies as a machine does."""

import os
import random
import signal
import time
from functools import partial
from pathlib import Path

from clients import MONITOR_PLACES, Clients
from harness.processes import Process, execute, send_signal
from harness.script import PORT, give_up, say, wait_for
from monitors import cut_for

NODES = range(3)
PLACES = [MONITOR_PLACES + node for node in NODES]


class Nodes:
    def __init__(self, clients: Clients, libraries: str, folder: Path, seed: int) -> None:
        self.clients, self.cluster, self.record = clients, clients.cluster, clients.record
        self.folder, self.seed = folder, seed
        self.processes: dict[int, Process] = {}
        self.runs: dict[int, int] = {}
        classes, source = self.cluster.work / "classes", Path(__file__).with_name("Yard.java")
        execute("javac", "-nowarn", "-cp", libraries, "-d", classes, source)
        self.class_path = f"{classes}:{libraries}"
        self.flag = self.cluster.run(
            "agent-flag", *self.cluster.credentials("agent")
        ).stdout.strip()

    def start(self, *nodes: int) -> None:
        """Calls to the last node are not linked."""
        cluster, hosts = self.cluster, [self.cluster.host(place) for place in PLACES]
        for node in nodes:
            self.runs[node] = max(self.runs.values(), default=0) + 1
            flag = f"{self.flag},name=yard-{node},link-hosts={'+'.join(hosts[:-1])}"
            flag += f",spool={cluster.work}/spool-{node}" if node else ""
            command = [*cluster.router.enter(PLACES[node]), "java", flag, "-Xmx300m"]
            command += ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", self.class_path]
            command += ["Yard", self.runs[node], node, ",".join(hosts), PORT + 60, self.folder]
            command += [os.environ.get("RATE", 1), self.seed]
            command += [os.environ.get("WAYS", "stashes calls queries")]
            self.processes[node] = cluster.spawn(f"yard-{node}.log", command)
        if not wait_for(lambda: all(map(self.is_up, nodes)), 180):
            give_up(f"the nodes {nodes} did not start")

    def is_up(self, node: int) -> bool:
        return f"up {self.runs[node]}\n" in (self.cluster.work / f"yard-{node}.log").read_text()

    def has_ended(self, node: int) -> bool:
        return self.processes[node].poll() is not None

    def stop(self, *nodes: int) -> None:
        for node in nodes:
            self.processes[node].terminate()
        for node in nodes:
            if not wait_for(partial(self.has_ended, node), 25):
                self.processes[node].kill()
            self.record.deaths.append(time.time())

    def witness(self, ids: set[int]) -> None:
        """Ends those of these dead runs that nobody else has ended."""
        for node in self.clients.insist("status").get("nodes", ()):
            if node["id"] in ids and node["state"] == "silent":
                say("witnessed the end of", node["name"])
                self.clients.insist("nodes/ended", {"id": node["id"]})
                self.record.counts["ends witnessed"] += 1

    def strike(self, kinds: list[str], end: float, dice: random.Random) -> None:
        dead: set[int] = set()
        while kinds and time.time() + (rest := dice.choice([8, 18, 30])) < end:
            time.sleep(rest)
            self.witness(dead)
            node, kind = dice.choice(NODES), dice.choice(kinds)
            seconds = dice.choice([0.7, 2, 4, 6, 9, 18])
            self.record.counts["faults"] += 1
            say("node", kind, node, seconds)
            self.fail(node, kind, seconds)
            if kind in ("kill", "kill-both", "term"):
                self.processes[node].wait()
                dead |= self.clients.node_ids[f"yard-{node}"]
                self.start(node)
        time.sleep(8)
        self.witness(dead)

    def fail(self, node: int, kind: str, seconds: float) -> None:
        verb, _, what = kind.partition("-")
        if verb == "term":
            return self.stop(node)
        if verb == "cut":
            others = range(MONITOR_PLACES) if what == "monitors" else PLACES
            return cut_for(self.cluster, seconds, [PLACES[node]], others)
        jvm = [self.processes[node].pid]
        children = execute("ps", "-o", "pid=", "--ppid", *jvm, check=False).stdout
        agent = list(map(int, children.split()))
        pids = {"": jvm, "agent": agent, "both": jvm + agent}[what]
        if verb == "kill":
            self.record.deaths.append(time.time())
        elif what != "agent":
            self.record.pauses.append((f"yard-{node}", time.time()))
        for pid in pids:
            send_signal(pid, signal.SIGKILL if verb == "kill" else signal.SIGSTOP)
        if verb == "pause":
            time.sleep(seconds)
            for pid in pids:
                send_signal(pid, signal.SIGCONT)
