#!/usr/bin/env python3
"""
Promise (docs/alerts.md): CauselineViolation pages when a report is stored, and CauselineNotChecking
when no monitor is ready. The dashboard chooses "the cluster by its job label", and the chart may be
installed in two namespaces, each with the shipped alerts for the Prometheus of that Kubernetes.

One Prometheus scrapes two clusters as two jobs, with the shipped alerts. `trial` has the rule as a
shadow, and `production` has it in earnest. Production's application breaks it, which must page.
Then all of production's monitors die, which must page too.

CONTROL=1 does not scrape `trial`.
"""

import json
import os
import signal
import sys
import time
import urllib.parse

sys.dont_write_bytecode = True
from harness.api import http
from harness.processes import launch
from harness.script import CONTROL, PORT, ROOT, give_up, say, wait_for
from harness.setups.programs import ProgramRun

RULE = "rule none { never Clerk sends Shipped }"
PROMETHEUS = f"127.0.0.1:{PORT + 40}"


class OneMonitor(ProgramRun):
    def __init__(self, rules: str, first: int) -> None:
        super().__init__(rules, "Desk.java")
        self.first = first

    def port(self, monitor: int) -> int:
        return super().port(self.first + monitor)

    def start_monitors(self, memory: str, *options: object) -> None:
        super().start_monitors(memory, "--monitors", 1, *options)


def query(text: str) -> list:
    status, answer = http(f"http://{PROMETHEUS}/api/v1/query?query={urllib.parse.quote(text)}")
    return json.loads(answer)["data"]["result"] if status == 200 else []


def pages(alert: str, seconds: int) -> bool:
    firing = f'ALERTS{{alertname="Causeline{alert}",alertstate="firing"}}'
    return bool(wait_for(lambda: query(firing), seconds, 2))


with OneMonitor(RULE, 0) as production, OneMonitor("shadow " + RULE, 1) as trial:
    clusters = {"production": production} | ({} if CONTROL else {"trial": trial})
    config = {
        "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
        "rule_files": [str(ROOT / "deploy/prometheus/alerts.yml")],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": [f"127.0.0.1:{run.api_port(0)}"]}]}
            for job, run in clusters.items()
        ],
    }
    command = [
        "prometheus",
        f"--config.file={production.file('prometheus.yml', json.dumps(config))}",
        f"--storage.tsdb.path={production.work / 'tsdb'}",
        f"--web.listen-address={PROMETHEUS}",
    ]
    production.processes.append(launch(command, production.work / "prometheus.log"))
    desk = production.start("desk", "Desk")
    trial.start("desk", "Desk").wait_for("ready")
    desk.wait_for("ready")
    if not wait_for(lambda: len(query("causeline_ready == 1")) == len(clusters), 90):
        give_up("Prometheus did not scrape the monitors")
    time.sleep(6)

    desk.tell("ship 1")
    if not wait_for(lambda: query('causeline_reported_total{assumes=~"nothing|little"} > 0'), 40):
        give_up("the violation was not reported")
    violation = pages("Violation", 40)
    say("a report is stored; it pages:", violation)

    os.kill(int((production.dir / "monitor-0/pid").read_text()), signal.SIGKILL)
    outage = pages("NotChecking", 90)
    alerts = sorted(it["metric"]["alertname"] for it in query("ALERTS"))

print(
    f"{violation + outage} of 2 pages came (Violation: {violation}, NotChecking: {outage}); all alerts: {alerts}"
)
sys.exit(0 if violation and outage else 1)
