"""A seeded list of faults for five monitors, m0 to m4, and two halves of an application, a0 and a1.

It causes none of them. lab/audit/README.md says what each step means.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

MONITORS = [f"m{i}" for i in range(5)]
APPLICATION = ["a0", "a1"]
SPARE = "m5"
STEPPED_SHARE = 0.3
COMMAND_SECONDS = 12


@dataclass
class Fault:
    begin: list[str]
    end: list[str]
    seconds: int
    calm: int
    """The seconds until the next fault, unless the two are meant to overlap."""
    after: list[str] = field(default_factory=list)
    """Steps that must wait for a command of `end`, and so come a little later."""

    def as_outage(self) -> "Fault":
        """The notes lie inside the outage, so that they excuse no more than it."""
        begin, end = [*self.begin, "note outage-begins"], ["note outage-ends", *self.end]
        return Fault(begin, end, self.seconds, 50)

    def as_loss(self) -> "Fault":
        begin, end = ["note fault-begins", *self.begin], ["note fault-ends", *self.end]
        return Fault(begin, end, self.seconds, 35)


Card = Callable[[], Fault]


def cards(kind: Callable[..., Fault]) -> Callable[..., Card]:
    """Victims are drawn when a card is played, not when the deck is laid out."""
    return lambda *arguments: partial(kind, *arguments)


@dataclass
class Dealer:
    """Draws faults. Those of one episode strike different monitors."""

    dice: random.Random
    unharmed: list[str] = field(default_factory=list)
    copied: list[str] = field(default_factory=list)

    def victims(self, count: int) -> list[str]:
        chosen = sorted(self.dice.sample(self.unharmed, count))
        self.unharmed = without(self.unharmed, chosen)
        return chosen

    def power(self, count: int, *disks: str) -> Fault:
        """Each of `disks` happens to one victim's disk: `copy`, `wipe` or `restore`."""
        restored = [self.dice.choice(self.copied)] if "restore" in disks else []
        self.unharmed = without(self.unharmed, restored)
        others = self.victims(count - len(restored))
        down = sorted(restored + others)
        changes = [step("restore-disk", restored)] if restored else []
        self.dice.shuffle(others)
        for disk, victim in zip(without(list(disks), ["restore"]), others):
            changes.append(f"{disk}-disk {victim}")
            self.copied += [victim] if disk == "copy" else []
        fault = Fault(
            [step("power-off", down)], [step("start", down)], self.dice.randint(6, 20), 30
        )
        fault = fault.as_outage() if count > 2 else fault
        fault.begin += changes
        return fault

    def pause(self, count: int) -> Fault:
        paused = self.victims(count)
        seconds = self.dice.randint(12 if count > 2 else 4, 20)
        fault = Fault([step("pause", paused)], [step("resume", paused)], seconds, 20)
        return fault.as_outage() if count > 2 else fault

    def cut(self, count: int, way: str = "both") -> Fault:
        lone = self.victims(count)
        rest = without(MONITORS, lone) + self.dice.choice([[], APPLICATION])
        return Fault([partition(lone, rest, way)], ["heal"], self.dice.randint(8, 25), 20)

    def split(self) -> Fault:
        sides = " / ".join(" ".join(self.victims(count)) for count in (2, 2, 1))
        return Fault([f"cut {sides}"], ["heal"], self.dice.randint(12, 20), 0).as_outage()

    def slow(self, count: int) -> Fault:
        slowed = self.victims(count)
        limit = "slow-disk 100 10" if count > 2 else "slow-disk 20 2"
        return Fault([step(limit, slowed)], [step("mend", slowed)], self.dice.randint(20, 30), 15)

    def lossy(self) -> Fault:
        """The documentation says nothing of a link that half works, so it may cost a gap."""
        struck = self.victims(1)
        return Fault([step("lose-packets 20", struck)], [step("mend", struck)], 20, 0).as_loss()

    def cut_application(self, way: str = "both") -> Fault:
        begin = partition([self.dice.choice(APPLICATION)], MONITORS, way)
        return Fault([begin], ["heal"], self.dice.randint(7, 12), 0).as_loss()

    def pause_application(self) -> Fault:
        half = self.dice.choice(APPLICATION)
        return Fault([f"pause {half}"], [f"resume {half}"], self.dice.randint(6, 8), 0).as_loss()

    def recover(self) -> Fault:
        """Three of five return, and are told to go on. The other two come back with empty disks."""
        lost = self.victims(2)
        begin = [step("power-off", MONITORS), "note outage-begins", step("wipe-disk", lost)]
        begin.append(step("start", without(MONITORS, lost)))
        end = ["note outage-ends", step("recover-without", lost)]
        return Fault(begin, end, self.dice.randint(20, 25), 50, after=[step("start", lost)])

    def extra_monitor(self) -> Fault:
        begin, end = [f"start {SPARE}", f"add {SPARE}"], [f"remove {SPARE}"]
        return Fault(begin, end, self.dice.randint(25, 35), 20, after=retire(SPARE))

    def replace_voter(self) -> Fault:
        """A dead voter gives its place to the spare, and takes it back with an empty disk."""
        (dead,) = self.victims(1)
        begin = [*retire(dead), f"start {SPARE}", f"replace {dead} {SPARE}"]
        end = [f"start {dead}", f"replace {SPARE} {dead}"]
        return Fault(begin, end, self.dice.randint(35, 45), 30, after=retire(SPARE))

    def starve(self) -> Fault:
        begin, end = [step("starve 10", MONITORS)], [step("feed", MONITORS)]
        return Fault(begin, end, self.dice.randint(20, 30), 0).as_loss()

    def deck(self) -> list[list[Card]]:
        """The episodes of about half an hour. The faults of one overlap."""
        power, pause = cards(self.power), cards(self.pause)
        cut, slow = cards(self.cut), cards(self.slow)
        return [
            [power(2, "wipe", "wipe")],
            [power(2, "restore", "wipe")],
            [cut(2)],
            [cut(1, "out")],
            [cut(2, "in")],
            [pause(2)],
            [slow(2)],
            [slow(5)],
            [self.lossy],
            [self.cut_application],
            [self.pause_application],
            [power(5)],
            [power(5, "wipe", "wipe")],
            [power(5, "restore", "wipe")],
            [power(3)],
            [pause(3)],
            [self.split],
            [self.recover],
            [self.replace_voter],
            [self.starve],
            [self.starve, power(1, "wipe")],
            [self.extra_monitor, power(1, "wipe")],
            [cut(1), power(1, "wipe")],
            [power(1, "restore"), cut(1, "out")],
            [power(1, "wipe"), power(1, "wipe")],
            [power(1, "copy"), pause(1)],
            [slow(1), power(1, "wipe")],
            [pause(1), cut(1, "in")],
            [slow(1), cut(1)],
            [power(2, "wipe"), self.cut_application],
            [cut(2), self.pause_application],
            [partial(self.cut_application, "out"), pause(2)],
            [self.pause_application, power(1, "wipe")],
            [power(5), self.cut_application],
        ]

    def episode(self, hand: list[Card]) -> tuple[list[tuple[int, str]], int]:
        """Its steps, and its length with the calm after it."""
        self.unharmed = MONITORS
        steps: list[tuple[int, str]] = []
        start = length = 0
        for fault in (card() for card in hand):
            end = start + fault.seconds
            steps += [(start, each) for each in fault.begin] + [(end, each) for each in fault.end]
            steps += [(end + COMMAND_SECONDS, each) for each in fault.after]
            length = max(length, end + fault.calm + self.dice.randint(0, 10))
            start = self.dice.randint(start + 2, end - 1)
        if self.dice.random() < STEPPED_SHARE:
            machine, hour = self.dice.choice(MONITORS + APPLICATION), self.dice.choice(
                (3600, -3600)
            )
            steps.insert(0, (0, f"step-clock {hour:+} {machine}"))
            steps.append((length - 8, f"step-clock {-hour:+} {machine}"))
        return sorted(steps, key=lambda each: each[0]), length


