#!/usr/bin/env python3
"""
Promise (the brief): every violation is reported or lies under a gap. docs/losses.md: after a
restore, a finder declares the time lost "for each spool from before it".

Each of four hosts has one spool folder and two JVMs, which start after the backup and are cut off. The
cluster is restored. On each host one JVM breaks a rule and is killed. The network heals, and 20 s later
it is restarted. Each violation needs a report or a gap. It is a race on each host.

CONTROL=1 runs no neighbours. The script needs root.
"""

import sys

sys.dont_write_bytecode = True
sys.path += ["lab/finds/recovery"]
import signal
import time

from chores import CutRig
from harness.reports import covers_node, covers_time
from harness.script import CONTROL, say
from harness.setups.upkeep import PAID

HOSTS = range(4)
OWN_SHM = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]


def start(name, host):
    rig.spool = rig.work / f"spool-{host}"
    return rig.steps(f"{name}-{host}", OWN_SHM)


with CutRig() as rig:
    rig.begin(PAID)
    rig.back_up(0)
    neighbours = [start("till", host) for host in HOSTS if not CONTROL]
    shops = [start("shop", host) for host in HOSTS]
    time.sleep(5)
    rig.require_report(shops[-1], 100)
    rig.cut_agents_off(True)
    rig.lose_all_disks()
    rig.restore(0)
    time.sleep(20)
    broken_at = time.time()
    for host in HOSTS:
        shops[host].tell(f"release {host}")
    for shop in shops:
        time.sleep(1.3)
        shop.signal(signal.SIGKILL)
    time.sleep(20)
    rig.cut_agents_off(False)
    time.sleep(20)
    for host in HOSTS:
        start("shop", host)
    rig.require_checked(time.time() + 15)
    rig.show_gaps()
    for app in neighbours:
        say(app.name, app.warnings())
    gaps = [it for it in rig.listed("gaps") if covers_time(it, broken_at, 1)]
    flagged = {host for host in HOSTS if any(covers_node(it, f"shop-{host}") for it in gaps)}
    missed = set(HOSTS) - flagged - rig.reported()

print(f"{len(missed)} of {len(HOSTS)} violations have neither a report nor a gap")
sys.exit(1 if missed else 0)
