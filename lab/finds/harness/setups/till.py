"""Monitors from `up`, and apps/till/Shop.java, for scripts about the command, the API and alerts."""

import json
import os
import signal
import subprocess
import time
import urllib.parse
from collections.abc import Callable, Iterable
from typing import Any

from ..api import Json, http
from ..builds import build
from ..java import demo_libraries, javac
from ..processes import Process, send_signal
from ..script import FINDS, PORT, ROOT, give_up, wait_for
from ..up import UpCluster

PAID = """rule paid {
  when Till sends Ship(order: o)
  must be preceded by Till sends Pay(order: o) within 2s
}
"""
SUSPECT_RULES = PAID.replace("within 2s", "within 5m")
PROMETHEUS_CONFIG = """
global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [%s]
scrape_configs:
  - job_name: causeline
    static_configs:
      - targets: [%s]
"""


def until(what: str, seconds: float, test: Callable[[], Any], must: bool = True) -> Any:
    """The test's first true value. Without one, the script gives up if it `must` come."""
    result = wait_for(test, seconds, 0.1)
    if must and not result:
        give_up(f"{what} did not happen within {seconds} s")
    return result


class Shop(Process):
    def tell(self, line: str) -> None:
        assert self.stdin
        self.stdin.write(line + "\n")


class TillRun(UpCluster):
    def __init__(self) -> None:
        super().__init__()
        self.paused: set[int] = set()

    def set_up(self) -> None:
        source = FINDS / "harness/apps/till/Shop.java"
        self.class_path = javac(
            demo_libraries(build()), self.work / "classes", "-proc:none", source
        )

    def tear_down(self) -> None:
        for pid in list(self.paused):
            self.resume(pid)
        super().tear_down()

    def start(self, command: Iterable[object], **options: Any) -> Process:
        self.processes.append(subprocess.Popen(list(map(str, command)), **options))
        return self.processes[-1]

    def up(self, rules: str = PAID, monitors: int = 5, *more: object) -> None:
        self.monitors = monitors
        memory, file = os.environ.get("MEMORY", "512m"), self.file("shop.rules", rules)
        self.start_monitors(memory, "--monitors", monitors, "--rules", file, *more)

    def java(self) -> list[str]:
        return ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", self.class_path]

    def shop(self, name: str, *flags: str, options: str = "") -> Shop:
        """`flags` are the JVM's, and `options` the agent's, each after a comma."""
        shop = Shop(
            [*self.java(), *flags, self.agent_flag(name) + options, "Shop"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            encoding="utf-8",
            bufsize=1,
        )
        self.processes.append(shop)
        assert shop.stdout
        while shop.stdout.readline() not in ("ready\n", ""):
            pass
        return shop

    def url(self, monitor: int) -> str:
        return f"http://127.0.0.1:{self.api_port(monitor)}"

    def get(self, path: str) -> Any:
        """The answer of the first monitor that gives one."""

        def ask() -> list[Any]:
            for monitor in range(self.monitors):
                status, text = http(f"{self.url(monitor)}/api/v1/{path}", timeout=15)
                if status == 200:
                    return [json.loads(text)]
            return []

        return until(f"an answer to {path}", 60, ask)[0]

    def pid(self, monitor: int) -> int:
        return int((self.dir / f"monitor-{monitor}" / "pid").read_text())

    def leader(self) -> int:
        def leaders() -> list[str]:
            return [it["name"] for it in self.get("status")["monitors"] if it["leader"]]

        address = until("an election", 60, leaders)[0]
        return (int(address.rsplit(":", 1)[1]) - PORT) // 4

    def counts(self, rule: str) -> Any:
        return next(it["counts"] for it in self.get("status")["rules"] if it["name"] == rule)

    def await_steady(self) -> None:
        urls = [f"{self.url(monitor)}/api/v1/steady" for monitor in range(self.monitors)]
        until("a steady cluster", 90, lambda: all(http(url)[0] == 200 for url in urls))

    def pause(self, pid: int) -> None:
        self.paused.add(pid)
        os.kill(pid, signal.SIGSTOP)

    def resume(self, pid: int) -> None:
        self.paused.discard(pid)
        send_signal(pid, signal.SIGCONT)


def prometheus(run: TillRun) -> Callable[[str], list[Json]]:
    """Starts Prometheus with the shipped alerts and intervals. The result runs a query."""
    address = f"127.0.0.1:{PORT + 40}"
    targets = ", ".join(run.url(it).removeprefix("http://") for it in range(run.monitors))
    config = PROMETHEUS_CONFIG % (ROOT / "deploy/prometheus/alerts.yml", targets)
    run.start(
        [
            os.environ.get("PROMETHEUS", "prometheus"),
            f"--config.file={run.file('prometheus.yml', config)}",
            f"--storage.tsdb.path={run.work / 'tsdb'}",
            f"--web.listen-address={address}",
        ],
        stderr=subprocess.DEVNULL,
    )

    def query(text: str) -> list[Json]:
        status, answer = http(f"http://{address}/api/v1/query?query={urllib.parse.quote(text)}")
        return list(json.loads(answer)["data"]["result"]) if status == 200 else []

    until(
        "a scrape of every monitor", 90, lambda: len(query("causeline_ready == 1")) == run.monitors
    )
    return query


def long_suspects(run: TillRun, hops: int) -> int:
    """After a short loss, ships 120 unpaid orders at once, twice. Returns a gap's most suspects."""
    shop = run.shop("shop")
    run.await_steady()
    run.cli("off", "node", "shop")
    run.cli("on", "node", "shop")
    time.sleep(5)
    for burst in range(2):
        time.sleep(1 - time.time() % 1)
        for order in range(120):
            shop.tell(f"long {burst}-{order} {hops}")
        time.sleep(8)
    until("240 verdicts", 60, lambda: run.counts("paid")["unchecked"] == 240)
    time.sleep(3)
    most, after = 0, 0
    while (page := run.get(f"gaps?chains=false&after={after}"))["more"]:
        most = max(most, *(len(it["gap"].get("suspects", [])) for it in page["changes"]))
        after = page["next"]
    return most
