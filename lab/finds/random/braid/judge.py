#!/usr/bin/env python3
"""Holds a record of braid.py to the promises, and to Braid's own logs. Usage: judge.py FOLDER [KEY [RULE]].

Each order is worked out twice: the least that the contract demands, and the most that it allows.
Only a verdict on which both agree is judged.
"""

import bisect
import collections
import functools
import gc
import itertools
import pickle
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from check import SLACK, Check
from harness.script import instant

Event = collections.namedtuple("Event", "t what actor type k id life source node run")
ENTITIES = set("ABPQ")


class Flow:
    def __init__(self, events, killed, remembered):
        self.e = events
        at = {f"{e.what}:{e.id}": i for i, e in enumerate(events)}
        self.message = [[at[e.source]] if e.source in at else [] for e in events]
        self.lives, self.edges = collections.defaultdict(list), [
            [] for _ in events
        ]  # (from, sure, passes `through`)
        for i, e in enumerate(events):
            life = self.lives[e.life]
            self.edges[i] += [(it, True, True) for it in self.message[i]] + [
                (it, True, e.actor != "query") for it in life[-1:]
            ]
            life.append(i)
            if e.what == "read" and f"persist:{e.source[6:]}" in at:
                self.edges[i].append((at[f"persist:{e.source[6:]}"], True, True))
        for kind in ENTITIES:
            own = [i for i, e in enumerate(events) if e.actor == kind]
            for a, b in itertools.pairwise(own):
                self.edges[b].append((a, False, True))
            lives = [it for it in self.lives.values() if events[it[0]].actor == kind]
            for old, new in itertools.combinations(lives, 2):
                last = events[old[-1]]
                if (last.t if last.what == "stop" else killed.get(last.run, 1e18)) < events[
                    new[0]
                ].t:
                    self.edges[new[0]].append((old[-1], True, True))
            for life in lives:
                first = next(
                    (events[i] for i in life if events[i].what in ("receive", "stash")), None
                )
                if (
                    first
                    and f"send:{first.id}" in at
                    and events[at[f"send:{first.id}"]].t < events[life[0]].t
                ):
                    self.edges[life[0]].append(
                        (at[f"send:{first.id}"], first.what == "receive" and not remembered, True)
                    )
                # A message that was then lost may have started it.
                got = {e.id for e in events if e.what == "receive" and e.t < events[life[0]].t}
                self.edges[life[0]] += [
                    (i, False, True)
                    for i in range(life[0])
                    if events[i].what == "send"
                    and events[i].id not in got
                    and (not first or f"receive:{events[i].id}" not in at)
                ]

    @functools.cache
    def past(self, how, most, through=None):
        events = self.e
        if how == "cause":
            edges = [
                []
                if e.what == "recover"
                else self.message[i]
                + [
                    a
                    for a, *_ in self.edges[i]
                    if most and e.what == "read" and events[a].what == "persist"
                ]
                for i, e in enumerate(events)
            ]
        else:
            allowed = [
                not through or e.actor in through or e.actor in ("http", "strand", "query")
                for e in events
            ]
            edges = [
                [
                    a
                    for a, sure, passes in each
                    if allowed[a] and allowed[i] and (most or sure and (passes or not through))
                ]
                for i, each in enumerate(self.edges)
            ]
        past, changed = [0] * len(events), True
        while changed:
            changed = False
            for i, each in enumerate(edges):
                bits = past[i]
                for a in each:
                    bits |= past[a] | 1 << a
                changed |= bits != past[i]
                past[i] = bits
        return past

    @functools.cache
    def matching(self, pattern):
        kind, verb, message = pattern
        return [
            i
            for i, e in enumerate(self.e)
            if e.what == verb and kind in ("any", e.actor) and e.type == message
        ]

    def counted(self, r, t, most, order=None):
        """The events that surely count, or with `most` those that may."""
        events, found = self.e, []
        order = most if order is None else order
        for c in self.matching(r["p"]):
            if (
                c == t
                or r["w"]
                and abs(events[c].t - events[t].t) > r["w"] + (SLACK if most else -SLACK)
            ):
                continue
            if r["form"] == "conc":
                past = self.past("order", not order)
                found += [c] * (not (past[t] >> c & 1 or past[c] >> t & 1))
                continue
            a, b = (c, t) if r["form"] in ("pre", "caused", "seq") else (t, c)
            through = r["through"] and frozenset([*r["through"], events[c].actor, events[t].actor])
            if (
                not self.past("cause" if "cause" in r["form"] else "order", order, through)[b] >> a
                & 1
            ):
                continue
            other = self.past("order", not order)
            if r["unless"] and any(
                q not in (a, b) and other[b] >> q & 1 and other[q] >> a & 1
                for q in self.matching(r["unless"])
            ):
                continue
            if (
                r["steps"]
                and len(late := self.steps(r, t, not order)) > r["steps"]
                and late[r["steps"]] <= c
            ):
                continue
            found.append(c)
        return found

    def steps(self, r, t, most):
        past = self.past("order", most)
        return [
            i
            for i, e in enumerate(self.e)
            if e.what == "receive" and e.actor == r["p"][0] and past[i] >> t & 1 and i != t
        ]

    def verdict(self, r, t):
        """The time by which it was surely violated, None if it surely holds, or "?"."""
        least, most, e = self.counted(r, t, False), self.counted(r, t, True), self.e[t]
        if r["neg"]:
            return (
                max(e.t, self.e[least[r["n"] - 1]].t)
                if len(least) >= r["n"]
                else "?"
                if len(most) >= r["n"]
                else None
            )
        if len(most) >= r["n"]:
            return None if len(least) >= r["n"] else "?"
        if r["form"] in ("pre", "caused"):
            return e.t
        ends = [e.t + r["w"]] if r["w"] else []
        if r["steps"] and len(late := self.steps(r, t, False)) > r["steps"]:
            ends.append(self.e[late[r["steps"]]].t)
        return min(ends) if ends else "?" if len(self.steps(r, t, True)) > r["steps"] else None


