#!/usr/bin/env python3
"""
For 15 s after a monitor has started, it takes every stored gap for a fresh one. Each page for a
reader who is behind then loads them all, which fills the heap, and gives notices of old gaps.

Nodes are switched off and on until 200 rules have some thousands of gaps. Once all is quiet, one
monitor is restarted, and four readers ask it for the feed's first page.
They come after 20 s, and at later restarts after 1 s, which CONTROL=1 leaves out.
"""

import os
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, instant, say, wait_for
from harness.setups.overload import CORES, LoadedCluster

NODES, GAPS = 60, int(os.environ.get("GAPS", "1100"))
NAME = "dock-releases-follow-their-payment-" * int(os.environ.get("WORDS", "6"))
RULES = "".join(
    f"rule {NAME}{n} {{\n  when Dock sends DockRelease(shipment: s) where s == {-1 - n}\n"
    "  must be preceded by Payment(s) sends CaptureAck(shipment: s) within 1s\n}\n"
    for n in range(200)
)

with LoadedCluster(2, size=3, heap="256m") as c:
    c.own = CORES
    c.up()
    sim = c.sim(f"--nodes {NODES} --rate 200 --seconds 400 --bug-rate 0", RULES, heap="3g")
    wait_for(lambda: c.connected() >= NODES, 60) or give_up(f"no nodes: {c.achieved()}")
    end = time.time() + 200

    def switch(node: int) -> None:
        while len(c.gaps) < GAPS and time.time() < end:
            for on in (False, True):
                wish = {"scope": "node", "name": f"sim-{node}", "on": on}
                wait_for(lambda: c.call(node % 3, "switches", wish, 15)[0] == 200, 30)
                time.sleep(1.2)

    threads = [threading.Thread(target=switch, args=(it,), daemon=True) for it in range(NODES)]
    for thread in threads:
        thread.start()
    c.follow(lambda: not any(it.is_alive() for it in threads))
    position = [0, time.time()]

    def is_quiet() -> bool:
        if c.status["position"] != position[0]:
            position[:] = c.status["position"], time.time()
        return time.time() - position[1] > 17

    c.follow(is_quiet, limit=90)
    c.reasons()
    if not is_quiet() or c.exited() or len(c.gaps) < GAPS / 2:
        give_up("there are too few gaps, or they do not come to rest")

    def first_pages(monitor: int, count: int = 4) -> list[dict]:
        pages: list = []
        readers = [
            threading.Thread(
                target=lambda: pages.append(c.call(monitor, "changes?after=0", None, 20))
            )
            for _ in range(count)
        ]
        for reader in readers:
            reader.start()
        for reader in readers:
            reader.join()
        gaps = [it.get("gap", {}) for _, page in pages for it in page.get("changes", ())]
        notices = [it for it in gaps if it.get("notice")]
        say("answers", [code for code, _ in pages], "with", len(notices), "notices")
        for gap in [it for it in notices if it["reason"].startswith("several")][:1]:
            say(f"one says '{gap['reason']}', from {time.time() - instant(gap['from']):.0f} s ago")
        return notices

    first_pages(2)
    deaths = stale = 0
    # The first two restarts are the control.
    for pause, count in [(20, 4), (20, 4), *([] if CONTROL else [(1, 1), (1, 4)])]:
        say(f"restarting monitor 2; {count} readers come {pause} s after it is ready")
        c.stop([2])
        c.start([2])
        wait_for(lambda: c.call(2, "ready")[0] == 200, 90, 0.1) or give_up("it did not start")
        time.sleep(pause)
        stale += len(first_pages(2, count))
        time.sleep(2)
        if c.exited():
            deaths += 1
            say("it has exited:", c.log_of(2).splitlines()[-1][:160])
print(f"The monitor died {deaths} times, and gave {stale} notices of old gaps")
sys.exit(1 if deaths or stale else 0)
