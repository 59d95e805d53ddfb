#!/usr/bin/env python3
"""
Records and confirmed changes that a long silence, bad disks or a restore could lose.

The argument names a case below. Each says what CONTROL=1 leaves out. The script needs root.
"""

import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.processes import send_signal, sh
from harness.script import CONTROL, wait_for
from harness.setups.upkeep import PAID
from steps import StepsRig

KEY = 10


def long_silence() -> bool:
    """An agent is paused for longer than `--log-minutes`. The control's pause is short."""
    app = rig.steps("shop")
    time.sleep(5)
    send_signal(app.agent_pid(), signal.SIGSTOP)
    time.sleep(5)
    app.tell(f"release {KEY}")
    time.sleep(20 if CONTROL else 150)
    send_signal(app.agent_pid(), signal.SIGCONT)
    return not wait_for(lambda: KEY in rig.reported(), 60)


def newer_than_the_backup() -> bool:
    """The spool of a JVM that joined after the backup is not checked. The control's joined before."""
    if not CONTROL:
        rig.back_up(0)
    app = rig.steps("shop")
    time.sleep(5)
    if CONTROL:
        rig.back_up(0)
    rig.require_checked(time.time() + 5)
    rig.lose_all_disks()
    app.tell(f"release {KEY}")
    rig.restore(0)
    return not wait_for(lambda: KEY in rig.reported(), 30)


def ended_before_the_restore() -> bool:
    """Three JVMs end while all disks are lost. One is killed, and two are newer than the backup.

    The control only restarts the monitor.
    """
    apps = [rig.steps("old")]
    time.sleep(5)
    rig.back_up(0)
    apps += [rig.steps("newer"), rig.steps("killed")]
    rig.require_checked(time.time() + 8)
    rig.stop() if CONTROL else rig.lose_all_disks()
    time.sleep(8)
    for key, app in enumerate(apps, KEY):
        app.tell(f"release {key}")
    time.sleep(1)
    agents = [app.agent_pid() for app in apps]
    apps[0].exit()
    apps[1].exit()
    for pid in apps[2].process.pid, *agents:
        send_signal(pid, signal.SIGKILL)
    rig.start() if CONTROL else rig.restore(0)
    rig.require_ready()
    rig.steps("successor")
    wait_for(lambda: len(rig.reported()) == len(apps), 40)
    rig.nodes()
    return rig.reported() != set(range(KEY, KEY + len(apps)))


def newer_under_load() -> bool:
    """As the next, but one shop joins after the backup."""
    return restore_under_load(one_is_newer=True)


def restore_under_load(one_is_newer: bool = False) -> bool:
    """Two shops run through a restore of five monitors. The control only restarts those."""
    shops = [rig.app("shop", 1000)] + ([] if one_is_newer else [rig.app("other", 500_000)])
    time.sleep(5)
    rig.back_up()
    shops += [rig.app("other", 500_000)] if one_is_newer else []
    time.sleep(5)
    rig.stop() if CONTROL else rig.lose_all_disks()
    time.sleep(15)
    until = time.time()
    rig.start() if CONTROL else rig.restore()
    rig.require_ready()
    rig.require_checked(time.time() + 25)
    whole = [rig.check(shop) for shop in shops]
    spooled = [rig.check(shop, after=until - 15, before=until) for shop in shops]
    rig.show_gaps()
    return any(it["silent"] or it["false"] for it in whole) or any(
        it["reported"] < max(1, it["violations"]) for it in spooled
    )


def two_bad_disks() -> bool:
    """40 s after a stall of all monitors, one disk is wiped and one put back. The control keeps them."""
    shop = rig.app("shop", 1000)
    time.sleep(5)
    rig.stop([1])
    snapshot = shutil.copytree(rig.data(1), rig.work / "snapshot")
    rig.start([1])
    rig.await_ready(path="steady")
    for _ in range(30):
        for how, seconds in (signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.1):
            for monitor in rig.monitors.values():
                send_signal(monitor.pid, how)
            time.sleep(seconds)
    time.sleep(40)
    rig.stop([0, 1], how=signal.SIGKILL)
    if not CONTROL:
        for monitor in 0, 1:
            shutil.rmtree(rig.data(monitor))
        snapshot.rename(rig.data(1))
    struck_at = time.time()
    rig.start([0, 1])
    rig.require_ready()
    rig.require_checked(time.time() + 20)
    rig.show_gaps()
    flows = rig.check(shop, after=struck_at - 10)
    lost = any("no monitor had kept" in it["reason"] for it in rig.listed("gaps"))
    return lost or flows["reported"] < flows["violations"]


def volume_not_mounted() -> bool:
    """A monitor starts before the volume that /etc/fstab names. The control has it mounted."""
    app = rig.steps("shop")
    time.sleep(5)
    rig.require_report(app, KEY)
    app.exit()
    rig.stop()
    volume = rig.data(0).rename(rig.work / "volume")
    rig.data(0).mkdir()
    fstab = rig.file("fstab", f"{volume} {rig.data(0)} none bind,nofail 0 0\n")
    sh(f"mount --bind {fstab} /etc/fstab")  # The rig has a mount namespace of its own.
    if CONTROL:
        sh(f"mount {rig.data(0)}")
    rig.start()
    shown = bool(wait_for(lambda: rig.get(0, "reports"), 30)) and KEY not in rig.reported()
    if CONTROL:
        shown = KEY not in rig.reported()
        rig.stop()
        sh(f"umount {rig.data(0)}")
    return shown


case = globals()[sys.argv[1].replace("-", "_")]
with StepsRig(5 if case in (restore_under_load, newer_under_load, two_bad_disks) else 1) as rig:
    rig.options = ["--log-minutes", 2] if case is long_silence else []
    rig.begin(PAID)
    is_lost = case()
print("The loss is there" if is_lost else "Nothing was lost")
sys.exit(1 if is_lost else 0)
