#!/usr/bin/env python3
"""
Two shops run. One is killed and declared gone, and all is checked. A backup is then made, all disks
are lost, and the backup is restored while the other shop runs on. Only the time since the backup may
become a gap. CONTROL=1 ends the other shop too before the backup, so that no spool is handed in.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.script import BEGAN, CONTROL, give_up, instant, say, wait_for
from harness.setups.upkeep import PAID, Rig

with Rig() as rig:
    rig.start()
    rig.require_ready()
    rig.apply(PAID)
    stays, dies = rig.app("stays", 1000), rig.app("dies", 5000)
    began = time.time()
    time.sleep(25)
    healthy = began + 3, time.time() - 6
    dies.signal(signal.SIGKILL)
    if not wait_for(lambda: rig.run("nodes", "gone", "dies", quiet=True).returncode == 0, 40, 2):
        give_up("the node was not declared gone")
    if CONTROL:
        stays.exit()
    time.sleep(8)

    def doubts() -> list[str]:
        return [
            f"{gap['reason']}: {instant(gap['from']) - BEGAN:.1f} to {instant(gap['to']) - BEGAN:.1f}"
            for gap in rig.listed("gaps")
            if gap["to"] and instant(gap["from"]) < healthy[1] and instant(gap["to"]) > healthy[0]
        ]

    if doubts() or instant(rig.status()["checkedThrough"]) < healthy[1] + 10:
        give_up("that time was not healthy")
    say(f"{healthy[0] - BEGAN:.1f} to {healthy[1] - BEGAN:.1f} is checked, with no gap")
    rig.back_up()
    rig.lose_all_disks()
    rig.founds = False
    rig.restore()
    wait_for(doubts, 30, 3)
    time.sleep(5)
    found = doubts()
    rig.show_gaps()
print(len(found), "gaps over time that the backup has as checked", found[:2])
sys.exit(1 if found else 0)
