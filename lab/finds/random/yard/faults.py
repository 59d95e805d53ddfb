#!/usr/bin/env python3
"""Random faults of monitors and of real Pekko nodes, with every client's record checked.

Usage, as root from the project's root: faults.py SEED FOLDER [SECONDS]. FOLDER must be new.

MONITORS, NODES  list the kinds of fault. Outages come only if named: all, three and pause-three
WAYS             lists what flows may pass: stashes, calls and queries
RATE             is the keys a second

It demands the 10 seconds, so it needs 8 free cores.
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
from check import check
from clients import Clients, Record
from harness.processes import sh
from harness.script import BEGAN, say
from harness.setups import programs
from harness.setups.faults import FaultyCluster
from monitors import Monitors
from nodes import NODES, PLACES, Nodes

MONITOR_FAULTS = "kill kill wipe old old pause pause cut cut-in cut-out replace"
NODE_FAULTS = (
    "kill kill-both kill-both kill-agent term pause pause-both pause-agent cut-monitors cut-peers"
)


def play(seed: int, folder: Path, seconds: int) -> Record:
    libraries, record = programs.libraries(), Record()

    def crashed(failure: threading.ExceptHookArgs) -> None:
        record.broken["the script itself failed"].append(repr(failure.exc_value))
        traceback.print_exception(failure.exc_value)

    threading.excepthook = crashed
    with FaultyCluster(True, "512m -XX:TieredStopAtLevel=1", PLACES[-1] + 1) as cluster:
        sh("mount -t tmpfs tmpfs /dev/shm")  # So that killed agents' files go with the namespace.
        (folder / "journal").mkdir(parents=True)
        (folder / "origin").write_text(str(int(BEGAN * 1000)))
        os.environ["KEEP_LOGS"] = str(folder)
        cluster.start()
        clients = Clients(cluster, record, seed)
        monitors, nodes = Monitors(clients), Nodes(clients, libraries, folder, seed)
        cluster.await_ready()
        clients.start()
        nodes.start(*NODES)
        time.sleep(15)
        monitors.copy_disks()
        jobs = [(monitors.strike, os.environ.get("MONITORS", MONITOR_FAULTS))] * 2
        jobs.append((nodes.strike, os.environ.get("NODES", NODE_FAULTS)))
        end = time.time() + seconds
        threads = [
            threading.Thread(
                target=job, args=(kinds.split(), end, random.Random(seed * 10 + n)), daemon=True
            )
            for n, (job, kinds) in enumerate(jobs)
        ]
        for thread in threads:
            thread.start()
        time.sleep(seconds)
        for thread in threads:
            thread.join()
        say("the faults are over")
        (folder / "quiet").touch()
        clients.stop_changing()
        time.sleep(16)
        nodes.stop(*NODES)
        time.sleep(8)
        clients.finish()
        for monitor, process in cluster.monitors.items():
            if process.poll() is not None:
                clients.breach("a monitor ended by itself", monitor, process.returncode)
    return record


if __name__ == "__main__":
    gc.disable()  # Its pauses over a large record would make the clients late.
    out = Path(sys.argv[2]).resolve()
    played = play(int(sys.argv[1]), out, int((sys.argv[3:] or ["180"])[0]))
    (out / "record").write_bytes(pickle.dumps(played))
    sys.exit(check(played, out))
