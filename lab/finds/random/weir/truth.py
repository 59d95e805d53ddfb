"""Weir's logs as an order of events: random/oracle.py's, and that of looking for an actor."""

import collections
import tempfile
from pathlib import Path

from rules import oracle


class Truth(oracle.Truth):
    """The logs do not show where a living actor answered `Identify`. So there is a least and a
    greatest order, and a verdict is judged only if both give it."""

    def __init__(self, folder, killed, cuts):
        probes, self.stashed, first_stashed = [], {}, {}
        with tempfile.TemporaryDirectory() as plain:
            for path in Path(folder).glob("truth-*"):
                lines = path.read_text().split("\n")[:-1]
                probes += [int(it.split()[6]) for it in lines if " probe " in it]
                Path(plain, path.name).write_text(
                    "".join(
                        f"{it}\n" for it in lines if " probe " not in it and " stash " not in it
                    )
                )
                for words in (it.split() for it in lines if " stash " in it):
                    self.stashed[int(words[6])] = int(words[0]) / 1e6, int(path.name.split("-")[2])
                firsts = {}
                for words in map(str.split, lines):
                    if words[1] != "start":
                        firsts.setdefault(int(words[3]), words)
                first_stashed |= {
                    life: int(it[6]) for life, it in firsts.items() if it[1] == "stash"
                }
            super().__init__(plain, killed)
        self.greatest, self.found_gone, self.probes = True, 0, set(probes)
        self.sure, self.maybe, kids = (collections.defaultdict(list) for _ in range(3))
        for e in self.events:
            if e.actor.startswith("Kid/"):
                kids[int(e.actor[4:])].append(e)
                if e.what == "stop":
                    e.k = int(e.actor[4:])
                    self.by_key[e.k].append(e)
                    self.by_key[e.k].sort(key=lambda it: it.t)
        # An entity starts after the message that starts it, even if it then stashes that.
        starts = {e.life: e for e in self.events if e.what == "start"}
        for life, number in first_stashed.items():
            if sent := self.named.get(("send", number)):
                self.sure[starts[life]].append(sent)
        for number in probes:
            asked, answer = self.named["send", number], self.named.get(("receive", number))
            for e in self.by_key[asked.k] if answer else ():
                if e.what == "send" and e.id in self.probes and e.t < answer.t:
                    self.maybe[answer].append(e)
            for e in kids[asked.k]:
                if e.t > asked.t:
                    self.maybe[e].append(asked)
                if answer and e.t < answer.t:
                    # Remoting answers for a node that it cannot reach, and so does a successor.
                    reached = e.run == asked.run or (
                        answer.t < killed.get(e.run, 1e18) - 3
                        and not any(a < answer.t and asked.t < b + 10 for a, b in cuts)
                    )
                    sure = e.what == "stop" and e.t < asked.t and reached
                    (self.sure if sure else self.maybe)[answer].append(e)
                    self.found_gone += sure

    def before(self, a, b, allowed=None):
        todo, seen = [b], set()
        while todo and a is not b:
            e = todo.pop()
            earlier = [e.prev, *self.sure.get(e, ()), *self.maybe.get(e, ()) * self.greatest]
            if e.what == "receive":
                earlier.append(self.named.get(("send", e.id)))
            for p in earlier:
                if p is a:
                    return True
                if p and p.t >= a.t and p not in seen and (not allowed or p.actor in allowed):
                    seen.add(p)
                    todo.append(p)
        return False

    def verdicts(self, name, e, window):
        found = []
        for self.greatest in (False, True):
            triggers = not name.endswith("seq") or e in self.triggers(name, e.k)
            slacks = (-oracle.SLACK, oracle.SLACK)
            found += [self.violated(name, e, window + it) if triggers else None for it in slacks]
        return found
