"""Bursts that are a set multiple of what the monitors can check on this machine.

The five monitors share one core, since one machine's simulator could not outrun more. A cluster of
its own first finds their capacity, under a load that climbs until they check no more. CAPACITY, in
messages a second, gives what an earlier run on the same machine has found.
"""

import math
import os
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass

from .cluster import Cluster
from .history import History
from .new_keys import gaps_of_new_keys
from .overload import lag_after, messages_a_second, triggers_a_second
from .timing import CLOSE_CALL, PROMISED_SECONDS
from .trial import NODES, Trial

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
SHARE_IN_BURST = 0.8
"""Of their capacity, the monitors must use so much during a burst."""
SHARE_OF_SPARE = 0.9
"""Afterwards the backlog must shrink by so much of what the load leaves them."""
CAUGHT_UP_SECONDS = 3


@dataclass(frozen=True)
class Capacity:
    messages: int

    @property
    def triggers(self) -> int:
        return round(self.messages / MESSAGES_PER_TRIGGER)


def burst(trial: Trial) -> None:
    """Ten times the load for 30 s, which is twice the monitors' capacity."""
    overload(trial, 2, times_the_load=10)
    expect_load_was_held(trial)
    history, began = trial.history, trial.began
    calm = trial.faults[-1][1] + PROMISED_SECONDS
    late = {gap["cause"] for gap in gaps_of_new_keys(history, calm, math.inf)}
    trial.expect("no-close-call-after", CLOSE_CALL not in late, CLOSE_CALL)
    for unit, rate in (("messages", messages_a_second), ("triggers", triggers_a_second)):
        starts = range(WARM_UP_SECONDS, LOAD_END - STRETCH_SECONDS, 2)
        best = max(rate(history, began + at, began + at + STRETCH_SECONDS) for at in starts)
        expect_work_goes_on(trial, unit, rate, best)


def triple_burst(trial: Trial) -> None:
    """For 30 s the load is three times the monitors' capacity. All of it is checked in the end."""
    capacity = overload(trial, 3, times_the_load=9)
    expect_load_was_held(trial)
    expect_work_goes_on(trial, "triggers", triggers_a_second, capacity.triggers)


def tenfold_burst(trial: Trial) -> None:
    """For 30 s the load is ten times their capacity, and they keep 80% of their best rate."""
    capacity = overload(trial, 10, times_the_load=30)
    expect_load_was_held(trial)
    expect_work_goes_on(trial, "triggers", triggers_a_second, capacity.triggers)


def overload(trial: Trial, multiple: int, times_the_load: int) -> Capacity:
    """A tape holds the load, since the simulator could not make the burst in real time."""
    given = os.environ.get("CAPACITY")
    capacity = Capacity(int(given)) if given else measure(trial.cluster)
    trial.figures |= {"capacity": capacity.messages}
    rate = capacity.messages * multiple // times_the_load
    flows = rate * LOAD_END / MESSAGES_PER_FLOW
    tape = str(trial.cluster.folder / "tape")
    trial.cluster.run(
        *("tape", "record", tape, "--seconds", str(LOAD_END), "--nodes", str(NODES)),
        *("--rate", str(rate), "--bug-rate", f"{PLANTED_BUGS / flows:.5f}"),
        *("--burst", str(times_the_load), "--burst-start", str(BURST_START)),
        *("--burst-seconds", str(BURST_END - BURST_START)),
    )
    start(trial, "tape", "play", tape)
    drained = drained_by(capacity.messages, rate, multiple * capacity.messages)
    trial.fault(BURST_START, max(BURST_END, drained - PROMISED_SECONDS))
    trial.await_simulator()
    trial.at(drained + PROMISED_SECONDS)
    trial.judge_after_late_checking()
    expect_backlog_drains(trial, drained)
    return capacity


def drained_by(capacity: int, rate: int, burst_rate: int) -> float:
    """The second by which a burst's backlog must be gone. After the load, all capacity is spare."""
    backlog = (burst_rate - SHARE_IN_BURST * capacity) * (BURST_END - BURST_START)
    under_load = SHARE_OF_SPARE * (capacity - rate)
    left = backlog - under_load * (LOAD_END - BURST_END)
    if left <= 0:
        return BURST_END + backlog / under_load
    return LOAD_END + left / (SHARE_OF_SPARE * capacity)


def expect_backlog_drains(trial: Trial, second: float) -> None:
    """Nothing is skipped, so every violation gets its report, and no gap of lost time remains."""
    history, verdict = trial.history, trial.last_line("verify.log")
    lags = [lag_after(history, monitor, trial.began + second) for monitor in history.monitors]
    trial.expect(
        "backlog-drains",
        max(lags) <= CAUGHT_UP_SECONDS,
        f"at second {second:.0f} checking is still {max(lags):.1f} s behind",
    )
    trial.expect(
        "every-violation-is-reported",
        verdict["reported"] == verdict["violations"],
        f"{verdict['reported']} of {verdict['violations']} are reports",
    )


def expect_load_was_held(trial: Trial) -> None:
    held = trial.last_line("sim.log")["heldRate"]
    trial.expect("load-was-held", held, "the player fell behind, so the run shows nothing")
    trial.expect("overloaded", bool(trial.history.gaps), "the monitors kept up")


def expect_work_goes_on(
    trial: Trial, unit: str, rate: Callable[[History, float, float], int], best: int
) -> None:
    during = rate(trial.history, trial.began + BURST_START, trial.began + BURST_END)
    trial.outcome.figures |= {f"{unit}InBurst": during, f"{unit}AtBest": best}
    trial.expect(
        f"{unit}-go-on", during >= SHARE_IN_BURST * best, f"{during} a second against {best}"
    )


def start(trial: Trial, *command: str) -> None:
    """Starts the load, and after the warm-up gives the monitors one core and the rest the others."""
    first, *others = sorted(os.sched_getaffinity(0))
    trial.cluster.jvm_options = "-XX:ActiveProcessorCount=2"
    trial.load_with(*command, "--threads", str(max(1, len(others) - 1)))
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
        ramp = ("--rate", str(RAMP_TOP), "--ramp", str(RAMP_SECONDS), "--seconds", "1")
        start(trial, "sim", *ramp, "--actors", "200000")
        best, best_at, second = 0, WARM_UP_SECONDS, WARM_UP_SECONDS
        while second < best_at + PLATEAU_SECONDS:
            if (second := second + 5) > RAMP_SECONDS + PLATEAU_SECONDS:
                raise AssertionError(f"one core checks {RAMP_TOP} messages a second")
            trial.at(second + STRETCH_SECONDS)
            history, since = History.read(trial.record), trial.began + second
            if (rate := triggers_a_second(history, since, since + STRETCH_SECONDS)) > best:
                best, best_at = rate, second
        trial.recorder.stopping.set()
    capacity = Capacity(round(best * MESSAGES_PER_TRIGGER))
    # A collapse would pass for a small capacity, and make the burst too easy.
    if capacity.messages < RAMP_TOP * WARM_UP_SECONDS / RAMP_SECONDS:
        raise AssertionError(f"the monitors checked only {capacity.messages} messages a second")
    return capacity
