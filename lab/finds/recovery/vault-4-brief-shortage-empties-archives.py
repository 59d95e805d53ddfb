#!/usr/bin/env python3
"""
Promise (docs/monitors.md): when the disk is nearly full, "in the first 30 s [the archive] gives up
a quarter at most".

Three monitors of 0.6.0 are upgraded. For the first 25 s of the new ones, another program leaves
only 50 MB of each disk free. Each archive must keep three quarters of its bytes.

CONTROL=1 leaves the disks alone. It needs root, and 2 GB of memory for the disks.
"""

import sys

sys.dont_write_bytecode = True
import contextlib
import time

from disks import filled, small_disks
from harness.java import javac
from harness.network import own_namespaces
from harness.script import CONTROL, FINDS, give_up, say, wait_for
from harness.setups.upkeep import PAID, App, Rig

RULES = """show a, b, c, d
rule archived { when Carrier sends Spill must not be preceded by Carrier sends Mop within 1h }
""" + "".join(
    f"rule spill-{it} {{ never Carrier sends Spill }}\n" for it in range(4)
)


def archived_megabytes() -> list[int]:
    totals = [0 for _ in rig.members]
    for monitor in rig.members:
        for file in rig.data(monitor).glob("archive/*"):
            with contextlib.suppress(FileNotFoundError):
                totals[monitor] += file.stat().st_size
    return [it >> 20 for it in totals]


def has_story(key: int) -> bool:
    job = ""
    while answer := rig.get(0, f"trace?key={key}&since=1h{job}"):
        if not answer.get("progress"):
            return "Release" in str(answer["events"])
        job = f"&job={answer['progress']['job']}"
    give_up("a story was refused")


def traced() -> int:
    return sum(map(has_story, keys))


def spill() -> bool:
    for _ in range(20):
        app.tell("spill")
        app.tell("carry")
        app.tell("carry")
        time.sleep(0.12)
    return (rig.get(0, "retention") or {}).get("reportBytes", 0) >= 80 << 20


own_namespaces(["--mount"])
with Rig() as rig, small_disks(1200, *map(rig.data, range(3))):
    rig.members = [0, 1, 2]
    rig.options = ["--log-size", "32m", "--archive-copies", "2"]
    rig.class_path = javac(rig.libraries, rig.work / "classes", FINDS / "operations/Hoard.java")
    latest = rig.program
    rig.use_release("0.6.0")
    rig.start()
    rig.require_ready()
    rig.apply(RULES + PAID.replace("3s", "1h"))
    shop = rig.app("shop", 1000)
    time.sleep(15)
    keys = [key for key, _, _ in shop.flows()[-40::4]]
    shop.exit()
    app = App("hoard", [*rig.java("hoard", ""), "Hoard"], rig.work / "hoard.out")
    rig.programs.append(app)
    app.wait_for("READY")
    if not wait_for(spill, 300):
        give_up("too few reports were stored")
    while min(archived_megabytes()) < 100:
        app.tell("carry")
        time.sleep(0.03)
    app.exit()
    time.sleep(10)
    rig.stop()  # A restart drops the Raft logs, which would otherwise make room.
    rig.start()
    rig.require_ready()
    time.sleep(5)
    known = traced()
    rig.stop()
    before = archived_megabytes()
    rig.program = latest
    with contextlib.ExitStack() as others:
        for monitor in [] if CONTROL else rig.members:
            others.enter_context(filled(rig.data(monitor), 50))
        rig.start()
        time.sleep(25)
        during = archived_megabytes()
    rig.require_ready()
    time.sleep(20)
    say("the archives' megabytes:", before, during, archived_megabytes())
    say(f"flows whose story is known: {known} before, and {traced()} after")
kept = min(now / then for now, then in zip(during, before))
print(f"An archive kept {kept:.0%} of its bytes")
sys.exit(1 if kept < 0.7 else 0)
