#!/usr/bin/env python3
"""
What a restore, an operator's wrong word or a missing `spool` folder still loses.

The argument names a case below. Each says what CONTROL=1 leaves out. The script needs root.
With `no-spool` after it, the usual flag is one that is written by hand, and names no folder.
"""

import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.later import clock_ahead
from harness.network import blackhole, own_loopback, own_namespaces
from harness.processes import send_signal, sh
from harness.reports import covers_node, covers_time
from harness.script import CONTROL, wait_for
from harness.setups.upkeep import PAID, App
from steps import StepsRig

KEY = 10


def cut_agents_off(cut: bool) -> None:
    blackhole(cut, "ipproto", "tcp", "dport", rig.port(0))


def break_rule_and_die(app: App) -> float:
    broken_at = time.time()
    app.tell(f"release {KEY}")
    time.sleep(3)
    agent = app.agent_pid()
    app.signal(signal.SIGSTOP)
    send_signal(agent, signal.SIGKILL)
    app.signal(signal.SIGKILL)
    app.process.wait()
    return broken_at


def is_missed(broken_at: float) -> bool:
    cut_agents_off(False)
    rig.steps("successor") if CONTROL or case is wrongly_gone else with_the_usual_flag("successor")
    rig.require_checked(time.time() + 15)
    gaps = rig.listed("gaps")
    flagged = any(covers_time(it, broken_at, 1) and covers_node(it, "shop") for it in gaps)
    return not flagged and KEY not in rig.reported()


def with_the_usual_flag(name: str) -> App:
    """It names no spool folder itself."""
    flag = rig.administer("agent-flag", "--name", name).stdout.strip()
    words = rig.java(name, "")
    if sys.argv[2:] != ["no-spool"]:
        words = [flag if "-javaagent:" in str(it) else it for it in words]
    app = App(name, [*words, "Steps"], rig.work / f"{name}.out")
    rig.programs.append(app)
    app.wait_for("UP")
    return app


def never_joined() -> bool:
    """A JVM with the usual flag never reaches a monitor. The control names a spool folder."""
    cut_agents_off(True)
    app = rig.steps("shop") if CONTROL else with_the_usual_flag("shop")
    time.sleep(8)
    return is_missed(break_rule_and_die(app))


def killed_container() -> bool:
    """A container with the usual flag is cut off, and killed. The control names a folder."""
    app = rig.steps("shop") if CONTROL else with_the_usual_flag("shop")
    time.sleep(5)
    rig.require_report(app, 1)
    cut_agents_off(True)
    broken_at = break_rule_and_die(app)
    sh("mount -t tmpfs -o size=256m tmpfs /dev/shm")
    return is_missed(broken_at) or KEY not in rig.reported()


def wrongly_gone() -> bool:
    """`nodes gone` names a JVM that is only cut off, and later dies. The control leaves it silent."""
    app = rig.steps("shop")
    time.sleep(5)
    cut_agents_off(True)
    wait_for(lambda: ("shop", "silent") in rig.nodes(), 30, 1)
    if not CONTROL:
        rig.run("nodes", "gone", "shop")
    time.sleep(8)
    return is_missed(break_rule_and_die(app))


def report_one() -> None:
    app = rig.steps("shop")
    time.sleep(5)
    rig.require_report(app, KEY)
    app.exit()


def spooled_at_a_restore() -> bool:
    """What an agent has spooled is not checked after a restore. The control only restarts."""
    app = rig.steps("shop")
    time.sleep(5)
    rig.back_up(0)
    rig.require_checked(time.time() + 5)
    rig.stop() if CONTROL else rig.lose_all_disks()
    app.tell(f"release {KEY}")
    rig.start() if CONTROL else rig.restore(0)
    rig.require_ready()
    return not wait_for(lambda: KEY in rig.reported(), 30)


def rolled_back() -> bool:
    """Monitors whose whole folders are put back serve without a report. The control keeps them."""
    rig.stop()
    snapshot = shutil.copytree(rig.data(0), rig.work / "snapshot")
    rig.start()
    rig.require_ready()
    report_one()
    rig.stop()
    if not CONTROL:
        shutil.rmtree(rig.data(0))
        snapshot.rename(rig.data(0))
    return serves_without_the_report()


def started_empty() -> bool:
    """Monitors that start before their volumes are mounted do so too. The control has them."""
    report_one()
    rig.stop()
    rig.founds = False  # Nobody runs `monitors init` after a reboot.
    if not CONTROL:
        rig.data(0).rename(rig.work / "unmounted")
    return serves_without_the_report()


def serves_without_the_report() -> bool:
    rig.start()
    return bool(wait_for(lambda: rig.get(0, "reports"), 40)) and KEY not in rig.reported()


def bare_position() -> bool:
    """A reader with no lineage skips a new cluster's report. In the control, its clock is right."""
    report_one()
    place = rig.get(0, "changes")["next"]
    rig.lose_all_disks()
    # A new feed begins at its wall clock's time, and an outage moves it to the present.
    behind = {} if CONTROL else {**clock_ahead(0), "FAKETIME": "-3600"}
    os.environ.update(behind)
    rig.start()
    for name in behind:
        del os.environ[name]
    rig.require_ready()
    rig.apply(PAID)
    report_one()
    rig.stop()
    (rig.data(0) / "time").unlink(missing_ok=True)
    rig.start()
    rig.require_ready()
    rig.require_checked(time.time())
    return not any("report" in it for it in rig.get(0, f"changes?after={place}")["changes"])


case = globals()[sys.argv[1].replace("-", "_")]
own_namespaces()
own_loopback()
with StepsRig(1) as rig:
    sh("mount -t tmpfs -o size=256m tmpfs /var/tmp")
    rig.spool.mkdir(exist_ok=True)
    rig.begin(PAID)
    shown = case()
print("The loss is there" if shown else "Nothing was lost")
sys.exit(1 if shown else 0)
