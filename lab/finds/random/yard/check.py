#!/usr/bin/env python3
"""Holds the clients' record to Yard's own logs. `check.py FOLDER` checks a run of faults.py again."""

import bisect
import collections
import gc
import itertools
import math
import pickle
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += ["lab/finds/random"]
from clients import Item, Record
from harness.api import Json
from harness.script import instant
from record import covered_from, key_ranges
from truth import COPY, RULES, SETS, SHADOW, SLACK, Event, certain, possible, read_events

GROWING = ("events", "links", "matches")
Violation = tuple[str, int, int]
"""The rule, the trigger, and the other event of a concurrent pair or 0."""


def number_of(shown: Json) -> int | None:
    message = (shown.get("fields") or {}).get("id")
    if message and shown["kind"] in ("send", "receive"):
        return int(2 * message + (shown["kind"] == "receive"))
    return None


class Cover:
    """The triggers that one version of a gap names."""

    def __init__(self, item: Item) -> None:
        self.item, gap = item, item.body
        self.keys = gap.get("keys") and {key.get("k") for key in gap["keys"]}
        slack = SLACK if self.keys else 0.02  # A gap by key is only a few ms wide.
        self.start = instant(gap["from"]) - slack
        self.end = instant(gap["to"]) + slack if gap["to"] else math.inf
        self.nodes, self.ranges = gap.get("nodes"), gap.get("keyRanges")

    def has(self, event: Event) -> bool:
        return (
            self.start <= event.time <= self.end
            and not self.item.body.get("beforeJoining")
            and (self.nodes is None or event.node in self.nodes)
            and (self.keys is None or event.key in self.keys or None in self.keys)
            and (self.ranges is None or next(key_ranges({"k": event.key})) in self.ranges)
        )


