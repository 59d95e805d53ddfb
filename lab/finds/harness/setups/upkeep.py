"""Monitors that an operator backs up, restores and upgrades, and apps/upkeep/Shop.java."""

import contextlib
import json
import os
import shutil
import signal
import ssl
import threading
import time
from collections.abc import Collection, Iterator
from typing import Any

from ..api import Client, Json, tls_context
from ..builds import build, build_release
from ..cluster import Cluster
from ..java import agent_flag, demo_libraries, javac
from ..processes import Done, execute
from ..program import Program
from ..reports import covers_node, covers_time
from ..script import BEGAN, FINDS, give_up, instant, say, wait_for

SOURCES = FINDS / "harness/apps/upkeep"
PAID = """rule paid {
  when Dock sends Release(id: s)
  must be preceded by Payment sends Ack(id: s) within 3s
}
"""
CONTAINER = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
ROLES = ("monitor", "agent", "reader", "admin")


class App(Program):
    """A program that exits when its input ends."""

    def flows(self) -> list[tuple[int, bool, float]]:
        """Each flow's id, whether it breaks the rule, and its time."""
        rows = [it.split() for it in self.log.read_text().splitlines() if it.startswith("FLOW ")]
        return [(int(row[1]), row[2] == "bad", int(row[3]) / 1000) for row in rows if len(row) == 4]

    def warnings(self) -> list[str]:
        return [line for line in self.log.read_text().splitlines() if line.startswith("causeline")]

    def exit(self) -> None:
        self.input.close()
        self.process.wait()
        say(self.name, "has exited")

    def end(self) -> None:
        if self.process.poll() is None and not self.input.closed:
            self.signal(signal.SIGCONT)
            self.input.close()
            wait_for(lambda: self.process.poll() is not None, 5)
        self.signal(signal.SIGKILL)
        self.process.wait()


