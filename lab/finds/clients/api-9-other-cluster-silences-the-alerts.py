#!/usr/bin/env python3
"""With two clusters in one Prometheus, a shadow rule in one silences the same rule in the other.

Promise (docs/alerts.md): `CauselineViolation` pages when "A report was stored that assumes nothing",
and `CauselineNotChecking` when "No monitor is ready". The same page's dashboard chooses "the cluster by
its `job` label".

Situation: one Prometheus with the shipped alerts.yml scrapes the jobs `production` and `staging`. The rule
`paid` alerts in production, and is a shadow rule in staging. It is broken in production. Then all of
production's monitors are stopped for a minute.

Control: staging is not scraped.
"""

import json
import subprocess
import sys
import time

from harbour import CONTROL, PORT, Run, until, wait_for
from harness.api import http
from harness.script import ROOT
from harness.up import causeline

RULE = """rule paid {
  when Yard sends Ship(order: o)
  must be preceded by Yard sends Pay(order: o) within 2s
}
"""
ADDRESS = f"127.0.0.1:{PORT + 40}"


def ask(path):
    status, text = http(f"http://{ADDRESS}/api/v1/{path}")
    return json.loads(text)["data"] if status == 200 else {}


def fires(name):
    alerts = ask("alerts").get("alerts", [])
    return sum(it["labels"]["alertname"] == name and it["state"] == "firing" for it in alerts)


with Run() as run:
    staging = run.work / "staging"
    try:
        run.cluster(1, "--rules", run.file("production.rules", RULE))
        shadow = run.file("staging.rules", "shadow " + RULE)
        causeline(
            "up",
            "--dir",
            staging,
            "--port",
            PORT + 20,
            "--monitors",
            1,
            "--memory",
            "256m",
            "--rules",
            shadow,
        )
        jobs = (
            {"production": PORT + 3} if CONTROL else {"production": PORT + 3, "staging": PORT + 23}
        )
        config = {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [str(ROOT / "deploy/prometheus/alerts.yml")],
            "scrape_configs": [
                {"job_name": job, "static_configs": [{"targets": [f"127.0.0.1:{port}"]}]}
                for job, port in jobs.items()
            ],
        }
        file = run.file("prometheus.yml", json.dumps(config))
        options = [
            f"--config.file={file}",
            f"--storage.tsdb.path={run.work / 'tsdb'}",
            f"--web.listen-address={ADDRESS}",
        ]
        run.start(["prometheus", *options], stderr=subprocess.DEVNULL)
        app = run.harbour()
        until(
            "a scrape",
            90,
            lambda: len(ask("query?query=causeline_rule_info").get("result", [])) == len(jobs),
        )
        time.sleep(6)
        app.tell("job 1 ship")
        until("the report", 30, run.reports)
        violation = wait_for(lambda: fires("CauselineViolation"), 40) or 0
        run.cli("down")
        not_checking = wait_for(lambda: fires("CauselineNotChecking"), 70) or 0
    finally:
        causeline("down", "--dir", staging, check=False)
print(
    f"Production's violation fired {violation} alerts in 40 s, and the loss of all its monitors {not_checking} in 70 s"
)
sys.exit(0 if violation and not_checking else 1)
