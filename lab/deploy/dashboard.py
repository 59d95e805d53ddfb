#!/usr/bin/env python3
"""
Runs every query of the Grafana dashboard on a real Prometheus, which scrapes three monitors with
the shipped configuration. Each must give series, and the counts must be those of the application.
"""

import json
import re
import sys
import urllib.parse
from pathlib import Path

sys.dont_write_bytecode = True
from checks import desk_command, expect, expect_soon
from harness.api import Json, http
from harness.builds import build
from harness.cluster import Cluster
from harness.java import agent_flag
from harness.processes import launch
from harness.program import Program
from harness.script import PORT

DASHBOARD = json.loads(Path("deploy/grafana/dashboard.json").read_text())
PANELS = {it["title"]: it["targets"] for it in DASHBOARD["panels"] if it["type"] != "row"}
PROMETHEUS = f"127.0.0.1:{PORT + 40}"
RULES = ["none", "shipped", "trial"]
SETS = {
    "docks": """rule none { never Clerk sends Shipped }
        shadow rule trial { never Clerk receives Pay }""",
    "payments": """rule shipped {
        when Clerk(c) receives Pay(k: k)
        must be followed by Clerk(c) sends Shipped(k: k) within 99 steps
    }""",
}


def ask(path: str, parameter: str, query: str, **chosen: str) -> Json:
    """Fills in the variables as Grafana would."""
    values = {"job": "causeline", "set": ".*", "rule": ".*", "__rate_interval": "10m"} | chosen
    filled = re.sub(r"\$(\w+)", lambda name: values[name[1]], query)
    status, text = http(
        f"http://{PROMETHEUS}/api/v1/{path}?{urllib.parse.urlencode({parameter: filled})}",
        timeout=30,
    )
    if status != 200:
        sys.exit(f"Wrong: {filled}: {text}")
    return dict(json.loads(text))


def panel(title: str, **chosen: str) -> dict[str, float]:
    """Its present values, by their legends."""
    values: dict[str, float] = {}
    for target in PANELS[title]:
        for series in ask("query", "query", target["expr"], **chosen)["data"]["result"]:
            legend = re.sub(r"{{(\w+)}}", r"{\1}", target.get("legendFormat", "")).format(
                **series["metric"]
            )
            if legend in values:
                sys.exit(f"Wrong: {title} has two series named '{legend}'")
            values[legend] = float(series["value"][1])
    return values


def above_zero(title: str) -> set[str]:
    """On a slow machine, a verdict may count as unchecked before it is decided."""
    return {legend for legend, value in panel(title).items() if value > 0} - {"unchecked"}


def choices(**chosen: str) -> dict[str, list[str]]:
    found = {}
    for variable in DASHBOARD["templating"]["list"]:
        if variable["type"] == "query":
            ((series, label),) = re.findall(r"^label_values\((.+), (\w+)\)$", variable["query"])
            found[variable["name"]] = ask(f"label/{label}/values", "match[]", series, **chosen)[
                "data"
            ]
    return found


def start_prometheus() -> None:
    targets = ", ".join(instances)
    config = Path("deploy/prometheus/prometheus.yml").read_text()
    config = re.sub(r"targets: .*", f"targets: [{targets}]", config)
    config = config.replace("alerts.yml", str(Path("deploy/prometheus/alerts.yml").resolve()))
    (run.keys / "prometheus.yml").write_text(config)
    command = [
        "prometheus",
        f"--config.file={run.keys}/prometheus.yml",
        f"--storage.tsdb.path={run.work}/tsdb",
        f"--web.listen-address={PROMETHEUS}",
    ]
    run.processes.append(launch(command, run.work / "prometheus.log"))
    expect_soon("Prometheus runs", lambda: http(f"http://{PROMETHEUS}/-/ready")[0], 200)


def run_application() -> None:
    java, *words = desk_command(run)
    for name, text in SETS.items():
        file = {"name": name, "text": text}
        expect_soon(
            f"{name} is installed", lambda: run.call(0, f"sets/{name}", file)[1].get("error"), None
        )
    flag = agent_flag(build(), run.addresses(separator="+"), "desk")
    desk = Program(
        "desk", [java, f"{flag},credentials={run.keys}/agent", *words], run.work / "desk.log"
    )
    run.programs.append(desk)
    desk.wait_for("ready")
    expect_soon("the node is live", lambda: panel("Application nodes").get("live"), 1)
    expect_soon("no gap is open", lambda: panel("Open gaps"), {"": 0})
    expect_soon("no rule has a trigger", lambda: panel("Triggers"), dict.fromkeys(RULES, 0))
    for line in ("pay 1", "ship 1", "pay 2", "ship 3", "ship 4"):
        desk.tell(line)


def check_counted_once(title: str, series: str) -> None:
    """Every monitor states the cluster's counts, so their sum would be three times too much."""
    query = f"sum({PANELS[title][0]['expr']}) / max(sum by (instance) (rate({series}[10m])))"
    (ratio,) = ask("query", "query", query)["data"]["result"]
    expect(f"{title} counts once", round(float(ratio["value"][1])), 1)


with Cluster(3, "-Xmx384m -XX:TieredStopAtLevel=1") as run:
    instances = [f"127.0.0.1:{run.api_port(it)}" for it in run.members]
    run.use_tls()
    run.start(options=["--threads=1"])
    start_prometheus()
    expect_soon("three monitors are ready", lambda: panel("Ready monitors"), {"": 3})
    run_application()
    expect_soon("five reports are stored", lambda: panel("Stored reports"), {"": 5})
    for title, legends in {
        "Messages checked": {"messages"},
        "Verdicts": {"held", "violated"},
        "Triggers": set(RULES),
        "Reports that alert": {"none"},
        "Quiet reports": {"trial"},
        "Cores": set(instances),
        "Certificate left": set(instances),
    }.items():
        expect_soon(f"{title} shows {sorted(legends)}", lambda: above_zero(title), legends)
    behind = "sum by (instance) (causeline_verdicts_total) < 6 or causeline_reports < 5"
    expect_soon(
        "every monitor shows them", lambda: ask("query", "query", behind)["data"]["result"], []
    )
    for title, counter in {
        "Verdicts": "verdicts",
        "Triggers": "triggers",
        "Reports that alert": "reported",
        "Quiet reports": "quiet_reports",
    }.items():
        check_counted_once(title, f"causeline_{counter}_total")
    for title in PANELS:
        expect_soon(f"{title} has data", lambda: bool(panel(title)), True)
        expect("  of this cluster only", panel(title, job="another"), {})
        if "shipped" in panel(title):
            expect("  by set", list(panel(title, set="payments")), ["shipped"])
            expect("  by rule", list(panel(title, rule="shipped")), ["shipped"])
    expect(
        "the variables' choices",
        choices(),
        {"job": ["causeline"], "set": list(SETS), "rule": RULES},
    )
    expect("a set's rules", choices(set="docks")["rule"], ["none", "trial"])
    run.kill(2)
    expect_soon("a dead monitor shows", lambda: panel("Ready monitors"), {"": 2})
    expect("and changes no count", panel("Stored reports"), {"": 5})