class Rig(Cluster):
    """MONITORS sets the number of members."""

    def __init__(self) -> None:
        super().__init__(int(os.environ.get("MONITORS", "5")), "-Xmx384m -XX:TieredStopAtLevel=1")

    def set_up(self) -> None:
        self.home = build()
        self.libraries = demo_libraries(self.home)
        self.class_path = self.compile("Shop.java")

    def compile(self, source: str) -> str:
        return javac(self.libraries, self.work / "classes", SOURCES / source)

    def use_release(self, name: str) -> None:
        """Later monitors, commands and agents are those of an earlier release."""
        self.home = build_release(name, self.work)
        self.program = str(self.home / "causeline")

    def get(self, monitor: int, path: str) -> Any:
        """The answer, which is never false, or None if the monitor refused or gave none."""
        code, body = self.call(monitor, path)
        return (body or {"ok": True}) if 200 <= code < 300 else None

    def await_ready(
        self, monitors: Collection[int] | None = None, limit: float = 90, path: str = "ready"
    ) -> bool | None:
        asked = list(self.monitors) if monitors is None else monitors
        return wait_for(lambda: all(self.get(monitor, path) for monitor in asked), limit)

    def require_ready(self, monitors: Collection[int] | None = None) -> None:
        if not self.await_ready(monitors):
            give_up("the cluster did not become ready")

    @contextlib.contextmanager
    def short_outage(self) -> Iterator[None]:
        """Kills the monitors. They take seconds to serve, so they start beside the caller's block."""
        began = time.monotonic()
        took: list[float] = []

        def come_back() -> None:
            self.start()
            if self.await_ready():
                took.append(time.monotonic() - began)

        self.stop(how=signal.SIGKILL)
        restart = threading.Timer(0.5, come_back)
        restart.start()
        try:
            yield
            ended_within = not took
        finally:
            restart.join()
        say("the outage took", *(f"{it:.1f} s" for it in took))
        if not (ended_within and took and took[0] < 10):
            give_up("the outage was too short or too long")

    def run(self, *words: object, quiet: bool = False) -> Done:
        done = self.administer(*words)
        if not quiet:
            say("$ causeline", *words, f"-> {done.returncode}:", done.text)
        return done

    def apply(self, text: str) -> Done:
        return self.administer("rules", "apply", self.file("shop.rules", text))

    def recover(self, *words: object) -> bool:
        """Repeats the command while monitors are still starting."""
        wait_for(lambda: all(self.get(monitor, "status") for monitor in self.monitors), 60)
        time.sleep(2)
        for _ in range(3):
            if self.run("monitors", "recover", *words).returncode == 0:
                return True
            time.sleep(3)
        return False

    def back_up(self, monitor: int = 4) -> None:
        """Follows docs/recovery.md: stop one monitor, copy its ledger folder, and start it again."""
        self.stop([monitor])
        shutil.copytree(self.data(monitor) / "ledger", self.work / "backup")
        self.start([monitor])
        self.require_ready()
        say("backed up the ledger of monitor", monitor)

    def lose_all_disks(self) -> None:
        self.stop(how=signal.SIGKILL)
        for folder in self.work.glob("monitor-[0-9]"):
            shutil.rmtree(folder)
        say("all five monitors and their disks are lost")

    def restore(self, monitor: int = 4) -> None:
        """Follows docs/recovery.md: put the copy on one monitor, start all five, and recover."""
        shutil.copytree(self.work / "backup", self.data(monitor) / "ledger")
        self.start()
        self.recover()
        self.require_ready()
        say("restored")

    def java(self, name: str, options: str) -> list[object]:
        """The words before a main class. `options` are further ones for the agent."""
        agent = agent_flag(self.home, self.addresses(separator="+"), name) + options
        return ["java", "-Xmx128m", "-XX:TieredStopAtLevel=1", agent, "-cp", self.class_path]

    def app(self, name: str, first: int, options: str = "", container: bool = False) -> App:
        command = [*(CONTAINER if container else []), *self.java(name, options), "Shop", first]
        app = App(name, command, self.work / f"{name}-{first}.out")
        self.programs.append(app)
        wait_for(app.flows, 60)
        say(name, "runs")
        return app

    def listed(self, what: str) -> list[Json]:
        done = execute(*self.admin_command(what, "--json"))
        return [json.loads(line) for line in done.stdout.splitlines()]

    def status(self) -> Any:
        return next(filter(None, (self.get(monitor, "status") for monitor in self.monitors)), None)

    def show_problems(self) -> None:
        for monitor in self.monitors:
            status = self.get(monitor, "status")
            problem = (status.get("problem") or "no problem") if status else "nothing"
            say("monitor", monitor, "says:", problem)

    def show_gaps(self) -> None:
        """Leaves out the gaps that name keys."""
        for gap in [gap for gap in self.listed("gaps") if not gap.get("keys")]:
            end = f"{instant(gap['to']) - BEGAN:.1f}" if gap.get("to") else "open"
            span = f"{instant(gap['from']) - BEGAN:.1f} to {end}"
            say("  gap", span, gap["rules"], gap.get("nodes") or "", gap["reason"])

    def check(
        self, app: App, rule: str = "paid", after: float = 0.0, before: float = float("inf")
    ) -> dict[str, int]:
        """Sorts the flows up to checkedThrough. Any gap that might cover a flow excuses it."""
        through = min(before, instant(self.status()["checkedThrough"]))
        reported = {it["bindings"].get("s") for it in self.listed("reports") if it["rule"] == rule}
        gaps = [gap for gap in self.listed("gaps") if rule in gap["rules"]]
        result = dict.fromkeys(
            ["violations", "reported", "under a gap", "silent", "correct", "false"], 0
        )
        flows = app.flows()
        for key, bad, at in flows:
            if not after <= at <= through - 1:
                continue
            if not bad:
                result["correct"] += 1
                result["false"] += key in reported
                continue
            covered = any(
                covers_time(gap, at, 0.5)
                and covers_node(gap, app.name)
                and not (gap.get("beforeJoining") and flows[0][2] < instant(gap["from"]))
                and (not gap.get("keys") or any(one.get("s", key) == key for one in gap["keys"]))
                for gap in gaps
            )
            result["violations"] += 1
            result["reported" if key in reported else "under a gap" if covered else "silent"] += 1
        say(app.name, rule, result)
        return result


class SecureRig(Rig):
    """With TLS. `issued` is the operator's safe place, and `keys` is what the holders read."""

    def set_up(self) -> None:
        super().set_up()
        self.issued = self.work / "issued"
        self.issue()
        self.hand_out(*ROLES)
        self.options = ["--credentials", self.keys / "monitor"]
        os.environ["CAUSELINE_CREDENTIALS"] = str(self.keys / "admin")

    def issue(self) -> None:
        execute(self.program, "credentials", self.issued)

    def hand_out(self, *roles: str) -> None:
        for role in roles:
            shutil.copytree(
                self.issued / role, self.keys / role, dirs_exist_ok=True, copy_function=shutil.copy
            )

    def context(self, role: str = "admin") -> ssl.SSLContext:
        return tls_context(self.keys / role)

    def client(self, monitor: int, timeout: float = 5) -> Client:
        """Reads the credentials anew, since scripts renew them."""
        return Client(monitor, self.host(monitor), self.api_port(monitor), self.context(), timeout)

    def java(self, name: str, options: str) -> list[object]:
        return super().java(name, f"{options},credentials={self.keys / 'agent'}")
