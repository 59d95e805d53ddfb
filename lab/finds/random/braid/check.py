#!/usr/bin/env python3
"""Holds a record of rig.py to the promises, and to Loom's own logs. Usage: check.py FOLDER [KEY]."""

import bisect
import collections
import functools
import gc
import itertools
import math
import pickle
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness.keys import key_range
from harness.script import instant

Event = collections.namedtuple("Event", "t what actor type k id node run")
SLACK = 0.15
UNSURE = object()
EXTENT = "from to rules nodes keys keyRanges".split()
range_of = functools.cache(lambda key: key_range([key]))


class Check:
    def __init__(self, record):
        self.r = r = collections.defaultdict(list, record)
        self.broken, self.n = collections.defaultdict(list), collections.Counter()
        self.flows, self.named = collections.defaultdict(list), {}
        for name, text in r["truth"].items():
            _, node, run = name.split("-")
            for line in text.split("\n")[:-1]:
                t, what, actor, kind, k, number = line.split()
                e = Event(
                    int(t) / 1e6, what, actor, kind, int(k), int(number), f"loom-{node}", int(run)
                )
                self.flows[e.k].append(e)
                self.named[what, e.id] = e
        # A kill or a pause can fall between a line of the log and the event.
        self.unsure = set()
        for k, flow in self.flows.items():
            flow.sort()
            for e in flow:
                if abs(e.t - r["killed"].get(e.run, 0)) < 0.3 or any(
                    e.node == f"loom-{node}" and abs(e.t - at) < 0.1 for node, at, _ in r["pauses"]
                ):
                    self.unsure.add(k)
        self.versions = collections.defaultdict(lambda: collections.defaultdict(list))
        for position, (seen, kind, body) in sorted(r["items"].items()):
            self.versions[kind][body["id"]].append((position, seen, body))
        self.gaps = collections.defaultdict(list)
        for each in self.versions["gap"].values():
            covers, extent = [], None
            for position, seen, body in each:
                if extent != (extent := [body.get(it) for it in EXTENT]):
                    covers.append((position, seen, self.cover(body), body))
            last = each[-1][2]
            keys = {None} if last.get("keys") is None else {it.get("k") for it in last["keys"]}
            for rule, key in itertools.product(last["rules"], {None} if None in keys else keys):
                self.gaps[rule, key].append(covers)

    def at(self, t):
        t = instant(t) if isinstance(t, str) else t
        return t and round(t - self.r["origin"], 2)

    def text(self, gap):
        return (
            gap["id"][:12],
            gap["cause"],
            self.at(gap["from"]),
            self.at(gap["to"]),
            gap.get("nodes"),
        )

    @staticmethod
    def cover(gap):
        start, end = instant(gap["from"]), instant(gap["to"]) if gap["to"] else math.inf
        keys = None if gap.get("keys") is None else {it.get("k") for it in gap["keys"]}
        nodes, ranges, rules = gap.get("nodes"), gap.get("keyRanges"), set(gap["rules"])

        def covers(rule, e, slack=None):
            slack = (0.3 if keys else 0.05) if slack is None else slack
            return (
                start - slack <= e.t <= end + slack
                and rule in rules
                and (keys is None or e.k in keys or None in keys)
                and not gap.get("beforeJoining")
                and (nodes is None or e.node in nodes)
                and (ranges is None or range_of(e.k) in ranges)
            )

        return covers

    def sent(self, k, kind):
        return next((e for e in self.flows[k] if e.what == "send" and e.type == kind), None)

    def trigger(self, base, k):
        e = self.sent(k, "Oops" if base == "never" else "Release")
        return None if base == "seq" and not self.sent(k, "Nack") else e

    def verdict(self, base, e, window):
        """When the violation was settled, None if it held, or UNSURE."""
        if e.k in self.unsure:
            return UNSURE
        ack, nack, confirm, cancel, end = (
            self.sent(e.k, it) for it in "Ack Nack Confirm Cancel End".split()
        )

        def near(other):
            return (
                UNSURE if abs(abs(other.t - e.t) - window) < SLACK else abs(other.t - e.t) < window
            )

        def choose(test, yes, no):
            return UNSURE if test is UNSURE else yes if test else no

        if base == "never":
            return e.t
        if base in ("pre", "caused", "hpre"):
            return e.t if nack else choose(near(ack), None, e.t)
        if base in ("npre", "seq"):
            return nack and choose(near(nack), e.t, None)
        if base == "conc":
            return ack and nack and choose(near(ack), max(e.t, ack.t), None)
        if base == "nfol":
            return cancel and choose(near(cancel), cancel.t, None)
        if base == "until":
            got = confirm and self.named.get(("receive", confirm.id))
            return (
                None
                if got and (not end or got.t < end.t)
                else end.t
                if end and not confirm
                else UNSURE
            )
        by_time = choose(near(confirm), None, e.t + window) if confirm else e.t + window
        if base in ("fol", "long"):
            return by_time
        steps = [
            it.t
            for it in self.flows[e.k]
            if it.actor == "Truck" and it.what == "receive" and it.type != "MakeTruck"
        ]
        by_steps = steps[3] if len(steps) > 3 and (not confirm or steps[3] < confirm.t) else None
        if base == "idle":
            return by_steps or (None if confirm else UNSURE)
        return UNSURE if by_time is UNSURE else min(filter(None, (by_time, by_steps)), default=None)

    def window_at(self, rule, t):
        """The rule's window at that time, or None if it was not surely in force."""
        if rule in self.r["stable"]:
            return self.r["stable"][rule]
        window = None
        for sent, done, state in self.r["edits"]:
            if done + 0.05 < t:
                window = state.get(rule)
            elif sent - 0.05 < t and state.get(rule) != window:
                return None
        return window

    def chain(self, name, chain):
        real = {}
        for shown in chain["events"]:
            number = (shown.get("fields") or {}).get("id")
            if (
                number
                and shown["kind"] in ("send", "receive")
                and (shown.get("actor") or "").split("/")[0] in ("Dock", "Pay", "Truck")
            ):
                e = self.named.get((shown["kind"], number))
                self.n["chain events"] += 1
                if e and e.node == shown["node"] and shown["message"].endswith(e.type):
                    real[shown["id"]] = e
                elif shown["fields"]["k"] not in self.unsure and all(
                    abs(instant(shown["time"]) - it) > 1 for it in self.r["killed"].values()
                ):
                    self.broken["B1 an event that never was"].append((name, shown))
        for link in chain["links"]:
            a, b = real.get(link["from"]), real.get(link["to"])
            if a and b and a is not b:
                self.n["links"] += 1
                is_message = a.id == b.id and a.what == "send"
                if not is_message and not (
                    (a.actor, a.k) == (b.actor, b.k) and a.t <= b.t and link["kind"] == "same-actor"
                ):
                    self.broken["B1 V2 a false link"].append((name, link["kind"], a, b))
        return real

    @staticmethod
    def window_of(report):
        found = re.search(r"(\d+)s\s*}\s*$", report["ruleText"])
        return int(found[1]) if found else 0

    def reports(self):
        self.told, self.suspected = {}, set()
        for name, each in self.versions["report"].items():
            report = each[-1][2]
            rule, k, base = report["rule"], report["bindings"]["k"], report["rule"].split("-")[0]
            self.n["reports"] += 1
            self.n["reports with an incomplete chain"] += not report["complete"]
            self.chain(name, report)
            e = self.trigger(base, k)
            if k not in self.unsure and (
                not e or self.verdict(base, e, self.window_of(report)) is None
            ):
                self.broken["B1 V1 a false report"].append(
                    (name, rule, k, e and self.at(e.t), report["assumptions"])
                )
            if self.told.setdefault((rule, k), each[0]) != each[0] and rule in self.r["stable"]:
                self.broken["V12 two ids for one violation"].append((name, rule, k))
            for old, new in itertools.pairwise(it[2] for it in each):
                if changed := [
                    it
                    for it in old
                    if it not in ("events", "links", "matches", "triage") and old[it] != new.get(it)
                ]:
                    self.broken["V12 a report changed"].append((name, changed))
        for name, each in self.versions["suspect"].items():
            suspect = each[-1][2]
            rule, k, base = (
                suspect["rule"],
                suspect["bindings"].get("k"),
                suspect["rule"].split("-")[0],
            )
            self.n["suspects"] += 1
            self.chain(name, suspect)
            self.suspected.add((rule, k))
            if name in self.versions["cleared"] and (e := self.trigger(base, k)):
                self.n["suspects cleared"] += 1
                if self.verdict(base, e, self.window_of(suspect)) not in (None, UNSURE):
                    self.broken["G9 a true violation was cleared"].append(
                        (name, rule, k, self.at(e.t), (rule, k) in self.told)
                    )

    def shown_out_of_turn(self):
        """Each such gap's first sight, the time until which it holds, and what it covers."""
        firsts = {
            str([gap.get(it) for it in ("id", "reason", "notice", *EXTENT)]): (seen, gap)
            for seen, gap in reversed(self.r["out of turn"])
        }
        shown = []
        for seen, gap in firsts.values():
            stored = self.versions["gap"].get(gap["id"], [])
            later = [it for it in stored if it[1] >= seen] or stored[-1:]
            closed = [] if gap["to"] else [at for _, at, body in stored if body["to"]]
            if gap.get("notice"):
                # It counts only for its gap's keys. One that stood for several has another reason.
                if not later or later[0][2]["reason"] != gap["reason"]:
                    continue
                gap = gap | {"keys": later[0][2].get("keys")}
            shown.append((seen, min(closed, default=math.inf), self.cover(gap)))
        return shown

    def answers(self):
        ends = [it for it in self.r["ends"] if it[3]]
        throughs = list(itertools.accumulate((it[3] for it in ends), max))
        rules = {*self.r["stable"], *(it for *_, state in self.r["edits"] for it in state)}
        self.violations, self.true = [], collections.defaultdict(collections.Counter)
        self.unreported = collections.defaultdict(list)
        shown = self.shown_out_of_turn()
        outages = [
            (instant(it["from"]), instant(it["to"]))
            for *_, (_, _, it) in self.versions["gap"].values()
            if it.get("beforeJoining")
        ]
        for rule, k in itertools.product(sorted(rules), list(self.flows)):
            base = rule.split("-")[0]
            if not (e := self.trigger(base, k)) or (window := self.window_at(rule, e.t)) is None:
                continue
            settled = self.verdict(base, e, window)
            self.n["triggers"] += 1
            self.true[rule]["triggers"] += 1
            self.true[rule]["unsure"] += settled is UNSURE
            if settled in (None, UNSURE) or settled > self.r["end"] - 3:
                continue
            self.true[rule]["violated"] += 1
            self.n["violations"] += 1
            report = self.told.get((rule, k))
            self.n["violations reported"] += bool(report)
            self.violations.append((rule, e, settled, report))
            events = [e, self.sent(k, "Ack")] if base == "conc" else [e]
            case = rule, k, e.node, self.at(e.t), self.at(settled)
            index = bisect.bisect(throughs, settled + SLACK)
            due = ends[index] if index < len(ends) else None
            if report and (not due or report[0] <= due[4]) and report[1] < settled + 9:
                continue
            gaps = [
                [(it[0], it[1], any(it[2](rule, x) for x in events), it[3]) for it in each]
                for each in self.gaps[rule, None] + self.gaps[rule, k]
                if any(it[2](rule, x) for x in events for it in each[-2:])
            ]
            standing = [each[-1][3] for each in gaps if each[-1][2]]
            if not report and not standing:
                self.broken["B2 G1 a silent miss"].append(
                    (*case, [self.text(each[-1][3]) for each in gaps])
                )
                continue
            if not report:
                self.unreported[",".join(sorted({it["cause"] for it in standing}))].append(case)
            early = [
                seen
                for seen, until, covers in shown
                if until >= (due[2] if due else settled) and any(covers(rule, x) for x in events)
            ]
            if (
                due
                and not (report and report[0] <= due[4])
                and not any(it < due[2] + 3 for it in early)
            ):
                held = [[it for it in each if it[0] <= due[4]] for each in gaps]
                if not any(each and each[-1][2] for each in held) and not due[5]:
                    self.broken["G1 checkedThrough passed a violation"].append(
                        (
                            *case,
                            self.at(due[2]),
                            report and self.at(report[1]),
                            [self.text(each[-1][3]) for each in gaps],
                        )
                    )
            first = min(
                [it[1] for each in gaps for it in each if it[2]]
                + early
                + ([report[1]] if report else [])
            )
            self.n["answers seen after 11 s"] += first > settled + 11
            if (
                report
                and instant(report[2]["acknowledgedAt"]) > settled + 10.5
                and not standing
                and not any(a - 10 < settled < b for a, b in outages)
            ):
                self.broken["B2 G4 a report after 10 s, with no gap on record"].append(
                    (
                        *case,
                        self.at(report[2]["acknowledgedAt"]),
                        [self.text(each[-1][3]) for each in gaps],
                    )
                )

    def late_checks(self):
        by_range = collections.defaultdict(list)
        for it in self.violations:
            by_range[it[0], range_of(it[1].k)].append(it)
        for each in self.versions["gap"].values():
            done = set()
            for position, seen, gap in each:
                covers = None
                for part, left in (gap.get("checkedLate") or {}).items():
                    if (part, left) in done:
                        continue
                    covers = covers or self.cover(gap)
                    done.add((part, left))
                    self.n["ranges checked late"] += 1
                    lacking = [
                        (rule, e.k, e.node, self.at(e.t), self.at(settled), bool(report))
                        for name in gap["rules"]
                        for rule, e, settled, report in by_range[name, int(part)]
                        if covers(rule, e, -0.05)
                        and settled < instant(gap["to"]) - SLACK
                        and not (report and report[0] < position)
                        and not self.is_lost(rule, e, gap)
                    ]
                    if len(lacking) > left:
                        self.broken["G18 checkedLate is untrue"].append(
                            (*self.text(gap), self.at(seen), part, left, lacking[:3])
                        )

    def is_lost(self, rule, e, beside):
        """A trigger whose own record was lost cannot be counted. Its node's gap stands for it."""
        return any(
            (gap := each[-1][3]).get("nodes")
            and gap["id"] != beside["id"]
            and not self.versions["gap"][gap["id"]][-1][2].get("checkedLate")
            and gap["cause"] in ("node-silent", "node-killed")
            and each[-1][2](rule, e)
            for each in self.gaps[rule, None]
        )

    def counts(self):
        reported = collections.Counter(rule for rule, _ in self.told)
        lossy = any(it[1].startswith("node kill") for it in self.r["faults"])
        for rule in self.r["status"]["rules"]:
            name, counts, true = rule["name"], rule["counts"], self.true[rule["name"]]
            if name in self.r["stable"] and not counts.get("inexact"):
                self.n["exact counts"] += 1
                if (
                    counts["violated"] != reported[name]
                    or counts["held"] > true["triggers"] - true["violated"]
                    or name != "seq"
                    and not -true["unsure"] - 1e9 * lossy
                    <= counts["triggers"] - true["triggers"]
                    <= 0
                ):
                    self.broken["G19 counts"].append((name, counts, dict(true), reported[name]))

    def feeds(self):
        finals = [it for it in self.r["final"].values() if it]
        if self.r["settled"] and any(it != finals[0] for it in finals):
            self.broken["C2 the monitors' feeds differ"].append([len(it) for it in finals])
        if self.r["went back"]:
            self.broken["C2 the feed goes back"] = self.r["went back"]
        for position, old, new in self.r["differing"]:
            if old[1] != new[0] or old[2]["id"] != new[1]["id"]:
                self.broken["C2 two items at one position"].append(position)
        if finals[0] and isinstance(finals[0][0], dict):
            finals[0] = [
                (it["position"], kind, it[kind]["id"])
                for it in finals[0]
                for kind in it
                if kind != "position"
            ]
        final = {it[1:] for it in finals[0]}
        for position, kind, name in finals[0]:
            if position not in self.r["items"] and position < self.r["ends"][-1][4]:
                self.broken["C2 a follower lacks an item"].append((position, kind, name))
        for kind in ("report", "gap"):
            for name, each in self.versions[kind].items():
                if (kind, name) not in final and each[-1][2].get("cause") != "unknown-class":
                    self.broken[f"B3 L1 a {kind} is lost"].append(name)
        for name in {gap["id"] for _, gap in self.r["out of turn"]} - self.versions["gap"].keys():
            self.broken["G4 a gap that was shown was never stored"].append(name)
        for each in self.versions["gap"].values():
            if not each[-1][2]["to"]:
                self.broken["G10 a gap stays open"].append(self.text(each[-1][2]))
        for _, _, figures in self.r["statuses"]:
            if any(
                it.get("internalErrorsTotal") or it.get("engineRestartsTotal") for it in figures
            ):
                self.broken["an internal error"] = [1]
        if self.r["exits"]:
            self.broken["a monitor ended"] = self.r["exits"]
        if not self.r["settled"]:
            self.broken["checking did not end"] = [1]

    def hooks(self):
        posted = {
            name
            for _, post in self.r["posts"]
            for group in post["reports"]
            for name in group["ids"]
        }
        gaps = {gap["id"]: gap for _, post in self.r["posts"] for gap in post["gaps"]}
        self.n["webhook posts"] = len(self.r["posts"])
        for name, each in self.versions["report"].items() if self.r["hooked"] else ():
            triage = each[-1][2].get("triage")
            self.n[f"triage {triage}"] += 1
            if triage in (None, "regressed") and name not in posted:
                self.broken["C6 a report was never posted"].append(name)
            if triage in ("muted", "resolved") and name in posted:
                self.broken["C10 a quiet report was posted"].append(name)
            marks = [
                it
                for it in self.r["marks"]
                if it[2] == each[-1][2]["rule"]
                and it[0] < instant(each[-1][2]["acknowledgedAt"]) + 16
            ]
            if triage in ("muted", "resolved", "regressed") and not marks:
                self.broken["C10 a report is marked with no mark"].append(name)
        self.n["gaps posted"] = len(gaps)
        entries = self.r["audit"]
        self.n["audit entries"], self.n["changes"] = len(entries), len(self.r["changes"])
        texts = [body["text"] for *_, path, body in self.r["changes"] if path == "sets/churn"]
        edits = sum(a != b for a, b in itertools.pairwise([None, *texts]))
        if (
            len(entries) < 500
            and (
                listed := sum(it.get("set") == "churn" and "appl" in it["action"] for it in entries)
            )
            != edits
        ):
            self.broken["S8 the audit's edits"].append(
                (listed, edits, collections.Counter(it["action"] for it in entries))
            )

    def stories(self):
        for sent, _, k, story in self.r["stories"]:
            self.n["stories"] += 1
            self.chain(f"story {k}", story)
            for line in story["verdicts"]:
                rule, base, outcome = line["rule"], line["rule"].split("-")[0], line["outcome"]
                self.n["story says " + outcome] += 1
                if (e := self.trigger(base, k)) and (
                    window := self.window_at(rule, e.t)
                ) is not None:
                    true = self.verdict(base, e, window)
                    if (
                        outcome == "held"
                        and true not in (None, UNSURE)
                        or outcome == "violated"
                        and true is None
                    ):
                        self.broken["T8 a story's verdict is wrong"].append(
                            (self.at(sent), rule, k, self.at(e.t), outcome, (rule, k) in self.told)
                        )

    def run(self, show=True):
        for part in (
            self.reports,
            self.answers,
            self.late_checks,
            self.counts,
            self.feeds,
            self.hooks,
            self.stories,
        ):
            part()
        if show:
            print("faults", dict(collections.Counter(it[1] for it in self.r["faults"])))
            print("requests", sum(self.r["calls"].values()), dict(self.n))
            causes = collections.defaultdict(list)
            for each in self.versions["gap"].values():
                causes[
                    each[-1][2]["cause"],
                    re.sub(r"\d+", "N", each[-1][2]["reason"]).split("(latest")[0][:70],
                ].append(each[-1][2])
            for cause, gaps in causes.items():
                print(
                    "  gaps",
                    len(gaps),
                    cause,
                    min(self.at(it["from"]) for it in gaps),
                    max(self.at(it["to"]) or 1e9 for it in gaps),
                    sum(bool(it.get("checkedLate")) for it in gaps),
                    "checked late",
                )
            for causes, cases in self.unreported.items():
                print(
                    "  unreported",
                    len(cases),
                    "under",
                    causes,
                    dict(collections.Counter(it[0] for it in cases)),
                    min(it[3] for it in cases),
                    max(it[3] for it in cases),
                )
            for name, cases in self.broken.items():
                print("BROKEN", name, len(cases), str(cases[:5])[:1500])
        return self.broken


if __name__ == "__main__":
    gc.disable()
    check = Check(pickle.loads(Path(sys.argv[1], "record").read_bytes()))
    for e in check.flows[int(sys.argv[2])] if sys.argv[2:] else ():
        print(check.at(e.t), *e[1:])
    sys.exit(1 if sys.argv[2:] or check.run() else 0)
