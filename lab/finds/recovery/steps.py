"""Runs of Steps.java that share a spool folder."""

from collections.abc import Iterable

from harness.network import own_namespaces
from harness.processes import sh
from harness.script import give_up, instant, say, wait_for
from harness.setups.upkeep import App, Rig


class StepsRig(Rig):
    """It has a /dev/shm of its own, so that no other run's agent finds its files."""

    def __init__(self, size: int) -> None:
        own_namespaces(["--mount"])
        sh("mount -t tmpfs -o size=256m tmpfs /dev/shm")
        super().__init__()
        self.members = list(range(size))
        self.spool = self.work / "spool"

    def begin(self, rules: str) -> None:
        self.compile("Steps.java")
        self.start()
        self.require_ready()
        if self.apply(rules).returncode:
            give_up("the rules were refused")

    def steps(self, name: str, prefix: Iterable[object] = ()) -> App:
        command = [*prefix, *self.java(name, f",spool={self.spool}"), "Steps"]
        app = App(name, command, self.work / f"{name}.out")
        self.programs.append(app)
        app.wait_for("UP")
        return app

    def reported(self) -> set[int]:
        return {it["bindings"]["s"] for it in self.listed("reports")}

    def require_report(self, app: App, key: int) -> None:
        app.tell(f"release {key}")
        if not wait_for(lambda: key in self.reported(), 30):
            give_up("a plain violation was not reported")

    def require_checked(self, end: float) -> None:
        if not wait_for(lambda: instant(self.status()["checkedThrough"]) > end, 90):
            give_up("checkedThrough did not reach the end of the run")

    def nodes(self) -> list[tuple[str, str]]:
        nodes = [(it["name"], it["state"]) for it in self.status()["nodes"]]
        say("nodes:", nodes, "files:", [it.name for it in self.spool.iterdir()])
        return nodes
