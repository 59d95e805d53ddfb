"""Many faults in turn, while a team uses every command and interface. Each takes about five minutes.

A fault comes in the middle of one of the verifier's periods of 10 s, and its row runs from that
period until the next fault's.
"""

import math
import signal
import threading
import time
from collections.abc import Callable
from itertools import pairwise

from . import bystander
from .application import kill_with_children, start_bystander
from .cable import Cable
from .client import Json
from .machines import Devices
from .team import SET, Team
from .team_checks import check_team
from .timing import RECOVERY_SECONDS, WINDOW_SECONDS, Timing
from .trial import Trial

RATE = 20_000
LOAD = ("--rate", str(RATE), "--actors", "30000", "--bug-rate", "0.02", "--threads", "2")


class Faults:
    """Waits for each fault's second, and notes in which period it came."""

    def __init__(self, trial: Trial) -> None:
        self.trial = trial
        self.rows = {0: "calm"}

    def __call__(self, second: int, name: str) -> None:
        self.trial.at(second)
        self.rows[int(self.trial.recorder.now() - self.trial.began) // 10 * 10] = name


def beside(job: Callable[[], None]) -> None:
    threading.Thread(target=job, daemon=True).start()


def monitors_day(trial: Trial) -> None:
    """Two monitors die with their disks, the leader is paused, all disks hang, and all five die."""
    cluster = trial.cluster
    disks = Devices(cluster.folder, ["all"])
    cluster.launcher = disks.launchers["all"]
    team = Team(trial)
    trial.load(200, *LOAD)
    team.start()
    strike = Faults(trial)
    trial.at(15)
    beside(team.size)
    trial.at(38)
    beside(team.size)
    team.revoke()
    victims = cluster.by_rank()[:2]
    strike(45, "two killed")
    cluster.kill(*victims)
    cluster.wipe(*victims)
    trial.at(52)
    cluster.start(*victims)
    cluster.await_members()

    strike(95, "leader paused")
    leader = cluster.by_rank()[0]
    cluster.signal(signal.SIGSTOP, leader)
    time.sleep(12)
    cluster.signal(signal.SIGCONT, leader)

    strike(125, "disks hang")
    disks.limit_disk("all", 1, 0.000_001)
    trial.at(134)
    beside(team.gaps)
    trial.at(139)
    disks.limit_disk("all", 0, 0)
    trial.fault(125, 139)

    strike(165, "all killed")
    everyone = cluster.by_rank()
    cluster.kill(*everyone)
    with trial.outage():
        cluster.wipe(*everyone[:2])
    cluster.start(*everyone)

    judge(trial, strike.rows)
    trial.expect_share_reported()
    causes = {gap["cause"] for gap in trial.history.last_gaps()}
    trial.expect("was-overdue", "behind" in causes, "no overdue gap was seen")
    trial.expect("was-sized", bool(trial.history.answered("size")), "size never answered")


def nodes_day(trial: Trial) -> None:
    """Another service's JVM dies, a node freezes, all are cut off, and a machine is lost.

    The leader dies during the second and the last of those.
    """
    cluster = trial.cluster
    team = Team(trial)
    cable = Cable(cluster)
    trial.simulator_options = cable.jvm_option
    freeze = ("--pause", "7=65", "--pause-seconds", "15")
    trial.load(200, *LOAD, *freeze, "--kill", "11=165", "--witness-seconds", "10")
    team.start()
    strike = Faults(trial)
    outsider = start_bystander(trial, ",service=outside")
    strike(25, "outsider killed")
    kill_with_children(outsider)
    trial.at(40)
    cluster.run("nodes", "gone", bystander.NAME)
    trial.fault(25, trial.recorder.now() - trial.began)

    strike(62, "node frozen")
    team.revoke()
    trial.at(68)
    leader = cluster.by_rank()[0]
    cluster.kill(leader)
    cluster.start(leader)
    trial.fault(63, 80)

    strike(115, "cut off")
    cable.cut()
    trial.at(130)
    cable.mend()
    trial.fault(115, 130)

    strike(165, "node lost")
    trial.at(168)
    cluster.kill(cluster.by_rank()[0])
    trial.fault(163, 175)

    judge(trial, strike.rows)
    expect_loss_stays_outside(trial, until=60)


def judge(trial: Trial, faults: dict[int, str]) -> None:
    trial.await_late_checking()
    trial.judge()
    verdict = trial.last_line("verify.log")
    timing = Timing(trial.history, trial.outages, trial.faults, RECOVERY_SECONDS, WINDOW_SECONDS)
    trial.outcome.breaches |= check_team(timing, verdict, RATE)
    trial.expect("load-was-held", trial.last_line("sim.log")["heldRate"], "the load fell behind")
    in_time = round(verdict["reportedInTimeShare"] * verdict["violations"])
    totals = [in_time, verdict["reported"], verdict["suspected"], verdict["violations"]]
    whole = counts(verdict["periods"], 0, math.inf)
    trial.expect("periods-add-up", whole == totals, f"they give {whole}, and not {totals}")
    for start, end in pairwise([*faults, math.inf]):
        row = "{} in time, {} reported and {} suspected of {}"
        own = counts(verdict["periods"], start, end)
        trial.outcome.figures[f"\n{faults[int(start)]}:"] = row.format(*own)


def counts(periods: list[Json], start: float, end: float) -> list[int]:
    own = [period for period in periods if start <= period["second"] < end]
    names = ("reportedInTime", "reported", "suspected", "violations")
    return [sum(period[name] for period in own) for name in names]


def expect_loss_stays_outside(trial: Trial, until: float) -> None:
    """The set applies to another service, so the loss may only delay it."""
    history = trial.history
    gaps = [first.item for first, *_ in history.gaps.values() if first.got < trial.began + until]
    gaps = [gap for gap in gaps if gap["cause"] != "behind" and bystander.NAME in gap["reason"]]
    trial.expect("death-is-told", bool(gaps), "no gap names the dead JVM")
    trial.outcome.breaches["losses-stay-in-their-service"] = [
        f"gap {gap['id']}: {gap['reason']}"
        for gap in gaps
        if any(rule.startswith(SET) for rule in gap["rules"])
    ]
