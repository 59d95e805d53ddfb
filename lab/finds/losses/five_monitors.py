"""Five monitors that a script starts and kills one by one, and members of Fleet.java's cluster."""

import signal
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.builds import build
from harness.java import agent_flag, javac
from harness.processes import send_signal
from harness.script import PORT, give_up, instant, wait_for
from harness.setups import fleet
from harness.setups.faults import FaultyCluster


class Run(FaultyCluster):
    def __init__(self, rules, *options, heap="384m"):
        super().__init__(False, f"{heap} -XX:TieredStopAtLevel=1")
        self.rules, self.options, self.ended = rules, list(options), False

    def set_up(self):
        self.start()
        sources = fleet.SOURCES.glob("*.java")
        self.class_path = javac(fleet.libraries(), self.work / "classes", "-nowarn", *sources)
        self.home = build()
        self.await_ready()
        self.apply(self.rules)

    def tear_down(self):
        self.ended = True
        super().tear_down()

    def ask(self, path, body=None):
        """The first answer of a running monitor."""

        def attempt():
            running = [it for it in list(self.monitors) if it not in self.paused]
            answers = (self.call(it, path, body, 10) for it in running)
            return next(([answer] for code, answer in answers if code == 200), None)

        return (wait_for(attempt, 60) or give_up(f"no monitor answers {path}"))[0]

    def apply(self, text, name="default"):
        self.ask(f"sets/{name}", {"name": "case.rules", "text": text})

    @staticmethod
    def place(number):
        return f"{fleet.host(number)}:{PORT + 50 + number}"

    def desk(self, number):
        """The target of a route that is that member's desk."""
        return f"desk:shop@{self.place(number)}"

    def member(self, name, number, agent="", bare=True, inside=(), seed=0):
        """With agent=None it has no agent."""
        flag = agent_flag(self.home, self.addresses(separator="+"), name)
        command = [*inside, "java", *([] if agent is None else [flag + agent])]
        command += ["-Xmx200m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
        command += [f"-Dbare={str(bare).lower()}", f"-Djournal={self.work}", "-cp", self.class_path]
        command += ["Fleet", name, "shop", self.place(number), self.place(seed)]
        log = self.work / f"{name}-{len(self.programs)}.log"
        self.programs.append(fleet.Member(name, command, log))
        return self.programs[-1]

    receives = fleet.FleetRun.receives

    def every(self, seconds, work):
        """Calls work with 0, 1, 2 and so on, until it returns False or the run ends."""

        def loop():
            for number in range(100_000):
                if self.ended or work(number) is False:
                    return
                time.sleep(seconds)

        threading.Thread(target=loop, daemon=True).start()

    def items(self, path, kind, query=""):
        found, after = [], 0
        while True:
            page = self.ask(f"{path}?chains=false&limit=500&after={after}{query}")
            found += [change[kind] for change in page["changes"] if kind in change]
            after = page["next"]
            if not page["more"]:
                return found

    def gaps(self):
        return self.items("gaps", "gap")

    def reports(self):
        return self.items("changes/reports", "report")

    def verdicts(self, key, rule):
        """What the key's story says of the rule."""
        story = wait_for(
            lambda: [it for it in [self.ask(f"trace?key={key}")] if "progress" not in it], 30
        )
        return [
            it["outcome"]
            for it in (story or give_up("no story"))[0]["verdicts"]
            if it["rule"] == rule
        ]

    def counts(self, rule):
        (counts,) = [it["counts"] for it in self.ask("status")["rules"] if it["name"] == rule]
        return {it: counts[it] for it in ("triggers", "held", "violated", "unchecked")}

    def settle(self, seconds=3, limit=60):
        """Waits until checking has passed the present by so much, and nothing is being checked late."""
        moment = time.time() + seconds

        def is_done():
            status = self.ask("status")
            late = any(
                it["up"] and it["figures"].get("partitionsCheckedLate") for it in status["monitors"]
            )
            return not late and instant(status["checkedThrough"]) > moment

        wait_for(is_done, seconds + limit, 0.5) or give_up("checking did not come to an end")


def claims_all(gap):
    """Whether the gap says that each of its key ranges was checked late, with nothing left."""
    late = gap.get("checkedLate", {})
    ranges = gap.get("keyRanges") or ([] if gap.get("keys") else range(60))
    return bool(late) and len(late) >= len(ranges) and not any(late.values())


def agents_of(member):
    tasks = Path(f"/proc/{member.process.pid}/task").glob("*/children")
    return [int(child) for children in tasks for child in children.read_text().split()]


def freeze_agent(member):
    """The member runs on, and none of its records leave."""
    for pid in agents_of(member):
        send_signal(pid, signal.SIGSTOP)

    def is_frozen():
        threads = [
            it for pid in agents_of(member) for it in Path(f"/proc/{pid}/task").glob("*/stat")
        ]
        return threads and all(") T " in it.read_text() for it in threads)

    wait_for(is_frozen, 20, 0.01) or give_up("the agent's process did not stop")


def wake_agent(member):
    for pid in agents_of(member):
        send_signal(pid, signal.SIGCONT)


def lose_machine(member):
    """Its shared file goes too, or an agent beside it would ship the last records."""
    for line in Path(f"/proc/{member.process.pid}/maps").read_text().splitlines():
        if (path := line.split()[-1]).startswith("/dev/shm/"):
            Path(path).unlink(missing_ok=True)
    member.signal(signal.SIGKILL)
