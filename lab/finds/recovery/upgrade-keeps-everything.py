#!/usr/bin/env python3
"""
Three monitors of 0.8.0 hold MB (400) megabytes of reports, and their archives have taken what they
may of the disks. They are upgraded while a shop runs on under its old agent, and a job exits during
the outage. Reports, gaps, marks, stories, open matches and the job's spool must all survive, and 99%
of the violations across the upgrade must get their report.

CONTROL=1 restarts 0.8.0. It needs root, and three times MB and 1 GB of memory for the disks.
"""

import contextlib
import json
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from disks import small_disks
from harness.java import javac
from harness.network import own_namespaces
from harness.processes import execute
from harness.script import CONTROL, FINDS, give_up, say, wait_for
from harness.setups.upkeep import PAID, App, Rig

MEGABYTES = int(os.environ.get("MB", "400"))
LEFT_BY_AN_ARCHIVE = 325  # Megabytes, on any disk of up to 1.9 GB. A larger one leaves more.
OPEN_SECONDS = 60
HOARD = "show a, b, c, d\n" + "".join(
    f"rule spill-{it} {{ never Carrier sends Spill }}\n" for it in range(8)
)
RULES = f"""{PAID}
rule archived {{ when Carrier sends Spill must not be preceded by Carrier sends Mop within 1h }}
rule open {{ when Dock sends Release(id: s) must cause Truck sends Label(id: s) within {OPEN_SECONDS}s }}
"""


def megabytes(pattern):
    totals = [0 for _ in rig.members]
    for monitor in rig.members:
        for file in rig.data(monitor).glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                totals[monitor] += file.stat().st_size
    return [it >> 20 for it in totals]


def feed(line, pause, is_enough):
    def once():
        for _ in range(10):
            hoard.tell(line)
            time.sleep(pause)
        return is_enough()

    if not wait_for(once, 400 + MEGABYTES, 0):
        give_up("the disks did not fill")


def has_story(key):
    job = ""
    while (answer := rig.call(0, f"trace?key={key}&since=1h{job}", timeout=30))[0] == 200:
        if not answer[1].get("progress"):
            return "Release" in str(answer[1]["events"])
        job = f"&job={answer[1]['progress']['job']}"
    give_up(f"a story was refused: {answer}")


def reports_of(rule):
    done = execute(*rig.admin_command("reports", "--json", "--rule", rule))
    return {it["bindings"]["s"]: it for it in map(json.loads, done.stdout.splitlines())}


def counts_by_group():
    return {it["id"]: it["count"] for it in rig.get(0, "groups")}


def share_reported(app, rule, before):
    """Every flow breaks the rule "open"."""
    reported = reports_of(rule)
    keys = [key for key, bad, at in app.flows() if (bad or rule == "open") and at < before]
    say(app.name, rule, sum(key in reported for key in keys), "of", len(keys), "are reported")
    return sum(key in reported for key in keys) / len(keys)


own_namespaces(["--mount"])
with Rig() as rig, small_disks(2 * MEGABYTES + 1600, *map(rig.data, range(3))):
    rig.members = [0, 1, 2]
    rig.options = ["--log-size", "32m", "--archive-copies", "2"]
    rig.class_path = javac(rig.libraries, rig.work / "classes", FINDS / "operations/Hoard.java")
    spool, present = f",spool={rig.work / 'spool'}", (rig.program, rig.home)
    rig.use_release("0.8.0")
    rig.start()
    rig.require_ready()
    rig.apply(HOARD + RULES)
    early = rig.app("early", 1000)
    time.sleep(10)
    early.exit()
    keys = [key for key, _, _ in early.flows()[-36::4]]
    rig.run("off", "rule", "archived")
    rig.run("on", "rule", "archived")
    hoard = App("hoard", [*rig.java("hoard", ""), "Hoard"], rig.work / "hoard.out")
    rig.programs.append(hoard)
    hoard.wait_for("READY")
    feed(
        "spill",
        0.1,
        lambda: (rig.get(0, "retention") or {}).get("reportBytes", 0) >> 20 >= MEGABYTES,
    )
    feed("carry", 0.02, lambda: min(megabytes("archive/*")) >= 110)
    hoard.exit()
    time.sleep(5)
    rig.stop()  # A restart drops the Raft logs, which would otherwise take seven minutes to go.
    rig.start()
    rig.require_ready()
    for group in [it for it in rig.get(0, "groups") if it["rule"] == "paid"]:
        rig.run("groups", "mute", group["id"])
    known = [key for key in keys if has_story(key)]
    if len(known) < 8:
        give_up("the flows had no stories before the upgrade")
    shop, job = rig.app("shop", 10_000), rig.app("job", 20_000, spool)
    time.sleep(20)
    for folder in map(rig.data, rig.members):
        used = shutil.disk_usage(folder).used >> 20
        size = used + LEFT_BY_AN_ARCHIVE + max(0, used - 1600) // 8 + 60
        execute("mount", "-o", f"remount,size={size}m", folder)
    groups, gaps = counts_by_group(), {it["id"] for it in rig.listed("gaps")}
    rig.stop()
    say("databases:", megabytes("ledger/store-*/*.sst"), "MB; archives:", megabytes("archive/*"))
    time.sleep(3)
    job.exit()
    if not CONTROL:
        rig.program, rig.home = present
    rig.start()
    if not rig.await_ready(limit=200 + MEGABYTES / 5):
        give_up("the upgraded cluster does not serve")
    say("the cluster serves")
    later = rig.app("later", 30_000, spool)
    time.sleep(30)
    end = time.time()
    time.sleep(OPEN_SECONDS + 20)
    shares = [
        share_reported(it, rule, end) for it in (shop, job, later) for rule in ("paid", "open")
    ]
    now = counts_by_group()
    demands = {
        "reports are lost": all(now.get(group, 0) >= count for group, count in groups.items()),
        "gaps are lost": gaps <= {it["id"] for it in rig.listed("gaps")},
        "a mute has ended": all(
            it.get("triage") == "muted" for key, it in reports_of("paid").items() if key >= 10_000
        ),
        "stories are lost": all(map(has_story, known)),
        "violations lack their reports": min(shares) >= 0.99,
        "a report is false": all(key % 4 == 0 for key in reports_of("paid")),
    }
    say("archives:", megabytes("archive/*"))
    rig.show_gaps()
    rig.stop()
print("; ".join(fault for fault, met in demands.items() if not met) or "all has survived")
sys.exit(0 if all(demands.values()) else 1)
