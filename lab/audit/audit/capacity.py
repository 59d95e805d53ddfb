"""Bursts that are a set multiple of what the monitors can check on this machine.

The five monitors share one core, since one machine's simulator could not outrun more. A cluster of
its own first finds their capacity, under a load that climbs until they check no more.
"""

import os
from contextlib import closing
from dataclasses import dataclass

from .cluster import Cluster
from .history import History
from .overload import triggers_a_second
from .trial import Trial

WARM_UP_SECONDS = 25
"""For so long the monitors have every core, as five cold compilers would fill the one."""
RAMP_SECONDS = 180
RAMP_TOP = 600_000
STRETCH_SECONDS = 10
PLATEAU_SECONDS = 30
BURST_START, BURST_END, LOAD_END = 50, 80, 120
PLANTED_BUGS = 200
"""So many in the run, not counting the burst's own."""
MESSAGES_PER_FLOW = 41
MESSAGES_PER_TRIGGER = 4.5


@dataclass(frozen=True)
class Capacity:
    messages: int
    triggers: int


def triple_burst(trial: Trial) -> None:
    """For 30 s the load is three times the monitors' capacity. All of it is checked in the end."""
    overload(trial, 3)
    trial.judge_after_late_checking()
    expect_load_was_held(trial)


def tenfold_burst(trial: Trial) -> None:
    """For 30 s the load is ten times their capacity, and they keep 80% of their best rate."""
    capacity = overload(trial, 10)
    trial.judge()
    expect_load_was_held(trial)
    start, end = trial.began + BURST_START, trial.began + BURST_END
    during = triggers_a_second(trial.history, start, end)
    trial.outcome.figures |= {"triggersInBurst": during, "triggersAtBest": capacity.triggers}
    enough = during >= 0.8 * capacity.triggers
    trial.expect("triggers-go-on", enough, f"{during} a second against {capacity.triggers}")


def overload(trial: Trial, multiple: int) -> Capacity:
    """Before and after the burst, the load is a third of the capacity."""
    capacity = measure(trial.cluster)
    trial.figures |= {"capacity": capacity.messages}
    rate, burst = capacity.messages // 3, BURST_END - BURST_START
    flows = rate * LOAD_END / MESSAGES_PER_FLOW
    start(
        trial,
        LOAD_END,
        *("--rate", str(rate), "--bug-rate", f"{PLANTED_BUGS / flows:.5f}"),
        *("--burst", str(3 * multiple), "--burst-start", str(BURST_START)),
        *("--burst-seconds", str(burst)),
    )
    trial.fault(BURST_START, BURST_END)
    return capacity


def expect_load_was_held(trial: Trial) -> None:
    held = trial.last_line("sim.log")["heldRate"]
    trial.expect("load-was-held", held, "the simulator fell behind, so the run shows nothing")
    trial.expect("overloaded", bool(trial.history.gaps), "the monitors kept up")


def start(trial: Trial, seconds: int, *options: str) -> None:
    """Starts the load, and after the warm-up gives the monitors one core and the rest the others."""
    first, *others = sorted(os.sched_getaffinity(0))
    trial.cluster.jvm_options = "-XX:ActiveProcessorCount=2"
    trial.load(seconds, "--threads", str(max(1, len(others) - 1)), *options)
    trial.at(WARM_UP_SECONDS)
    for process in trial.cluster.monitors.values():
        trial.cluster.pin(process, [first])
    trial.cluster.pin(trial.simulator, others)


def measure(model: Cluster) -> Capacity:
    """The most triggers that they judge in 10 s, and the messages that have so many triggers."""
    folder = model.folder / "capacity"
    folder.mkdir()
    with closing(Cluster(model.causeline, folder, model.port)) as cluster:
        trial = Trial(cluster)
        start(trial, 1, "--rate", str(RAMP_TOP), "--ramp", str(RAMP_SECONDS), "--actors", "200000")
        best, best_at, second = 0, WARM_UP_SECONDS, WARM_UP_SECONDS
        while second < best_at + PLATEAU_SECONDS:
            if (second := second + 5) > RAMP_SECONDS + PLATEAU_SECONDS:
                raise AssertionError(f"one core checks {RAMP_TOP} messages a second")
            trial.at(second + STRETCH_SECONDS)
            history, since = History.read(trial.record), trial.began + second
            if (rate := triggers_a_second(history, since, since + STRETCH_SECONDS)) > best:
                best, best_at = rate, second
        trial.recorder.stopping.set()
    capacity = Capacity(round(best * MESSAGES_PER_TRIGGER), best)
    # A collapse would pass for a small capacity, and make the burst too easy.
    if capacity.messages < RAMP_TOP * WARM_UP_SECONDS / RAMP_SECONDS:
        raise AssertionError(f"the monitors checked only {capacity.messages} messages a second")
    return capacity
