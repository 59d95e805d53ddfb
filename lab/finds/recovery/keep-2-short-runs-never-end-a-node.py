#!/usr/bin/env python3
"""
Promise (CHANGELOG.md): if containers restart with a new /dev/shm, as Docker's do, "a killed one's
node ends a minute later". docs/losses.md: it "stays silent for that minute".

One run of a job is killed. Its successors have the same `spool` folder, and run for 35 s each, one
after the other. After four of them the killed node must have ended, and its gap must be closed.

CONTROL=1 has one successor that runs as long as those four. RELEASE=0.6.0 runs that release. The
script needs root, for namespaces.
"""

import sys

sys.dont_write_bytecode = True
import os
import signal
import time

from harness.script import CONTROL
from harness.setups.upkeep import CONTAINER, PAID, App
from steps import StepsRig

SECONDS = [140] if CONTROL else [35] * 4


def in_container(rig: StepsRig, name: str) -> App:
    own_memory = f'mkdir /dev/shm/{name} && mount --bind /dev/shm/{name} /dev/shm && exec "$@"'
    return rig.steps(name, [*CONTAINER, "sh", "-c", own_memory, "sh"])


with StepsRig(1) as rig:
    if "RELEASE" in os.environ:
        rig.use_release(os.environ["RELEASE"])
    rig.begin(PAID)
    killed = in_container(rig, "killed")
    time.sleep(5)
    rig.require_report(killed, 1)
    killed.signal(signal.SIGKILL)
    killed_at = time.time()
    for number, seconds in enumerate(SECONDS):
        job = in_container(rig, f"job-{number}")
        time.sleep(seconds)
        job.exit()
    status = dict(rig.nodes())["killed"]
    rig.show_gaps()
    print(f"{time.time() - killed_at:.0f} s after the kill, its node is {status}")
sys.exit(0 if status == "gone" else 1)