class Judge(Check):
    def __init__(self, record):
        for item in record["items"].values():
            for key in item[2].get("keys") or ():
                key.update({"k": int(key["k"])} if "k" in key else {})
        # A withdrawn gap covers nothing.
        items = {
            at: it
            for at, it in record["items"].items()
            if not it[2]["id"].startswith("unknown-class")
        }
        record["final"] = {
            at: [it for it in each if not it[2].startswith("unknown-class")]
            for at, each in record["final"].items()
        }
        super().__init__(record | {"truth": {}, "items": items})
        self.unwritten = set()
        r, flows = self.r, collections.defaultdict(list)
        self.rules = {name: it[0] for name, it in r["rules"].items()}
        for name, text in record["truth"].items():
            _, node, run = name.split("-")
            for line in text.split("\n")[:-1]:
                t, what, actor, kind, k, number, life, source = line.split()
                e = Event(
                    int(t) / 1e6,
                    what,
                    actor,
                    kind,
                    int(k),
                    int(number),
                    int(life),
                    source,
                    f"loom-{node}",
                    int(run),
                )
                flows[e.k].append(e)
                dead = r["killed"].get(e.run, 0)
                if abs(e.t - dead) < 0.15 or any(
                    e.node == f"loom-{n}" and abs(e.t - at) < 0.1 for n, at, _ in r["pauses"]
                ):
                    self.unsure.add(e.k)
        # An actor that stops during a write still has its `persists`, but cannot log it.
        for k, flow in flows.items():
            if {
                e.id
                for e in flow
                if e.what == "write"
                and not ("failures" in r["ways"] and e.actor == "P" and e.id % 13 < 2)
            } - {e.id for e in flow if e.what == "persist"}:
                self.unwritten.add(k)
            own = [e for e in flow if e.actor == "P"]
            if any(
                (a.what, b.what) == ("stash", "stop") and b.t - a.t < 0.1
                for a, b in itertools.pairwise(sorted(own))
            ):
                self.unsure.add(k)  # The open find passivation-receives-a-stashed-command.
        self.flows = {
            k: Flow(sorted(it), r["killed"], "remember" in r["ways"]) for k, it in flows.items()
        }

    def find(self, k, shown):
        what = {"starts": "start", "stops": "stop"}.get(shown["kind"], shown["kind"])
        fields, events = shown.get("fields") or {}, self.flows[k].e
        if what in ("send", "receive", "persist"):
            return next(
                (
                    i
                    for i, e in enumerate(events)
                    if e.what == what and e.id == fields.get("id") and e.node == shown["node"]
                ),
                None,
            )
        near = [
            (abs(e.t - instant(shown["time"])), i)
            for i, e in enumerate(events)
            if e.what == what and e.node == shown["node"] and f"{e.actor}/{k}" == shown.get("actor")
        ]
        if what == "fail":  # Its step's number tells it from its neighbours.
            near = [
                (far, i)
                for far, i in near
                if shown.get("step")
                == sum(it.what == "receive" and it.life == events[i].life for it in events[:i])
            ]
        return min(near)[1] if near else None

    def chain(self, name, chain, k):
        real, flow = {}, self.flows[k]
        for shown in chain["events"]:
            fields = shown.get("fields") or {}
            if (
                shown["kind"] in ("start", "stop", "fail")
                or fields.get("k") == k
                and shown["kind"] in ("send", "receive", "persist")
                and shown["message"][-1] in "XYE"
            ):
                if (i := self.find(k, shown)) is not None:
                    real[shown["id"]] = i
                    self.n["chain events"] += 1
                elif (
                    fields
                    and k not in self.unsure
                    and not (shown["kind"] == "persist" and shown.get("continuation"))
                ):
                    self.broken["B1 an event that never was"].append((name, shown))
        for link in chain["links"]:
            a, b = real.get(link["from"]), real.get(link["to"])
            if a is not None and b is not None and a != b and k not in self.unsure:
                self.n["links"] += 1
                if not flow.past("order", True)[b] >> a & 1:
                    self.broken["B1 V2 a false link"].append(
                        (name, link["kind"], flow.e[a], flow.e[b])
                    )
        return real

    def is_unsure(self, rule, k):
        return k in self.unsure or k in self.unwritten and "persists" in self.r["rules"][rule][1]

    def case(self, rule, k, t):
        e = self.flows[k].e[t]
        return rule, k, f"{e.what}:{e.id}", e.node, self.at(e.t)

    def reports(self):
        self.told, self.suspected = {}, set()
        for kind in ("report", "suspect"):
            for name, each in self.versions[kind].items():
                report = each[-1][2]
                rule, k = report["rule"], int(report["bindings"]["k"])
                self.n[kind + "s"] += 1
                self.n[f"incomplete {kind}s"] += not report["complete"]
                t = self.chain(name, report, k).get(report["trigger"])
                if t is None:
                    self.n["triggers not found"] += 1
                    continue
                true = (
                    "?" if self.is_unsure(rule, k) else self.flows[k].verdict(self.rules[rule], t)
                )
                if kind == "suspect":
                    self.suspected.add((rule, k, t))
                    if (
                        name in self.versions["cleared"]
                        and true not in (None, "?")
                        and self.rules[rule]["form"] != "conc"
                    ):
                        self.broken["G9 a true violation was cleared"].append(
                            (name, *self.case(rule, k, t), (rule, k, t) in self.told)
                        )
                    continue
                if true is None:
                    self.broken["B1 V1 a false report"].append(
                        (name[:8], *self.case(rule, k, t), report.get("assumptions"))
                    )
                self.n["reports that cannot be judged"] += true == "?"
                if (
                    self.told.setdefault((rule, k, t), each[0]) != each[0]
                    and self.rules[rule]["form"] != "conc"
                ):
                    self.broken["V12 two ids for one violation"].append(
                        (name, *self.case(rule, k, t))
                    )
                for old, new in itertools.pairwise(it[2] for it in each):
                    if changed := [
                        it
                        for it in old
                        if it not in ("events", "links", "matches", "triage")
                        and old[it] != new.get(it)
                    ]:
                        self.broken["V12 a report changed"].append((name, changed))

    def answers(self):
        ends = [it for it in self.r["ends"] if it[3]]
        throughs = list(itertools.accumulate((it[3] for it in ends), max))
        self.violations, self.true = [], collections.defaultdict(collections.Counter)
        self.unreported = collections.defaultdict(list)
        shown = self.shown_out_of_turn()
        for (rule, r), (k, flow) in itertools.product(self.rules.items(), self.flows.items()):
            for t in flow.matching(r["when"]):
                e, settled = flow.e[t], "?" if self.is_unsure(rule, k) else flow.verdict(r, t)
                self.n["triggers"] += 1
                self.true[rule]["triggers"] += 1
                self.n["triggers that cannot be judged"] += settled == "?"
                if settled in (None, "?") or settled > self.r["end"] - 8:
                    continue
                self.true[rule]["violated"] += 1
                self.n["violations"] += 1
                report = self.told.get((rule, k, t))
                self.n["violations reported"] += bool(report)
                self.violations.append((rule, e, settled, report))
                events = [e] + [
                    flow.e[it] for it in flow.counted(r, t, False) if r["form"] == "conc"
                ]
                case = rule, k, f"{e.what}:{e.id}", self.at(e.t), self.at(settled), e.node
                index = bisect.bisect(throughs, settled + SLACK)
                due = ends[index] if index < len(ends) else None
                if report and (not due or report[0] <= due[4]):
                    continue
                gaps = [
                    [(it[0], it[1], any(it[2](rule, x) for x in events), it[3]) for it in each]
                    for each in self.gaps[rule, None] + self.gaps[rule, k]
                    if any(it[2](rule, x) for x in events for it in each)
                ]
                standing = [each[-1][3] for each in gaps if each[-1][2]]
                if not report and not standing:
                    self.broken["B2 G1 a silent miss"].append(
                        (*case, [self.text(each[-1][3]) for each in gaps])
                    )
                    continue
                if not report:
                    self.unreported[
                        min(
                            (it["cause"] for it in standing),
                            key=lambda it: (it in ("behind", "slow-search", "costly-rule"), it),
                        )
                    ].append(case)
                if (
                    due
                    and not due[5]
                    and not any(
                        seen < due[2] + 3 and due[2] <= until and covers(rule, e)
                        for seen, until, covers in shown
                    )
                ):
                    held = [[it for it in each if it[0] <= due[4]] for each in gaps]
                    if not any(each and each[-1][2] for each in held):
                        self.broken["G1 checkedThrough passed a violation"].append(
                            (
                                *case,
                                self.at(due[2]),
                                report and self.at(report[1]),
                                [self.text(each[-1][3]) for each in gaps],
                            )
                        )

    def counts(self):
        reported = collections.Counter(it[-1][2]["rule"] for it in self.versions["report"].values())
        for rule in self.r["status"]["rules"]:
            name, counts, true = rule["name"], rule["counts"], self.true[rule["name"]]
            if (
                self.r["settled"]
                and not counts.get("inexact")
                and self.rules[name]["form"] != "conc"
            ):
                self.n["exact counts"] += 1
                if (
                    counts["violated"] != reported[name]
                    or counts["held"] > true["triggers"] - true["violated"]
                    or counts["triggers"] > true["triggers"] + len(self.unwritten) * 2
                ):
                    self.broken["G19 counts"].append((name, counts, dict(true), reported[name]))

    def stories(self):
        for sent, _, k, story in self.r["stories"]:
            self.n["stories"] += 1
            real = self.chain(f"story {k}", story, k)
            for line in story["verdicts"]:
                self.n["story says " + line["outcome"]] += 1
                if (
                    (t := real.get(line["trigger"])) is not None
                    and k not in self.unsure
                    and self.flows[k].e[t].t < self.r["end"] - 20
                ):
                    true = self.flows[k].verdict(self.rules[line["rule"]], t)
                    if (
                        line["outcome"] == "held"
                        and true not in (None, "?")
                        or line["outcome"] == "violated"
                        and true is None
                    ):
                        self.broken["T8 a story's verdict is wrong"].append(
                            (self.at(sent), *self.case(line["rule"], k, t), line["outcome"])
                        )

    def run(self, show=True):
        broken = super().run(show)
        for kind, cases in broken.items():
            named = collections.Counter(
                word
                for it in cases
                if isinstance(it, tuple)
                for word in it[:2]
                if isinstance(word, str) and word in self.rules
            )
            for rule, number in named.most_common(8):
                print("   ", kind[:24], number, rule, self.r["rules"][rule][1])
        return broken


if __name__ == "__main__":
    gc.disable()
    judge = Judge(pickle.loads(Path(sys.argv[1], "record").read_bytes()))
    if not sys.argv[2:]:
        sys.exit(1 if judge.run() else 0)
    for e in judge.flows[int(sys.argv[2])].e:
        print(judge.at(e.t), e.actor, e.life, f"{e.what}:{e.id}", e.type, "<", e.source, e.node)
    for kind, each in (
        (kind, it) for kind in ("report", "suspect") for it in judge.versions[kind].values()
    ):
        if (it := each[-1][2])["rule"] in sys.argv[3:] and str(it["bindings"]["k"]) == sys.argv[2]:
            print(kind, it["id"][:8], judge.at(each[0][1]), it["summary"], it.get("assumptions"))
            for e in it["events"]:
                if e["id"] == it["trigger"] or e["id"] in it.get("matches", ()):
                    print(
                        "    ",
                        judge.at(e["time"]),
                        e["kind"],
                        e.get("actor"),
                        e.get("message"),
                        e.get("fields"),
                        e.get("step"),
                    )
