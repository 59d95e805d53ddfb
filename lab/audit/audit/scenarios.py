"""Faults of monitors. Seconds count from the start of the load."""

import shutil
import signal

from .trial import Trial


def healthy(trial: Trial) -> None:
    """No fault, and the rules installed again every few seconds with a new comment."""
    trial.recorder.apply_every = 3
    trial.load(60)
    trial.judge()
    trial.expect_no_gap()


def two_killed(trial: Trial) -> None:
    """The leader and another monitor die together, and their disks are gone for good."""
    trial.load(60)
    trial.at(30)
    victims = trial.cluster.by_rank()[:2]
    trial.cluster.kill(*victims)
    trial.cluster.wipe(*victims)
    trial.judge()
    trial.expect_no_gap()


def bad_disks(trial: Trial) -> None:
    """Monitors return with an empty, an old and a damaged disk. Then the other two die."""
    cluster = trial.cluster
    trial.load(120)
    trial.at(15)
    empty, old, damaged, *others = cluster.by_rank()
    backup = cluster.folder / "backup"
    cluster.signal(signal.SIGSTOP, old)
    shutil.copytree(cluster.data(old), backup)
    cluster.signal(signal.SIGCONT, old)
    trial.at(35)
    cluster.kill(empty, old)
    cluster.wipe(empty, old)
    backup.rename(cluster.data(old))
    cluster.start(empty, old)
    cluster.await_members()
    trial.at(70)
    cluster.kill(damaged)
    cluster.damage(damaged)
    cluster.start(damaged)
    cluster.await_members()
    trial.at(105)
    cluster.kill(*others)
    trial.judge()


def all_killed(trial: Trial) -> None:
    """All five die, and return 10 s later, two of them with empty disks."""
    cluster = trial.cluster
    trial.load(90)
    trial.at(30)
    everyone = cluster.by_rank()
    cluster.kill(*everyone)
    with trial.outage():
        cluster.wipe(*everyone[:2])
        trial.at(40)
    cluster.start(*everyone)
    trial.judge()


def no_majority(trial: Trial) -> None:
    """Three followers are paused for 20 s. Later three are killed for 20 s."""
    cluster = trial.cluster
    trial.load(130)
    trial.at(20)
    victims = cluster.by_rank()[2:]
    cluster.signal(signal.SIGSTOP, *victims)
    with trial.outage():
        trial.at(40)
    cluster.signal(signal.SIGCONT, *victims)
    trial.at(70)
    victims = cluster.by_rank()[:3]
    cluster.kill(*victims)
    with trial.outage():
        trial.at(90)
    cluster.start(*victims)
    trial.judge()


def membership(trial: Trial) -> None:
    """A monitor is added, the leader is removed, and a dead monitor is replaced."""
    cluster = trial.cluster
    trial.load(110)
    trial.at(15)
    cluster.start(5)
    cluster.run("monitors", "add", cluster.addresses[5])
    cluster.members.append(5)
    cluster.await_members()
    trial.at(45)
    leader = cluster.by_rank()[0]
    cluster.run("monitors", "remove", cluster.addresses[leader])
    cluster.members.remove(leader)
    cluster.await_members()
    cluster.kill(leader)
    trial.at(75)
    dead = cluster.members[0]
    cluster.kill(dead)
    cluster.start(6)
    cluster.run("monitors", "replace", cluster.addresses[dead], cluster.addresses[6])
    cluster.members[0] = 6
    cluster.await_members()
    trial.judge()
    trial.expect_no_gap()


def more_monitors(trial: Trial) -> None:
    """Two monitors are added. One of them dies with the leader, and the other is removed."""
    cluster = trial.cluster
    trial.load(90)
    trial.at(10)
    for monitor in (5, 6):
        cluster.start(monitor)
        cluster.run("monitors", "add", cluster.addresses[monitor])
        cluster.members.append(monitor)
    cluster.await_members()
    trial.at(45)
    cluster.kill(next(i for i in cluster.by_rank() if i < 5), 5)
    trial.at(70)
    cluster.run("monitors", "remove", cluster.addresses[6])
    cluster.members.remove(6)
    cluster.kill(6)
    trial.judge()
    trial.expect_no_gap()
