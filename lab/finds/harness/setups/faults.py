"""Five monitors whose links and disks can fail, under the simulator's load.

With network=True the script moves into network and mount namespaces of its own, which needs root.
Each monitor then has its own address behind a router, so that links can be cut, and uses TLS.
"""

import json
import os
import shutil
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

from ..api import Json
from ..builds import WORKLOAD_RULES
from ..cluster import Cluster
from ..feeds import in_turn
from ..network import Router, own_namespaces
from ..processes import Done, Process, execute, launch, sh
from ..script import give_up, wait_for

REFERENCE = WORKLOAD_RULES / "reference.rules"
PAUSE = 0.2


class FaultyCluster(Cluster):
    def __init__(self, network: bool = False, heap: str = "512m", places: int = 5) -> None:
        if network:
            own_namespaces()
        super().__init__(5, f"-Xmx{heap}")
        self.network, self.places = network, places
        self.mounts: list[Path] = []

    def set_up(self) -> None:
        if self.network:
            self.router = Router(self, self.places)
            self.use_tls("--host", ",".join(map(self.host, range(self.places))))

    def tear_down(self) -> None:
        super().tear_down()
        if target := os.environ.get("KEEP_LOGS"):
            Path(target).mkdir(parents=True, exist_ok=True)
            for log in self.work.glob("*.log"):
                shutil.copy(log, target)
        for mount in self.mounts:
            sh(f"umount -l {mount}")

    def host(self, monitor: int) -> str:
        return Router.host(monitor) if self.network else super().host(monitor)

    def monitor_command(self, monitor: int) -> list[object]:
        enter = self.router.enter(monitor) if self.network else []
        return [*enter, *super().monitor_command(monitor), "--threads", 2]

    def environment(self, jvm: str, only: Collection[int] | None = None) -> dict[str, str]:
        values = {"CAUSELINE_CLUSTER": self.addresses(only or None), "CAUSELINE_OPTS": jvm}
        if self.tls:
            values["CAUSELINE_CREDENTIALS"] = str(self.keys / "admin")
        return os.environ | values

    def spawn(self, log: str, command: Iterable[object], jvm: str = "") -> Process:
        process = launch(command, self.work / log, self.environment(jvm))
        self.processes.append(process)
        return process

    def run(self, *words: object, only: Collection[int] | None = None, jvm: str = "") -> Done:
        """Runs a causeline command to its end."""
        done = execute(self.program, *words, check=False, env=self.environment(jvm, only))
        # That folder would outlive the run, and the next with these ports would ship its files.
        done.stdout = done.stdout.replace(",spool=auto", "")
        return done

    def wipe(self, *monitors: int) -> None:
        for path in [path for monitor in monitors for path in self.data(monitor).iterdir()]:
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def own_disk(self, monitor: int, size: str) -> None:
        """Gives a monitor a file system of its own. It needs own_namespaces()."""
        self.data(monitor).mkdir(exist_ok=True)
        sh(f"mount -t tmpfs -o size={size},mode=700 tmpfs {self.data(monitor)}")
        self.mounts.append(self.data(monitor))

    def drop(
        self, sources: Iterable[int], targets: Collection[int], ports: tuple[int, int] | None = None
    ) -> list[str]:
        """Drops packets from some monitors to others. With ports, only the sources' own calls."""

        def packets(source: int, target: int) -> str:
            first = self.port(target)
            calls = f" ipproto tcp dport {first + ports[0]}-{first + ports[1]}" if ports else ""
            return f"from {self.host(source)} to {self.host(target)}{calls}"

        return self.router.drop(packets(a, b) for a in sources for b in targets if a != b)

    def cut(self, some: Collection[int], others: Collection[int]) -> list[str]:
        return self.drop(some, others) + self.drop(others, some)

    def heal(self, cuts: list[str] | None = None) -> None:
        if self.network:
            self.router.heal(cuts)

    def status(self, among: Collection[int] | None = None) -> Any:
        """The first status without a problem, or an empty one."""
        for monitor in among or list(self.monitors):
            code, body = self.call(monitor, "status", timeout=1)
            if code == 200 and "problem" not in body:
                return body
        return {}

    def leader(self, among: Collection[int] | None = None) -> int | None:
        names = [it["name"] for it in self.status(among).get("monitors", []) if it["leader"]]
        return next((monitor for monitor in range(10) if self.address(monitor) in names), None)

    def await_ready(
        self, monitors: Collection[int] | None = None, path: str = "ready", limit: float = 90
    ) -> None:
        asked = monitors or self.members
        if not wait_for(lambda: all(self.call(it, path)[0] == 200 for it in asked), limit, PAUSE):
            give_up(f"the monitors did not become {path}")

    def feed(self, monitor: int, path: str = "changes", query: str = "") -> list[Json] | None:
        """Every item of a feed, or None if the monitor does not answer."""
        items, after = [], 0
        while True:
            code, page = self.call(monitor, f"{path}?limit=500&after={after}{query}", timeout=20)
            if code != 200:
                return None
            items += in_turn(page, after)
            after = page["next"]
            if not page["more"]:
                return items

    def sim(self, *words: object, name: str = "truth") -> Process:
        command = [self.program, "sim", "--truth", self.work / name, *words]
        return self.spawn("sim.log", command, "-Xmx1g")

    def await_load(self) -> None:
        def triggered() -> bool:
            return any(rule["counts"]["triggers"] for rule in self.status().get("rules", []))

        if not wait_for(triggered, 90, PAUSE):
            give_up("no trigger was counted")

    def verify(self, name: str = "truth", wait: int = 40) -> Any:
        done = self.run(
            "verify", "--truth", self.work / name, "--json", "--wait", wait, jvm="-Xmx2g"
        )
        try:
            return json.loads(done.stdout.strip().splitlines()[-1])
        except (ValueError, IndexError):
            return {"error": done.stdout[-500:] + done.stderr[-500:]}
