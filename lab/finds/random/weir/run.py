#!/usr/bin/env python3
"""Strikes five monitors, a real Pekko cluster and simulated nodes, and checks the clients' record.

Usage, as root from the project's root: run.py SEED FOLDER [SECONDS]. FOLDER must be new.

MONITORS, NODES  list the kinds of fault. Outages come only if named: see OUTAGES in faults.py
CHANGES          lists what clients change: edit revert switch mute delete hooks node fleet retention
SIM              is the number of simulated nodes (0). With 32 the cluster is calm
SIM_OPTIONS      go to `sim`, as for its rate, a burst, pauses and kills
RATE             is each real JVM's flows a second
DISKS=0          does without loop devices, and so without the faults power, power-all and hang
"""

import gc
import os
import pickle
import random
import sys
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
import rules
from clients import Clients, new_record
from faults import SIM_PLACE, Machines, Monitors, Nodes
from harness.processes import sh
from harness.script import say, wait_for
from harness.setups import programs

MONITOR_FAULTS = """kill term wipe old power power pause stutter hang cut cut-in cut-out cut-peers
    cut-some cut-agents replace step slew freeze"""
NODE_FAULTS = """kill kill-both lose kill-agent term pause pause-both pause-agent pause-agent
    cut-monitors cut-monitors cut-some cut-peers cut-all lose term-both term-cut step slew freeze-both"""


def verify_simulator(cluster, clients):
    """`verify` knows only the simulator's log, so Weir's rules and reports go first."""
    ids = [
        it["id"] for it in clients.pages("reports") if it["rule"].removesuffix("-b") in rules.NAMES
    ]
    for name in (*rules.STABLE, "churn"):
        cluster.call(cluster.members[0], f"sets/{name}/clear", {})
    for at in range(0, len(ids), 4000):
        cluster.call(cluster.members[0], "reports/delete", {"ids": ids[at : at + 4000]}, 20)
    return cluster.verify()


def play(seed, folder, seconds):
    libraries, record = programs.libraries(), new_record()

    def crashed(failure):
        record["broken"]["the script itself failed"].append(repr(failure.exc_value))
        traceback.print_exception(failure.exc_value)

    threading.excepthook = crashed
    with Machines(os.environ.get("JVM", "512m -XX:TieredStopAtLevel=1")) as cluster:
        sh("mount -t tmpfs tmpfs /dev/shm")  # So that killed agents' files go with the namespace.
        folder.mkdir(parents=True)
        os.environ["KEEP_LOGS"] = str(folder)
        cluster.options = os.environ.get("MONITOR_OPTIONS", "").split()
        cluster.start()
        clients = Clients(cluster, record, seed)
        monitors, nodes = Monitors(clients), Nodes(clients, libraries, folder, seed)
        cluster.await_ready()
        clients.start()
        if simulated := int(os.environ.get("SIM", 0)):
            words = ["sim", "--truth", cluster.work / "truth", "--nodes", simulated, "--seed", seed]
            words += ["--seconds", seconds + 25]
            words += os.environ.get("SIM_OPTIONS", "--rate 1000 --bug-rate 0.05").split()
            command = [*cluster.router.enter(SIM_PLACE), cluster.program, *words]
            sim = cluster.spawn(
                "sim.log", command, "-Xmx500m -XX:MaxDirectMemorySize=3g -XX:TieredStopAtLevel=1"
            )
            wait_for(lambda: len(clients.nodes) >= simulated, 60)
        nodes.start()
        time.sleep(8)
        monitors.copy_disks()
        clients.start_changing()
        say("the faults begin")
        jobs = [(monitors.strike, os.environ.get("MONITORS", MONITOR_FAULTS))] * 2
        jobs += [(nodes.strike, os.environ.get("NODES", NODE_FAULTS))] * int(
            os.environ.get("NODE_THREADS", 1)
        )
        end, threads = time.time() + seconds, []
        for n, (job, kinds) in enumerate(jobs):
            clients.spawn(threads, job, kinds.split(), end, random.Random(seed * 10 + n))
        time.sleep(seconds)
        (folder / "quiet").touch()
        quiet = time.time()
        for thread in threads:
            thread.join()
        say("the faults are over")
        clients.stop_changing()
        time.sleep(max(8, quiet + 27 - time.time()))
        nodes.stop()
        if simulated:
            wait_for(lambda: sim.poll() is not None, 40)

        def caught_up():
            shown = cluster.status().get("monitors", ())
            return shown and not any(it["figures"].get("partitionsCheckedLate") for it in shown)

        time.sleep(5)
        if not wait_for(caught_up, 45, 1):
            clients.breach("P43 late checking does not end")
        time.sleep(3)
        clients.finish()
        for monitor, process in cluster.monitors.items():
            if process.poll() is not None:
                clients.breach("a monitor ended by itself", monitor, process.returncode)
        posts = list(record["posts"])
        if simulated and "retention" not in record:
            record["verify"] = verify_simulator(cluster, clients)
        record["posts"] = posts
    return record


if __name__ == "__main__":
    gc.disable()  # Its pauses over a large record would make the clients late.
    out = Path(sys.argv[2]).resolve()
    played = play(int(sys.argv[1]), out, int((sys.argv[3:] or ["150"])[0]))
    (out / "record").write_bytes(pickle.dumps(played))
    os.execv(sys.executable, [sys.executable, str(Path(__file__).with_name("check.py")), str(out)])