class Check:
    def __init__(self, record: Record, folder: Path) -> None:
        self.record, self.broken, self.counts = record, record.broken, record.counts
        self.versions: dict[str, dict[str, list[Item]]] = collections.defaultdict(dict)
        for _, item in sorted(record.items.items()):
            self.versions[item.kind].setdefault(item.body["id"], []).append(item)
        self.events = read_events(folder)
        # A pause can fall between a line of the log and the agent's record of it.
        self.unsure = {
            event.key
            for event in self.events.values()
            for node, paused in record.pauses
            if node == event.node and -0.1 < paused - event.time < 0.15
        }
        self.take_cluster_time()
        self.by_key = collections.defaultdict(list)
        for event in self.events.values():
            self.by_key[event.key].append(event)
        self.told: dict[Violation, Item] = {}

    def take_cluster_time(self) -> None:
        """An event that a chain shows gets that time. Any other is moved as its neighbours are."""
        shown = {
            number: instant(it["time"])
            for item in self.record.items.values()
            for it in item.body.get("events", ())
            if it["id"] == item.body["trigger"] and (number := number_of(it) or 0) in self.events
        }
        offsets = sorted((self.events[n].time, at - self.events[n].time) for n, at in shown.items())
        for number, event in self.events.items():
            place = bisect.bisect(offsets, (event.time,))
            near = sorted(offset for _, offset in offsets[max(0, place - 10) : place + 10]) or [0]
            moved = event.time + near[len(near) // 2]
            if abs(moved - event.time) > SLACK:
                self.broken["the cluster's time is off"].append((number, moved - event.time))
            self.events[number] = event._replace(time=shown.get(number, moved))

    def show(self, event: Event) -> str:
        second = event.time - self.record.origin
        return f"{second:.2f} key {event.key} {event.node} {event.what} {event.number // 2}"

    def feed(self) -> None:
        record, broken = self.record, self.broken
        for kind, (monitor, final) in itertools.product(("report", "gap"), record.final.items()):
            for name, each in self.versions[kind].items():
                shown = [it.position for it in each if it.seen < record.final_at]
                if final.get((kind, name), 0) < max(shown, default=0):
                    broken[f"a {kind} is lost"].append((monitor, name))
        by_time = sorted((item.seen, item.position) for item in record.items.values())
        highest: list[int] = list(itertools.accumulate((it for _, it in by_time), max, initial=0))
        for end in record.ends:
            if highest[bisect.bisect_left(by_time, (end.sent,))] > end.position:
                broken["a stale read"].append((end.sent - record.origin, end.monitor))
        for name, each in (self.versions["report"] | self.versions["gap"]).items():
            if each[-1].seen < record.final_at and each[-1].position not in record.roamed:
                broken["a follower that changes monitors lacks an item"].append(name)
        for name, each in self.versions["report"].items():
            for old, new in itertools.pairwise(item.body for item in each):
                fixed = (old | new).keys() - {*GROWING, "triage"}
                if any(old.get(it) != new.get(it) for it in fixed) or any(
                    part not in new[it] for it in GROWING for part in old[it]
                ):
                    broken["a report changed"].append(name)
                if new.get("triage") and not old.get("triage"):
                    broken["a report that had alerted turned quiet"].append(name)

    def chain(self, name: object, chain: Json) -> dict[str, Event]:
        """Checks the events and links of a report, suspect or story. Returns the logged events."""
        real, sources = {}, collections.defaultdict(list)
        for shown in chain["events"]:
            if not (number := number_of(shown)):
                continue
            if event := self.events.get(number):
                real[shown["id"]] = event
                message = event.what.split()[1]
                if event.node != shown["node"] or not shown["message"].endswith(message):
                    self.broken["a false event"].append((name, shown, self.show(event)))
            elif all(abs(instant(shown["time"]) - death) > 1.5 for death in self.record.deaths):
                self.broken["an event that never was"].append((name, shown))
        for link in chain["links"]:
            self.counts["links"] += 1
            sources[link["to"]].append(link["from"])
            if (a := real.get(link["from"])) and (b := real.get(link["to"])):
                is_message = a.number + 1 == b.number and b.number % 2
                if not (is_message if link["kind"] == "message" else a.actor == b.actor):
                    self.broken["a false link"].append((name, self.show(a), self.show(b)))
        for end, b in real.items():
            todo, passed = list(sources[end]), set()
            while todo:
                if a := real.get(step := todo.pop()):
                    if a.number not in b.past and a is not b:
                        self.broken["a false path"].append((name, self.show(a), self.show(b)))
                elif step not in passed:
                    passed.add(step)
                    todo += sources[step]
        return real

    def claim(self, report: Json) -> tuple[Event, int] | None:
        """The trigger and its concurrent partner, unless a kill or a pause has hidden the truth."""
        real = self.chain(report["id"], report)
        pair = report["matches"][:1] if report["rule"].startswith("conc") else []
        if real.keys() >= {report["trigger"], *pair}:
            trigger = real[report["trigger"]]
            if trigger.key not in self.unsure:
                return trigger, sum(real[it].number for it in pair)
        self.counts["not judged"] += 1
        return None

    def reports(self) -> None:
        for name, each in self.versions["report"].items():
            self.counts["reports"] += 1
            report = each[-1].body
            if claim := self.claim(report):
                (trigger, other), rule = claim, report["rule"]
                if self.told.setdefault((rule, trigger.number, other), each[0]) is not each[0]:
                    self.broken["two ids for one violation"].append(name)
                original = RULES[rule.removesuffix(COPY)]
                if other not in possible(original, trigger, self.by_key[trigger.key]):
                    case = name, rule, self.show(trigger), report.get("assumptions")
                    self.broken["a false report"].append(case)

    def suspects(self) -> None:
        for name, each in self.versions["suspect"].items():
            self.counts["suspects"] += 1
            self.counts["suspects that became reports"] += name in self.versions["report"]
            claim, rule = self.claim(each[-1].body), each[-1].body["rule"]
            for monitor, final in self.record.final.items():
                kinds = [it for it in ("suspect", "report", "cleared") if (it, name) in final]
                if not kinds and each[0].seen < self.record.final_at:
                    self.broken["a suspect is lost"].append((monitor, name))
            if claim and name in self.versions["cleared"]:
                self.counts["suspects cleared"] += 1
                trigger, other = claim
                original = RULES[rule.removesuffix(COPY)]
                if other in certain(original, trigger, self.by_key[trigger.key]):
                    self.broken["a violation was cleared"].append((name, rule, self.show(trigger)))

    def violations(self) -> None:
        record, gaps = self.record, collections.defaultdict(list)
        for each in self.versions["gap"].values():
            covers = list(map(Cover, each))
            for name in each[-1].body["rules"]:
                gaps[name].append(covers)
        ends = sorted((instant(it.through), it.position) for it in record.ends if it.through)
        lowest: list[int] = list(itertools.accumulate((it for _, it in reversed(ends)), min))
        lowest.reverse()
        for (name, rule), trigger in itertools.product(RULES.items(), self.events.values()):
            if trigger.what != rule.trigger or trigger.key in self.unsure:
                continue
            for other, settled in certain(rule, trigger, self.by_key[trigger.key]).items():
                if settled > ends[-1][0] - 1:
                    continue
                report = self.told.get((name, trigger.number, other))
                self.counts["violations"] += 1
                self.counts["violations reported"] += bool(report)
                due = lowest[bisect.bisect_left(ends, (settled + SLACK,))]
                first = report
                if not report or report.position > due or report.seen > settled + 10:
                    pair = {trigger, self.events.get(other, trigger)}
                    answers = [[(report.position, True)]] if report else []
                    for covers in gaps[name]:
                        answers.append(
                            [(it.item.position, any(map(it.has, pair))) for it in covers]
                        )
                    first = record.items.get(covered_from(answers) or 0)
                case = name, self.show(trigger), f"settled {settled - record.origin:.2f}"
                if not first:
                    self.broken["a silent miss"].append(case)
                    continue
                told = f"a {first.kind} after {first.seen - settled:.1f} s"
                if first.position > due:
                    self.broken["checkedThrough passed a violation"].append((*case, told))
                excused = any(start - 10 < settled < end + 30 for start, end in record.outages)
                if first.seen > settled + 10.5 and not excused:  # A follower asks every 0.4 s.
                    self.broken["a late answer"].append((*case, told))
        if self.counts["violations reported"] < 100:
            self.broken["the run shows too little"].append(self.counts["violations reported"])

    def stories(self) -> None:
        for key, story in self.record.stories:
            self.counts["stories"] += 1
            real = self.chain(f"story of {key}", story)
            if key in self.unsure:
                continue
            losses = [
                (instant(it["from"]), instant(it["to"] or story["to"]), it.get("nodes"))
                for it in story["losses"]
            ]
            start, end = instant(story["from"]) + SLACK, instant(story["to"]) - SLACK
            for event in set(self.by_key[key]) - set(real.values()):
                excused = event.what == "sends Tick" or any(  # No rule names that send.
                    a - SLACK <= event.time <= b + SLACK and event.node in (nodes or [event.node])
                    for a, b, nodes in losses
                )
                if start < event.time < end and not excused:
                    until = f"story until {end - self.record.origin:.1f}"
                    self.broken["a story hides an event"].append((self.show(event), until))
            for verdict in story["verdicts"]:
                if trigger := real.get(verdict["trigger"]):
                    self.verdict(verdict, trigger)

    def verdict(self, verdict: Json, trigger: Event) -> None:
        rule, outcome = RULES[verdict["rule"].removesuffix(COPY)], verdict["outcome"]
        self.counts["verdicts of stories"] += 1
        if (outcome == "held" and certain(rule, trigger, self.by_key[trigger.key])) or (
            outcome == "violated" and not possible(rule, trigger, self.by_key[trigger.key])
        ):
            self.broken["a story's verdict is false"].append((verdict, self.show(trigger)))

    def teams(self) -> None:
        for name, each in self.versions["gap"].items():
            gap = each[-1].body
            if gap["cause"] in ("rule-changed", "rule-off") and RULES.keys() & gap["rules"]:
                self.broken["an edit gave another set a gap"].append((name, gap["reason"]))
        for name, each in self.versions["report"].items():
            report, stored = each[-1].body, instant(each[-1].body["acknowledgedAt"])
            mutes = [it for it in self.record.mutes if it.group == self.record.groups.get(name)]
            must = any(it.acknowledged + SLACK < stored < it.reopen_sent - SLACK for it in mutes)
            may = any(it.sent < each[0].seen and stored < it.reopened + SLACK for it in mutes)
            muted = report.get("triage") == "muted"
            self.counts["reports muted"] += muted
            shadow = report.get("triage") == "shadow"
            if not must <= muted <= may or shadow != (report["rule"] == SHADOW):
                self.broken["a wrong triage"].append((name, report.get("triage")))

    def webhooks(self) -> None:
        for hook in ("all", "back"):
            posts = [body for path, body in self.record.posts if path == hook]
            ids = {it for body in posts for group in body["reports"] for it in group["ids"]}
            self.counts["reports posted"] += len(ids)
            for name, each in self.versions["report"].items():
                report = each[-1].body
                due = not report.get("triage") and (hook == "all" or report["rule"] in SETS[hook])
                if (name in ids) != due and each[-1].seen < self.record.final_at:
                    breach = "a webhook lacks a report" if due else "a webhook got a wrong report"
                    self.broken[breach].append((hook, name, report["rule"], report.get("triage")))
            posted = {it.get("incident", it["id"]) for body in posts for it in body["gaps"]}
            alerting = set(SETS.get(hook, RULES)) - {SHADOW}
            for name, each in self.versions["gap"].items():
                gap = each[-1].body
                if alerting & set(gap["rules"]) and gap.get("incident", name) not in posted:
                    if each[-1].seen < self.record.final_at:
                        self.broken["a webhook lacks a gap"].append((hook, name, gap["reason"]))


def check(record: Record, folder: Path) -> int:
    it = Check(record, folder)
    for part in (
        it.feed,
        it.reports,
        it.suspects,
        it.violations,
        it.stories,
        it.teams,
        it.webhooks,
    ):
        part()
    causes = collections.Counter(each[-1].body["cause"] for each in it.versions["gap"].values())
    print("gaps:", dict(causes))
    print(dict(it.counts))
    for promise, cases in it.broken.items():
        print("BROKEN:", promise, len(cases))
        for case in cases[:: len(cases) // 6 + 1]:
            print("   ", str(case)[:330])
    print("Broken:", ", ".join(it.broken) or "nothing")
    return int(bool(it.broken))


if __name__ == "__main__":
    gc.disable()
    run = Path(sys.argv[1])
    sys.exit(check(pickle.loads((run / "record").read_bytes()), run))
