"""Rounds whose JVMs all live at once and take turns on the cores, so that many grow old together.

A copy's own luck does not average out with time, so precision comes from the number of copies.
Between its turns a round idles on the spare cores.
"""

import time
from contextlib import ExitStack
from dataclasses import replace

from . import rounds
from .results import Round

TURN_SECONDS = 5
WAKING_SECONDS = 0.3


def rest(copies: rounds.Copies) -> None:
    copies.move(lambda copy, node: copies.setup.spare_cores)


def run(setup: rounds.Setup, arms_by_round: list[list[str]]) -> list[Round]:
    """A phase's times count from the first round's start. Every round has the same history."""
    began = time.monotonic()
    with ExitStack() as stack:
        living = []
        for number, arms in enumerate(arms_by_round):
            own = replace(setup, first_port=setup.first_port + 3 * len(arms) * number)
            living.append(rounds.start_warm(own, arms, stack))
            # A dispatcher's threads would end after a minute with no work.
            for copies in reversed(living):
                copies.play(rounds.STEADY_RATE, WAKING_SECONDS)
                rest(copies)
        measured: list[Round] = [{} for _ in living]
        for phase in setup.phases:
            while time.monotonic() - began < phase.start:
                for copies in living:
                    copies.play(copies.application.warm_up_rate, 1)
                    copies.play(rounds.STEADY_RATE, 2)
                    rest(copies)
            tallies = []
            for copies in living:
                tallies.append(copies.begin_tally(phase.kind))
                rest(copies)
            while time.monotonic() - began < phase.end or not tallies[0].seconds:
                for copies, tally in zip(living, tallies):
                    tally.flows += copies.play(tally.rate, WAKING_SECONDS)[0]
                    copies.add_stretch(tally, TURN_SECONDS)
                    rest(copies)
            for copies, tally, found in zip(living, tallies, measured):
                found[f"{setup.case(phase)} by turns"] = copies.samples(tally)
    return measured
