#!/usr/bin/env python3
"""
Promise (the brief): every violation is reported, or lies under a gap. docs/losses.md excepts only a
JVM with no `spool` folder.

The spool folder's disk has no free inode. A JVM starts there while it cannot reach the monitors,
breaks the rule, and is killed. The disk then has room again, and `causeline spool` serves the folder,
as the same user and with the same /dev/shm. It passes over the note that the JVM has left there.

CONTROL=1 takes all of the disk's bytes instead.
"""

import contextlib
import itertools
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.network import blackhole, own_loopback, own_namespaces
from harness.processes import launch, sh
from harness.reports import covers_node, covers_time
from harness.script import CONTROL, say
from harness.setups.upkeep import PAID
from steps import StepsRig

own_namespaces()
own_loopback()
with StepsRig(1) as rig, contextlib.ExitStack() as mounts:
    rig.begin(PAID)
    rig.spool.mkdir()
    sh(f"mount -t tmpfs -o size=1m,nr_inodes=50 tmpfs {rig.spool}")
    mounts.callback(sh, f"umount --lazy {rig.spool}")
    with contextlib.suppress(OSError):
        for number in itertools.count():
            (rig.spool / f"other-{number}").write_bytes(bytes(1 << 19 if CONTROL else 0))
    blackhole(True, "ipproto", "tcp", "dport", rig.port(0))
    app = rig.steps("shop")
    time.sleep(7)
    broken_at = time.time()
    app.tell("release 1")
    time.sleep(3)
    app.signal(signal.SIGSTOP)
    app.signal(signal.SIGKILL)
    app.process.wait()
    say("it left", *Path("/dev/shm").iterdir())
    for file in rig.spool.glob("other-*"):
        file.unlink()
    blackhole(False, "ipproto", "tcp", "dport", rig.port(0))
    log = rig.work / "finder.log"
    rig.processes.append(launch(rig.admin_command("spool", rig.spool), log))
    rig.require_checked(time.time() + 30)
    rig.nodes()
    say("the finder said:", log.read_text())
    gaps = rig.listed("gaps")
    flagged = any(covers_time(it, broken_at, 1) and covers_node(it, "shop") for it in gaps)
    missed = not flagged and 1 not in rig.reported()
print("The violation has no report and no gap" if missed else "The violation is not missed")
sys.exit(1 if missed else 0)
