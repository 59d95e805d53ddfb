"""Faults of monitors, and changes of their membership."""

import random
import shutil
import threading
import time
from collections.abc import Collection

from clients import MONITOR_PLACES, Clients
from harness.script import say, wait_for
from harness.setups.faults import FaultyCluster

OUTAGES = {"all": 7, "three": 3, "pause-three": 3}
ROUTES = threading.Lock()


def cut_for(
    cluster: FaultyCluster,
    seconds: float,
    sources: Collection[int],
    targets: Collection[int],
    both_ways: bool = True,
) -> None:
    with ROUTES:
        cuts = cluster.cut(sources, targets) if both_ways else cluster.drop(sources, targets)
    time.sleep(seconds)
    with ROUTES:
        cluster.heal(cuts)


class Monitors:
    """Each thread that calls `strike` has one monitor at fault at a time, but for outages."""

    def __init__(self, clients: Clients) -> None:
        self.clients, self.cluster, self.record = clients, clients.cluster, clients.record
        self.spare = list(range(len(self.cluster.members), MONITOR_PLACES))
        self.busy: set[int] = set()
        self.turn = threading.Lock()

    def copy_disks(self) -> None:
        cluster, unneeded = self.cluster, shutil.ignore_patterns("spare", "scratch")
        for monitor in cluster.members:
            cluster.pause(monitor)
            time.sleep(0.2)
            shutil.copytree(
                cluster.data(monitor), cluster.work / f"copy-{monitor}", ignore=unneeded
            )
            cluster.resume(monitor)

    def free(self) -> list[int]:
        return [monitor for monitor in self.cluster.members if monitor not in self.busy]

    def strike(self, kinds: list[str], end: float, dice: random.Random) -> None:
        while kinds and time.time() < end:
            time.sleep(dice.choice([0, 1, 4, 10]))
            kind, seconds = dice.choice(kinds), dice.choice([0.5, 1.5, 3, 6, 13, 20])
            self.record.counts["faults"] += 1
            with self.turn:
                if kind in OUTAGES:
                    wait_for(lambda: not self.busy, 600)
                    self.outage(kind, seconds, dice)
                    continue
                leader = self.cluster.leader(self.free()[:1]) if dice.random() < 0.4 else None
                monitor = dice.choice([it for it in self.free() if it == leader] or self.free())
                self.busy.add(monitor)
            say("monitor", kind, monitor, seconds, "(leader)" * (monitor == leader))
            if kind == "replace" and self.spare:
                self.replace(monitor)
            else:
                self.fail(monitor, kind, seconds)
                self.await_steady(monitor)
            self.busy.discard(monitor)

    def fail(self, monitor: int, kind: str, seconds: float) -> None:
        cluster, others = self.cluster, range(self.cluster.places)
        if kind == "pause":
            cluster.pause(monitor)
            time.sleep(seconds)
            cluster.resume(monitor)
        elif kind == "cut-in":
            cut_for(cluster, seconds, others, [monitor], both_ways=False)
        elif kind in ("cut", "cut-out"):
            cut_for(cluster, seconds, [monitor], others, both_ways=kind == "cut")
        else:
            cluster.kill(monitor)
            if kind in ("wipe", "old"):
                cluster.wipe(monitor)
            if kind == "old" and (copy := cluster.work / f"copy-{monitor}").exists():
                shutil.copytree(copy, cluster.data(monitor), dirs_exist_ok=True)
            time.sleep(seconds)
            cluster.start([monitor])

    def outage(self, kind: str, seconds: float, dice: random.Random) -> None:
        cluster, began = self.cluster, time.time()
        hit = dice.sample(cluster.members, min(OUTAGES[kind], len(cluster.members)))
        say("monitors", kind, hit, seconds)
        if kind == "pause-three":
            cluster.pause(*hit)
            time.sleep(seconds)
            cluster.resume(*hit)
        else:
            cluster.kill(*hit)
            cluster.wipe(*hit[: dice.randrange(3)])
            time.sleep(seconds)
            cluster.start(hit)
        self.record.outages.append((began, time.time()))
        self.await_steady(*hit)

    def replace(self, old: int) -> None:
        cluster, new = self.cluster, self.spare.pop(0)
        self.busy.add(new)
        cluster.members = [*cluster.members, new]
        cluster.start([new])
        change = {"name": cluster.address(old), "with": cluster.address(new)}
        self.clients.insist("monitors/replace", change)

        def has_left() -> bool:
            names = [it["name"] for it in cluster.status(self.free()).get("monitors", ())]
            return bool(names) and cluster.address(old) not in names

        if wait_for(has_left, 180, 0.5):
            cluster.members = [it for it in cluster.members if it != old]
            cluster.kill(old)
        else:
            self.clients.breach("a replaced monitor stays", old)
        self.await_steady(new)
        self.busy.discard(new)

    def await_steady(self, *monitors: int) -> None:
        def unsteady() -> list[object]:
            answers = (self.cluster.call(monitor, "steady", timeout=2) for monitor in monitors)
            return [body for code, body in answers if code != 200]

        if not wait_for(lambda: not unsteady(), 180, 0.5):
            self.clients.breach("a monitor does not become steady", monitors, unsteady())
        say("steady", *monitors)
