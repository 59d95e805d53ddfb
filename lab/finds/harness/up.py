"""A cluster that `causeline up` starts, and that is read through the command."""

import collections
import json
import time
from typing import Any

from .api import Json
from .network import blackhole
from .processes import Done, execute
from .script import KEEP, give_up, instant
from .workspace import Workspace


def causeline(*arguments: object, **options: Any) -> Done:
    return execute("./causeline", *arguments, **options)


class UpCluster(Workspace):
    def __init__(self) -> None:
        super().__init__()
        self.dir = self.work / "cluster"

    def tear_down(self) -> None:
        super().tear_down()
        if (self.dir / "cluster.json").exists():
            for what in ("reports", "gaps", "status") if KEEP else ():
                self.file(f"{what}.txt", self.cli(what, check=False).stdout)
                self.file(f"{what}.json", self.cli(what, "--json", check=False).stdout)
            self.cli("down", check=False)

    def cli(self, *arguments: object, **options: Any) -> Done:
        return causeline(*arguments, "--dir", self.dir, **options)

    def causeline(self, *arguments: object) -> str:
        """The output of a command that must succeed."""
        return self.cli(*arguments).stdout

    def start_monitors(self, memory: str, *options: object) -> None:
        self.causeline("up", "--port", self.port(0), "--memory", memory, *options)

    def agent_flag(self, name: str) -> str:
        return self.causeline("agent-flag", "--name", name).strip()

    def read(self, what: str) -> list[Json]:
        return [json.loads(line) for line in self.causeline(what, "--json").splitlines()]

    def cut_agents_off(self, cut: bool) -> None:
        """Drops what is sent to the monitors' ports for agents."""
        for monitor in range(5):
            blackhole(cut, "ipproto", "tcp", "dport", self.port(monitor))

    def settle(self, seconds: float = 11) -> tuple[list[Json], list[Json]]:
        """Waits until checkedThrough is this far past the present. Returns the reports and gaps."""
        moment = time.time() + seconds
        time.sleep(seconds)
        while True:
            (status,) = self.read("status")
            if instant(status["checkedThrough"]) > moment:
                break
            if time.time() > moment + 40:
                give_up("checkedThrough did not reach the end of the run")
            time.sleep(0.5)
        names = "triggers", "held", "violated", "unchecked"
        for rule in status["rules"]:
            print(f"{rule['name']}:", ", ".join(f"{rule['counts'][it]} {it}" for it in names))
        gaps = self.read("gaps")
        for reason, number in collections.Counter(gap["reason"] for gap in gaps).most_common(6):
            print(f"{number} gaps: {reason}")
        return self.read("reports"), gaps
