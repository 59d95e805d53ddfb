#!/usr/bin/env python3
"""Follows a local cluster with TLS, whose monitors have a core each.

    follow.py CLUSTER BEGAN CORE...   writes a row of JSON a second
    follow.py --table FILE            prints those rows, five seconds to a line
    follow.py --delays BEGAN          reads reports, and prints the second, delay and rule of each
    follow.py --listening CLUSTER TRUTH   waits for any monitor's API port, and prints the ground truth's time
    follow.py --untold TIME           reads a verdict, and counts the answers that took 10 s from that time on

kmsg: thousands of messages linked a second. ask: questions a second. told: the age of checkedThrough.
judg: the slowest partition's lag. skips, late, silent: skips so far, partitions to be checked late, silent nodes.
lnk to etc: percent of the five cores for linking and answers, judging, agents, other monitors, disks, the quick and the
optimising compiler, the collector, and the rest. idle: percent of each core, with the time in which its monitor is stopped.
"""

import json
import socket
import ssl
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from datetime import datetime
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

GROUPS = {
    "lnk": ("causeline-link", "causeline-slic"),
    "key": ("causeline-keys", "causeline-judg"),
    "agt": ("causeline-exch",),
    "net": ("causeline-netw",),
    "dsk": ("causeline-stor", "causeline-arch", "causeline-chec", "causeline-log-"),
    "c1": ("C1 ",),
    "c2": ("C2 ",),
    "gc": ("G1 ", "GC ", "VM Thread"),
    "etc": ("",),
}


def seconds(instant):
    return datetime.fromisoformat(instant).timestamp()


def read_status(folder, latest, counts):
    port = json.loads((folder / "cluster.json").read_text())["port"]
    role = folder / "credentials/admin"
    tls = ssl.create_default_context(cafile=role / "ca.pem")
    tls.load_cert_chain(role / "cert.pem", role / "key.pem")
    asked, link = 0, None
    while True:
        try:
            link = link or HTTPSConnection(
                "127.0.0.1", port + asked % 5 * 4 + 3, timeout=4, context=tls
            )
            link.request("GET", "/api/v1/status")
            status = json.load(link.getresponse())
            figures = {it["name"]: it["figures"] for it in status["monitors"] if it.get("figures")}
            for name, it in figures.items():
                counts["kmsg", name] = it.get("messagesCheckedTotal", 0) / 1000
            for rule in status["rules"]:
                counts["ask", rule["name"]] = rule["cost"]["questions"]
            latest.update(
                told=seconds(status["now"]) - seconds(status["checkedThrough"]),
                judg=max(it.get("lagMs", 0) for it in figures.values()) / 1000,
                skips=max(it.get("skipsTotal", 0) for it in figures.values()),
                late=sum(it.get("partitionsCheckedLate", 0) for it in figures.values()),
                silent=sum(it["state"] == "silent" for it in status["nodes"]),
                gaps=status["gaps"],
                owned=[figures[name].get("partitionsOwned", 0) for name in sorted(figures)],
                loads=[figures[name].get("loadPercent", 0) for name in sorted(figures)],
                shares=[figures[name].get("sharePercent", 100) for name in sorted(figures)],
            )
            time.sleep(1 - time.time() % 1)
        except (OSError, HTTPException, KeyError, TypeError, ValueError):
            latest.clear()
            asked, link = asked + 1, None
            time.sleep(0.3)


def follow(folder, began, cores):
    latest, counts, before = {}, {}, {}
    threading.Thread(target=read_status, args=(folder, latest, counts), daemon=True).start()
    for second in range(1 << 30):
        time.sleep(max(0, began + second - time.time()))
        for file in folder.glob("monitor-*/pid"):
            for stat in Path("/proc", file.read_text().strip() or "none").glob("task/*/stat"):
                with suppress(OSError):
                    head, _, rest = stat.read_text().rpartition(")")
                    name = head.partition("(")[2]
                    group = next(it for it, names in GROUPS.items() if name.startswith(names))
                    counts[group, str(stat)] = sum(map(int, rest.split()[11:13])) / len(cores)
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if name[3:] in cores:
                counts[f"idle{cores.index(name[3:])}", ""] = int(ticks[3]) + int(ticks[4])
        grown, after = Counter(), dict(counts)
        for (column, source), count in after.items():
            grown[column] += max(0, count - before.get((column, source), count))
        before = after
        print(json.dumps({"s": second, **grown, **latest}), flush=True)


def await_listening(folder):
    port = json.loads((folder / "cluster.json").read_text())["port"]
    for asked in range(1 << 30):
        with suppress(OSError), socket.create_connection(("127.0.0.1", port + asked % 5 * 4 + 3)):
            return
        time.sleep(0.02)


def table(rows):
    means, worst = ["kmsg", "ask", *GROUPS], ["told", "judg", "skips", "late", "silent"]
    print(
        *(f"{it:>5}" for it in ["s", *means[:2], *worst, *means[2:]]), " idle            partitions"
    )
    for at in range(1, len(rows) - 4, 5):
        some = rows[at : at + 5]
        mean = lambda column: round(sum(it.get(column, 0) for it in some) / len(some))
        most = [round(max(it.get(column, 0) for it in some), 1) for column in worst]
        cells = [some[-1]["s"], *map(mean, means[:2]), *most, *map(mean, means[2:])]
        idle = " ".join(f"{mean(f'idle{core}'):>2}" for core in range(5))
        print(*(f"{it:>5}" for it in cells), "", idle, "", *some[-1].get("owned", []))


if sys.argv[1] == "--table":
    table([json.loads(it) for it in open(sys.argv[2])])
elif sys.argv[1] == "--delays":
    for report in map(json.loads, sys.stdin):
        settled = seconds(report["settledAt"])
        print(
            f"{settled - float(sys.argv[2]):.2f} {seconds(report['acknowledgedAt']) - settled:.2f}",
            report["rule"],
        )
elif sys.argv[1] == "--listening":
    await_listening(Path(sys.argv[2]))
    print(time.monotonic() + int(Path(sys.argv[3], "clock-offset").read_text()) / 1e6)
elif sys.argv[1] == "--untold":
    waits = [
        seconds(it["seenAt"]) - max(seconds(it["settledAt"]), float(sys.argv[2]))
        for it in json.load(sys.stdin)["lateSpans"]
    ]
    print(f"the longest such wait was {max(waits, default=0):.1f} s", file=sys.stderr)
    print(sum(it > 10 for it in waits))
else:
    follow(Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3:])