def draw(seed: int, seconds: int) -> list[tuple[int, str]]:
    """Each step with its second. The first episode copies the disks that later ones restore."""
    dealer = Dealer(random.Random(seed))
    deck: list[list[Card]] = [[partial(dealer.power, 2, "copy", "copy")]]
    steps: list[tuple[int, str]] = []
    now = 0
    while now < seconds:
        episode, length = dealer.episode(deck.pop())
        steps += [(now, "note episode")] + [(now + second, each) for second, each in episode]
        now += length
        if not deck:
            deck = dealer.deck()
            dealer.dice.shuffle(deck)
    return [*steps, (now, "note end")]


def noted_spans(notes: str, kind: str) -> list[tuple[float, float]]:
    """Pairs the Unix times at which the schedule's notes of one kind were taken."""
    lines = [line.split() for line in notes.splitlines() if line.strip()]
    begins, ends = (
        sorted(float(time) for time, note in lines if note == f"{kind}-{edge}")
        for edge in ("begins", "ends")
    )
    if len(begins) != len(ends):
        raise ValueError(f"the notes have {len(begins)} {kind}-begins and {len(ends)} {kind}-ends")
    return list(zip(begins, ends))


def step(action: str, machines: list[str]) -> str:
    return " ".join([action, *machines])


def retire(monitor: str) -> list[str]:
    return [f"power-off {monitor}", f"wipe-disk {monitor}"]


def partition(lone: list[str], rest: list[str], way: str) -> str:
    """`out` loses only what the lone machines send, and `in` only what is sent to them."""
    first, second = (rest, lone) if way == "in" else (lone, rest)
    return f"{step('cut' if way == 'both' else 'cut-one-way', first)} {step('/', second)}"


def without(machines: list[str], others: list[str]) -> list[str]:
    return [each for each in machines if each not in others]
