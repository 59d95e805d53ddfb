#!/usr/bin/env python3
"""One trial on a tenth of the reference load: trial.py CHECKOUT NEW_FOLDER.

Measures five monitors from second 35 to second 75, kills one that does not lead the ledger, and
times the recovery. The verifier then checks every answer.
"""
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

MEASURE_FROM, KILL_AT, SECONDS = 35, 75, 95
checkout, folder = Path(sys.argv[1]), Path(sys.argv[2])


def command(*arguments: str) -> list[str]:
    return [str(checkout / "causeline"), *arguments, f"--dir={folder}"]


def output(*arguments: str) -> str:
    return subprocess.run(
        command(*arguments), stdout=subprocess.PIPE, text=True, check=False
    ).stdout


def status(port: int) -> Any:
    with urllib.request.urlopen(f"http://127.0.0.1:{port + 3}/api/v1/status") as response:
        return json.load(response)


def seconds(instant: str) -> float:
    return datetime.fromisoformat(instant).timestamp()


def usage(pids: list[int]) -> tuple[float, int]:
    """CPU seconds, and bytes written to sockets and files."""
    stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    ticks = sum(int(stat[13]) + int(stat[14]) for stat in stats)
    written = sum(int(Path(f"/proc/{pid}/io").read_text().split()[3]) for pid in pids)
    return ticks / os.sysconf("SC_CLK_TCK"), written


def disk_mb(pattern: str) -> int:
    return sum(file.stat().st_blocks for file in folder.glob(pattern)) * 512 >> 20


def state_mb(pids: list[int]) -> int:
    """The pages of their mapped state files that the monitors have used."""
    maps = "".join(Path(f"/proc/{pid}/smaps").read_text() for pid in pids)
    return sum(map(int, re.findall(r"/state \(deleted\)\n(?:.*\n)*?Rss: +(\d+)", maps))) >> 10


def trial() -> dict[str, Any]:
    port = json.loads((folder / "cluster.json").read_text())["port"]
    pids = [int((folder / f"monitor-{index}/pid").read_text()) for index in range(5)]
    truth = f"--truth={folder}/truth"
    load = subprocess.Popen(
        command("sim", truth, f"--seconds={SECONDS}", "--bug-rate=0.005"), stdout=subprocess.DEVNULL
    )
    while not status(port)["nodes"]:
        time.sleep(0.2)
    time.sleep(MEASURE_FROM)
    cpu_before, written_before = usage(pids)
    time.sleep(KILL_AT - MEASURE_FROM)
    cpu, written = usage(pids)
    figures: dict[str, Any] = {
        "cores": round((cpu - cpu_before) / (KILL_AT - MEASURE_FROM), 2),
        "written_mb_s": round((written - written_before) / (KILL_AT - MEASURE_FROM) / 1e6, 1),
        "state_mb": state_mb(pids),
        "checkpoints_mb": disk_mb("monitor-*/checkpoints/*.snapshot"),
        "load_average": round(os.getloadavg()[0]),
    }
    victim = 3 if status(port)["monitors"][4]["leader"] else 4
    killed_at = seconds(status(port)["now"])
    os.kill(pids[victim], signal.SIGKILL)
    while seconds((seen := status(port))["checkedThrough"]) <= killed_at and load.poll() is None:
        time.sleep(0.05)
    figures["checked_past_kill_s"] = round(seconds(seen["now"]) - killed_at, 1)
    load.wait()
    delays = {
        seconds(report["settledAt"])
        - killed_at: seconds(report["acknowledgedAt"])
        - seconds(report["settledAt"])
        for report in map(json.loads, output("reports", "--json").splitlines())
    }
    for name, start, end in ("before", -40, -10), ("at", -5, 15):
        worst = max(delay for at, delay in delays.items() if start <= at < end)
        figures[f"worst_delay_{name}_kill_s"] = round(worst, 1)
    gaps = map(json.loads, output("gaps", "--json").splitlines())
    figures["gap_reasons"] = Counter(gap["reason"] for gap in gaps)
    outcome = json.loads(output("verify", truth, "--json"))
    del outcome["rules"]
    return dict(figures | outcome)


output("up", "--memory=2g")
try:
    print(json.dumps(trial()))
finally:
    output("down")
