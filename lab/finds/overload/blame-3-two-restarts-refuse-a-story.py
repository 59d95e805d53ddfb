#!/usr/bin/env python3
"""blame-3: a harmless story is refused for an hour because two monitors were restarted during it.

Promises (docs/trace.md, docs/monitors.md): a story is whole with any two monitors down, and is
refused only if it has stopped two monitors.

A dock gets manifests, and its story is told. While it is told again, two monitors that work on it
get SIGTERM. Their files `runaways` tell the script when. Once all five run again, the story must be
told.

CONTROL=1 stops the two just after the story.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from blamed import MANIFESTS, Watched
from pressed import CONTROL, give_up, say


def is_told(run):
    done = run.cli("trace", "--actor", "Dock/dock", check=False, timeout=120)
    say(f"trace exited {done.returncode}:", done.text.splitlines()[-1][:200])
    return done.returncode == 0


def restart_two_during_a_story(run, unwarned=()):
    with ThreadPoolExecutor() as pool:
        story, busy = pool.submit(is_told, run), set(unwarned)
        time.sleep(2 if unwarned else 0)
        while len(busy) < 2:
            if story.done():
                return False
            time.sleep(0.01)
            busy = {monitor for monitor, kind, _ in run.warnings() if kind.endswith("ing")}
        if CONTROL:
            story.result()
        for monitor in sorted(busy)[:2]:
            run.signal(monitor, signal.SIGTERM)
    time.sleep(10)
    run.start_again()
    return True


with Watched(MANIFESTS, "256m") as run:
    run.warm_up()
    for count in 100, 150, 200:
        run.do(f"manifests {count} 1000 0")
        time.sleep(3)
    if not is_told(run):
        give_up("the story failed with no fault")
    if not any(restart_two_during_a_story(run) for _ in range(5)):
        say("no two monitors warned of the story, so the first two are stopped during the next")
        restart_two_during_a_story(run, unwarned=(0, 1))
    run.watch(15)
    told = is_told(run)
    if run.deaths():
        give_up("a monitor ran out of memory")

print("The story was told" if told else "The story was refused, though all five monitors run")
sys.exit(0 if told else 1)
