"""Monitors, each with clocks of its own, and JVMs that run harness/apps/fleet."""

import time

from clocks import Clocks
from harness.java import javac
from harness.script import PORT, give_up, instant, say, wait_for
from harness.setups import fleet
from harness.setups.faults import FaultyCluster


class Machines(FaultyCluster):
    receives = fleet.FleetRun.receives

    def __init__(self, rules, wall_ahead=0, size=5):
        super().__init__(heap="256m -XX:TieredStopAtLevel=1")
        self.rules, self.wall_ahead = rules, wall_ahead
        self.members = list(range(size))

    def set_up(self):
        self.clocks = {it: Clocks(self.work, f"monitor-{it}") for it in self.members}
        for clocks in self.clocks.values():
            clocks.change(wall=self.wall_ahead)
        sources = fleet.SOURCES.glob("*.java")
        self.class_path = javac(fleet.libraries(), self.work / "classes", "-nowarn", *sources)
        self.start()
        self.await_ready()
        if self.call(0, "rules", {"name": "case.rules", "text": self.rules}, 20)[0] != 200:
            give_up("the rules were not installed")
        self.flag = self.run("agent-flag").stdout.strip()

    def start(self, monitors=None):
        for monitor in self.members if monitors is None else monitors:
            super().start([monitor], environment=self.clocks[monitor].environment)

    def member_address(self, number):
        return f"{fleet.host(number)}:{PORT + 30 + number}"

    def member(self, name, number=0, clocks=None, agent="", before=(), options=("-Dbare=true",)):
        """Starts a JVM that is a cluster of its own. With agent=None it has no agent."""
        (self.work / "journal").mkdir(exist_ok=True)
        settings = clocks.environment if clocks else {}
        command = [*before, "env", *(f"{key}={value}" for key, value in settings.items()), "java"]
        command += [] if agent is None else [f"{self.flag},name={name}{agent}"]
        command += ["-Xmx200m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", *options]
        command += [f"-Djournal={self.work / 'journal'}", "-cp", self.class_path, "Fleet", name]
        command += ["shop", self.member_address(number), self.member_address(number)]
        self.programs.append(fleet.Member(name, command, self.work / f"{name}.log"))
        self.programs[-1].wait_for("up")
        return self.programs[-1]

    def ahead(self):
        """How far the cluster's time is ahead of the true time."""
        status = wait_for(self.status, 30) or give_up("there is no status")
        return instant(status["now"]) - time.time()

    def settle(self, seconds=3):
        """Waits until checkedThrough is this far past the present. Returns the reports and gaps."""
        moment = time.time() + self.ahead() + seconds

        def passed():
            through = self.status().get("checkedThrough")
            return through and instant(through) > moment

        if not wait_for(passed, seconds + 60):
            give_up("checkedThrough did not reach the end of the run")
        for rule in self.status()["rules"]:
            say(rule["name"], rule["counts"])
        items = self.feed(next(iter(self.monitors)))
        if items is None:
            give_up("the feed could not be read")
        reports, gaps = ([it[kind] for it in items if kind in it] for kind in ("report", "gap"))
        for text in sorted({f"gap {gap['cause']}: {gap['reason']}" for gap in gaps})[:8]:
            say(text)
        return reports, gaps
