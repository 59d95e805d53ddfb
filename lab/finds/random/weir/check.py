#!/usr/bin/env python3
"""Holds the clients' record to the promises, and to Weir's own logs.

Usage, from the project's root: check.py FOLDER. With a KEY after it, it prints all about that key.
"""

import bisect
import collections
import gc
import itertools
import math
import pickle
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += ["lab/finds/random"]
import rules
from harness.script import instant
from record import covered_from, key_ranges
from rules import NAMES, SLACK, WINDOWS, oracle
from truth import Truth

PARTING = ("cut-peers", "cut-all", "pause", "pause-both", "freeze-both")
GROWING = ("events", "links", "matches")
Item = collections.namedtuple("Item", "position seen kind body")
Violation = collections.namedtuple("Violation", "rule event settled report")


class Cover:
    """The triggers that one version of a gap names."""

    def __init__(self, item):
        self.item, self.gap = item, item.body
        gap = self.gap
        self.keys = None if gap.get("keys") is None else {key.get("k") for key in gap["keys"]}
        self.start, self.end = instant(gap["from"]), instant(gap["to"]) if gap["to"] else math.inf
        self.nodes, self.ranges = gap.get("nodes"), gap.get("keyRanges")

    def has(self, e, lenient=True):
        by_key = self.keys and e.k in self.keys
        slack = (SLACK if by_key else 0.015) if lenient else (0 if by_key else -0.015)
        return (
            self.start - slack <= e.t + e.offset <= self.end + slack
            and not self.gap.get("beforeJoining")
            and (self.nodes is None or e.node in self.nodes)
            and (self.keys is None or e.k in self.keys or None in self.keys)
            and (self.ranges is None or range_of(e.k) in self.ranges)
        )


def range_of(key):
    return next(key_ranges({"k": key}))


def is_withdrawn(gap):
    """That of a class which has come. A reader who saw it close is not told that it has gone."""
    left = gap.get("checkedLate", {}).values()
    is_empty = gap["to"] == gap["from"] or (len(left) == 60 and not any(left))
    return gap["cause"] == "unknown-class" and is_empty


def is_own(rule):
    return rule.removesuffix("-b") in NAMES


class Check:
    def __init__(self, folder):
        self.record = record = pickle.loads(Path(folder, "record").read_bytes())
        self.broken, self.counts, self.origin = record["broken"], record["counts"], record["origin"]
        oracle.ORIGIN = self.origin
        self.versions = collections.defaultdict(dict)
        self.items = {position: Item(*it) for position, it in sorted(record["items"].items())}
        for item in self.items.values():
            self.versions[item.kind].setdefault(item.body["id"], []).append(item)
        self.truth = Truth(
            folder,
            record["killed"],
            [it[:2] for it in record["faults"] if it[2] == "node" and it[3] in PARTING],
        )
        own = {
            n: [(0, 0, e[0].body)]
            for n, e in self.versions["report"].items()
            if is_own(e[0].body["rule"])
        }
        oracle.take_cluster_time({"reports": own}, self.truth, self.broken)
        self.gaps = collections.defaultdict(list)
        for each in self.versions["gap"].values():
            covers = list(map(Cover, each))
            for name in each[-1].body["rules"]:
                self.gaps[name].append(covers)
        # A pause or a kill can fall between a line of the log and the agent's record of it.
        self.unsure = self.truth.twins | {
            e.k
            for e in self.truth.events
            for node, at in record["pauses"]
            if e.node == node and abs(at - e.t) < 0.04
        }
        # An exit stops a thread between the line of its send and the send.
        last = {e.life: e for e in self.truth.events}.values()
        self.unsent = [
            e
            for e in last
            if e.what == "send"
            and ("receive", e.id) not in self.truth.named
            and e.t > record["killed"][e.run] - 5
        ]
        self.unsure |= {e.k for e in self.unsent}
        self.deleted = {}
        for sent, done, ids in record["deletions"]:
            for name in ids:
                self.deleted.setdefault(name, (sent, done))
        self.outages = [it[:2] for it in record["faults"] if it[2] == "outage"]
        self.ends = sorted((instant(it[4]), it[3], it[0]) for it in record["ends"] if it[4])
        self.lowest = list(itertools.accumulate((it[1] for it in reversed(self.ends)), min))[::-1]
        through = record["final status"].get("deletedThrough")
        self.expired = instant(through) if through and "retention" in record else 0
        # Simulated entities name no cluster, so beside them no hand-off of a real one is followed.
        self.mixed = ("unreadable", "near-loss") if record.get("verify") else ()
        self.was_full = any(
            it[0].body["cause"] == "not-stored" for it in self.versions["gap"].values()
        )
        self.told, self.suspected, self.violations = {}, {}, []

    def at(self, time):
        time = instant(time) if isinstance(time, str) else time
        return time and round(time - self.origin, 2)

    def gap_text(self, gap):
        return (
            gap["id"][:14],
            gap["cause"],
            self.at(gap["from"]),
            self.at(gap["to"]),
            gap.get("nodes"),
        )

    def may_be_deleted(self, report):
        return report["id"] in self.deleted or instant(report["settledAt"]) <= self.expired

    def feed(self):
        record, broken = self.record, self.broken
        for kind, (monitor, final) in itertools.product(("report", "gap"), record["final"].items()):
            for name, each in self.versions[kind].items():
                shown = [it.position for it in each if it.seen < record["final at"]]
                if name in self.deleted and (kind, name) in final:
                    broken["P224 a deleted report is back"].append((monitor, name))
                elif final.get((kind, name), 0) < max(shown, default=0):
                    may_go = is_withdrawn if kind == "gap" else self.may_be_deleted
                    if not may_go(each[-1].body):
                        broken[f"P51 a {kind} is lost"].append((monitor, name))
        by_time = sorted((item.seen, item.position) for item in self.items.values())
        highest = list(itertools.accumulate((it for _, it in by_time), max, initial=0))
        for sent, _, monitor, position, _ in record["ends"]:
            if highest[bisect.bisect_left(by_time, (sent,))] > position:
                broken["P54 a stale read"].append((self.at(sent), monitor))
        for name, each in (self.versions["report"] | self.versions["gap"]).items():
            last = each[-1]
            if last.seen < record["final at"] and (
                last.kind == "gap" or not self.may_be_deleted(last.body)
            ):
                for reader in ("roamed", "streamed"):
                    if last.position not in record[reader]:
                        broken["P106 a reader lacks an item"].append((reader, name))
        for name, each in self.versions["report"].items():
            for old, new in itertools.pairwise(item.body for item in each):
                fixed = (old | new).keys() - {*GROWING, "triage"}
                changed = [it for it in fixed if old.get(it) != new.get(it)]
                changed += [it for it in GROWING for part in old[it] if part not in new[it]]
                if changed or (
                    new.get("triage") not in (None, "regressed") and not old.get("triage")
                ):
                    broken["P53 a report changed"].append((name, changed))
        for name, each in self.versions["gap"].items():
            for old, new in itertools.pairwise(item.body for item in each):
                if old["to"] and not new["to"]:
                    broken["a closed gap opens again"].append(self.gap_text(old))
            if not each[-1].body["to"] and all(
                it["state"] != "silent" for it in record["final status"]["nodes"]
            ):
                broken["P37 a gap stays open"].append(
                    (*self.gap_text(each[-1].body), each[-1].body["reason"])
                )
        by_key = collections.defaultdict(list)
        for each in self.versions["report"].values():
            by_key[each[0].body["bindings"].get("k")].append(each[0])
        for sent, answered, key, ids in record["searches"]:
            self.counts["searches"] += 1
            for item in by_key[key]:
                name = item.body["id"]
                asked, done = self.deleted.get(name, (math.inf, math.inf))
                kept = answered < asked and instant(item.body["settledAt"]) > self.expired
                if (item.seen < sent and kept and name not in ids) or (done < sent and name in ids):
                    broken["P101 a search is wrong"].append((self.at(sent), key, name))
        status, listed = record["final status"], record["final reports"]
        sizes = {
            status["reports"],
            len(listed),
            len(set(listed)),
            sum(it["count"] for it in record["final groups"]),
        }
        if len(sizes) > 1 and "retention" not in record:
            broken["P109 the totals of reports differ"].append(sizes)

    def chain(self, name, chain, settled=False):
        """Only a report's steps are `settled`. Any other step of B or C may yet be withdrawn."""
        truth, real = self.truth, {}
        for shown in chain["events"]:
            number = (shown.get("fields") or {}).get("id")
            e = truth.named.get((shown["kind"], number))
            may_stash = (
                not settled
                and shown["kind"] == "receive"
                and (shown.get("actor") or "")[:2] in ("B/", "C/")
            )
            if may_stash and (
                number in truth.stashed
                and (not e or instant(shown["time"]) < e.t + e.offset - 0.05)
            ):
                continue
            if e:
                real[shown["id"]] = e
                if e.node != shown["node"] or not shown["message"].endswith(e.type):
                    self.broken["B1 a false event"].append((name, shown, e))
            elif shown["kind"] == "stop" and (shown.get("actor") or "").startswith("Kid/"):
                if stops := truth.find("Kid stops -", int(shown["actor"][4:])):
                    real[shown["id"]] = stops[0]
                else:
                    self.broken["B1 an event that never was"].append((name, shown))
            elif (
                number and shown["kind"] in ("send", "receive") and shown["node"].startswith("mill")
            ):
                if all(
                    abs(instant(shown["time"]) - it) > 1 for it in self.record["killed"].values()
                ):
                    self.broken["B1 an event that never was"].append((name, shown))
        for link in chain["links"]:
            a, b = real.get(link["from"]), real.get(link["to"])
            if a and b and a is not b:
                self.counts["links"] += 1
                direct = (
                    a.id == b.id and a.what == "send"
                    if link["kind"] == "message"
                    else a.actor == b.actor
                )
                if link["kind"] == "found-gone":
                    self.counts["found-gone links"] += 1
                    direct = a.what == "stop"
                if not (direct or "Wait" in (a.type, b.type)) or not truth.before(a, b):
                    self.broken[
                        "B1 a false link" + " (twins)" * (a.k in truth.twins or b.k in truth.twins)
                    ].append((name, link["kind"], a, b))
        return real

    def verdicts(self, name, e, window):
        return self.truth.verdicts(name, e, window)

    def is_judged(self, name, key):
        return key not in self.unsure and self.truth.history_is_true(name, key)

    def reports(self):
        truth, identities = self.truth, set()
        for name, each in self.versions["report"].items():
            report = each[-1].body
            rule, base, window = (
                report["rule"],
                report["rule"].removesuffix("-b"),
                rules.window_of(report),
            )
            if not is_own(rule):
                continue
            self.counts["reports"] += 1
            real = self.chain(name, report, True)
            if not (e := real.get(report["trigger"])):
                continue
            self.told.setdefault((rule, e), each[0])
            identity = rule, window, e, base == "conc" and real.get(report["matches"][0])
            if identity in identities:
                self.broken["P52 two ids for one violation"].append((name, rule, e))
            identities.add(identity)
            cause, shown = e, set(real.values())
            while cause and report["complete"]:
                if cause not in shown and cause.type != "Wait":
                    self.broken["P21 a complete chain lacks a cause"].append(
                        (name, rule, e.k, cause)
                    )
                    break
                cause = truth.named.get(
                    ("send", cause.id) if cause.what == "receive" else ("receive", cause.cause)
                )
            if truth.history_is_true(base, e.k) and (e.k not in self.unsure or e.k in truth.twins):
                if e not in truth.triggers(base, e.k) or not any(self.verdicts(base, e, window)):
                    self.broken["B1 a false report" + " (twins)" * (e.k in truth.twins)].append(
                        (name, rule, window, e.k, e)
                    )
                elif (
                    base == "idle" and min(filter(None, self.verdicts(base, e, window))) > e.t + 1e8
                ):
                    self.broken["B1 a report of an open match"].append(
                        (name, rule, e.k, e, e.k in truth.twins)
                    )

    def suspects(self):
        final = {it["id"] for it in self.record["final suspects"]}
        for name, each in self.versions["suspect"].items():
            suspect = each[-1].body
            rule, base = suspect["rule"], suspect["rule"].removesuffix("-b")
            cleared, reported = name in self.versions["cleared"], name in self.versions["report"]
            self.counts["suspects"] += 1
            self.counts["suspects cleared"] += cleared
            self.counts["suspects reported"] += reported
            if cleared and reported:
                self.broken["P260 a suspect is both cleared and reported"].append(
                    (name, rule, suspect["bindings"])
                )
            if (
                (cleared or reported) == (name in final)
                and each[0].seen < self.record["final at"]
                and not self.may_be_deleted(suspect)
            ):
                self.broken["P260 a suspect's end is not told rightly"].append(
                    (name, rule, cleared, reported)
                )
            if is_own(rule) and (e := self.chain(name, suspect).get(suspect["trigger"])):
                self.suspected[rule, e] = suspect
                if self.is_judged(base, e.k) and base != "conc":
                    true = e in self.truth.triggers(base, e.k) and all(
                        self.verdicts(base, e, rules.window_of(suspect))
                    )
                    if cleared and true:
                        self.broken["P26 a violation was cleared"].append(
                            (name, rule, e.k, e, reported)
                        )
                    self.counts["suspects that stay"] += name in final

    def windows_at(self, rule, e):
        """Each window that may have been in force at the trigger. None stands for no rule."""
        edits = self.record["edits"]
        if not rule.endswith("-b"):
            return {WINDOWS[rule]}
        found = {None} if not edits or e.t < edits[0][1] + 0.1 else set()
        for n, (sent, _, state) in enumerate(edits):
            if sent - 0.1 <= e.t and (n + 1 == len(edits) or e.t <= edits[n + 1][1] + 0.1):
                found.add(state.get(rule, [None])[0])
        return found

    def find_violations(self):
        self.triggers = collections.defaultdict(list)
        self.true_counts = collections.defaultdict(collections.Counter)
        for key, name in itertools.product(list(self.truth.by_key), NAMES):
            judged = self.is_judged(name, key)
            for e, rule in itertools.product(self.truth.triggers(name, key), (name, name + "-b")):
                windows = self.windows_at(rule, e)
                if None in windows:
                    continue
                self.counts["triggers"] += 1
                self.triggers[rule].append(e)
                self.true_counts[rule]["triggers"] += 1
                settled = (
                    [it for window in windows for it in self.verdicts(name, e, window)]
                    if judged
                    else [0]
                )
                if all(settled) and max(settled) < self.ends[-1][0] - 1:
                    self.true_counts[rule]["violated"] += 1
                    self.violations.append(
                        Violation(rule, e, max(settled), self.told.get((rule, e)))
                    )

    def answers(self):
        self.unreported = collections.Counter()
        for rule, e, settled, report in self.violations:
            self.counts["violations"] += 1
            self.counts["violations reported"] += bool(report)
            due = self.lowest[bisect.bisect_left(self.ends, (settled + e.offset + 0.05,))]
            if report and report.position <= due and report.seen < settled + 10:
                continue
            pair = [e, *self.truth.find("B sends Y", e.k)] if rule.startswith("conc") else [e]
            answers = [[(report.position, True)]] if report else []
            for covers in self.gaps[rule]:
                if covers[-1].start - 7 < e.t and (
                    covers[-1].keys is None or e.k in covers[-1].keys
                ):
                    answers.append([(it.item.position, any(map(it.has, pair))) for it in covers])
            first = self.items.get(covered_from(answers))
            case = rule, e.k, e, f"settled {self.at(settled)}"
            if not first:
                if settled > self.expired:
                    self.broken["B2 a silent miss"].append(case)
                continue
            if not report:
                self.unreported[first.body["cause"]] += 1
            told = f"a {first.body.get('cause', first.kind)} after {first.seen - settled:.1f} s"
            if first.position > due:
                self.broken["P29 checkedThrough passed a violation"].append((*case, told))
            if first.seen > settled + 10.3 and not any(
                a - 10 < settled < b + 30 for a, b in self.outages
            ):
                # A read that began after the 10 s, and lacked the answer, rules out a slow client.
                proved = any(
                    it[0] > settled + 10 and it[3] < first.position for it in self.record["ends"]
                )
                self.broken[
                    "B2 a late answer" if proved else "B2 an answer that was seen late"
                ].append((*case, told))

    def was_lost(self, violation):
        """Nobody can count a trigger whose own record was lost. Its node's gap speaks for it."""
        return any(
            last.gap["cause"] == "node-silent"
            and last.nodes
            and not last.gap.get("checkedLate")
            and last.has(violation.event)
            for *_, last in self.gaps[violation.rule]
        )

    def checked_late(self):
        by_range = collections.defaultdict(list)
        for it in self.violations:
            if not it.rule.endswith("-b") and it.settled > self.expired:
                by_range[range_of(it.event.k)].append(it)
        for each in self.versions["gap"].values():
            done = set()
            for item in each:
                cover = Cover(item)
                for part, left in item.body.get("checkedLate", {}).items():
                    if (part, left) in done:
                        continue
                    done.add((part, left))
                    self.counts["ranges checked late"] += 1
                    under = [
                        it
                        for it in by_range[int(part)]
                        if it.rule in item.body["rules"] and cover.has(it.event, False)
                    ]
                    under = [it for it in under if it.settled < min(item.seen - 10, cover.end)]
                    lacking = [
                        it for it in under if not it.report or it.report.position > item.position
                    ]
                    if len(lacking) > left:
                        lacking = [it for it in lacking if not self.was_lost(it)]
                    if len(lacking) > left:
                        never = (
                            sum(not it.report for it in lacking)
                            > each[-1].body["checkedLate"][part]
                        )
                        what = (
                            "P43 checkedLate is untrue"
                            if never
                            else "P43 checkedLate comes before its reports"
                        )
                        self.broken[what].append(
                            (
                                *self.gap_text(item.body),
                                self.at(item.seen),
                                part,
                                left,
                                len(lacking),
                                lacking[0].rule,
                                lacking[0].event.k,
                                lacking[0].event,
                            )
                        )

    def past_gaps(self):
        """A gap that is new to time which was shown as checked over 10 s before."""
        shown = sorted((it[1], instant(it[4]), it[3]) for it in self.record["ends"] if it[4])
        passed = list(itertools.accumulate((it[1] for it in shown), max, initial=0))
        absent = sorted((it[3], it[0]) for it in self.record["ends"])
        latest = list(itertools.accumulate((it[1] for it in absent), max, initial=0))
        for each in self.versions["gap"].values():
            start = math.inf
            for item in each:
                gap = item.body
                if instant(gap["from"]) < start and all(map(is_own, gap["rules"])):
                    start, stored = (
                        instant(gap["from"]),
                        latest[bisect.bisect_left(absent, (item.position,))],
                    )
                    through = passed[bisect.bisect(shown, (stored - 10,))]
                    over = through - max(map(rules.reach, gap["rules"])) - start
                    self.counts["gaps that reach too far back"] += over > 1
                    if over > 1 and (healthy := next(self.healthy_under(item, through), None)):
                        self.broken["P35 a gap for a trigger that was shown as healthy"].append(
                            (
                                *self.gap_text(gap),
                                healthy,
                                f"stored {self.at(stored)}, {over:.1f} s too far",
                                gap["reason"],
                            )
                        )

    def healthy_under(self, item, through):
        """The gap's triggers that were settled by then, and had neither a report nor a gap before."""
        cover = Cover(item)
        for rule in item.body["rules"]:
            for e in self.triggers[rule]:
                if (
                    e.t + rules.reach(rule) < through - 1
                    and cover.has(e, False)
                    and (rule, e) not in self.told
                ):
                    earlier = (
                        [it for it in each if it.item.position < item.position]
                        for each in self.gaps[rule]
                    )
                    if not any(each and each[-1].has(e) for each in earlier):
                        yield rule, e.k, e

    def status(self):
        record, broken = self.record, self.broken
        answered = sorted(
            (it[1], instant(it[3]["checkedThrough"]))
            for it in record["statuses"]
            if it[3]["checkedThrough"] and "problem" not in it[3]
        )
        for (a, _), (b, through) in itertools.pairwise(
            zip((it[0] for it in answered), itertools.accumulate((it[1] for it in answered), max))
        ):
            if b - through > 10.7 and not any(x < b < y + 30 for x, y in self.outages):
                broken["P30 checkedThrough is over 10 s old"].append(
                    (self.at(b), round(b - through, 1))
                )
        for _, _, monitor, status in record["statuses"]:
            for shown in status["monitors"]:
                if shown[6] or shown[7]:
                    broken["an internal error"] = [shown]
        reported = collections.Counter()
        for rule, _ in {
            (e[0].body["rule"], e[0].body["trigger"]) for e in self.versions["report"].values()
        }:
            reported[rule] += 1
        # A handler that was about to stash when its JVM ended counts, as unchecked.
        cut_short = sum(
            t > record["killed"][run] - 17 and ("receive", n) not in self.truth.named
            for n, (t, run) in self.truth.stashed.items()
        )
        lossy = any(
            it[2] == "node" and re.match("kill|off|lose|freeze|term-cut", it[3])
            for it in record["faults"]
        )
        lossy |= any(
            it[2] == "outage" and not it[3].startswith(("pause", "split"))
            for it in record["faults"]
        )
        for rule in record["final status"]["rules"]:
            name, counts = rule["name"], rule["counts"]
            if name in NAMES:
                true = self.true_counts[name]
                case = (
                    name,
                    *(f"{it} {counts[it]}" for it in "triggers held violated unchecked".split()),
                    dict(true),
                    f"reported {reported[name]}",
                )
                if (
                    counts["triggers"] > true["triggers"] + 2 * lossy + cut_short
                    and not name.endswith("seq")
                    or (
                        counts["triggers"] < true["triggers"] - len(self.unsent)
                        and not name.endswith("seq")
                        and not lossy
                    )
                ):
                    broken["P27 the count of triggers is wrong"].append(case)
                if counts["held"] > true["triggers"] - true["violated"]:
                    broken["P27 too many are counted as held"].append(case)
                if counts["violated"] != reported[name] and not self.expired and not self.was_full:
                    broken["P27 the count of violated is wrong"].append(case)
                rest = (
                    counts["triggers"] - counts["held"] - counts["violated"] - counts["unchecked"]
                )
                if rest < 0 or (rest and name not in ("idle", "hfol", "long")):
                    broken["P27 the counts do not add up"].append(case)
        last = {}
        for sent, _, monitor, values in record["metrics"]:
            for name, value in values.items() if values.get("causeline_ready") else ():
                if (
                    value < last.get((monitor, name), 0)
                    and "-b" not in name
                    and "webhook" not in name
                ):
                    broken["P271 a counter falls"].append(
                        (self.at(sent), monitor, name, last[monitor, name], value)
                    )
                last[monitor, name] = value
        stored = collections.Counter(
            e[0].body["rule"] for e in self.versions["report"].values() if e[0].seen < sent + 0.5
        )
        for name in set(NAMES) - {"long", rules.GROWS}:  # One that waited counts in both.
            counted = sum(v for n, v in values.items() if f'"{name}"' in n and "report" in n)
            if counted != stored[name] and values.get("causeline_ready"):
                broken["P271 reported_total is wrong"].append((name, counted, stored[name]))

    def stories(self):
        for sent, answered, monitor, key, actor, story in self.record["stories"]:
            self.counts["stories"] += 1
            real, about = self.chain(f"story of {key}", story), (
                self.at(sent),
                monitor,
                actor or key,
            )
            if key in self.unsure:
                continue
            losses = [
                (instant(it["from"]), instant(it.get("to") or story["to"]), it.get("nodes"))
                for it in story["losses"]
            ]
            start, end = instant(story["from"]) + SLACK, instant(story["to"]) - SLACK
            start = max(start, instant(story.get("recordsFrom") or story["from"]) + SLACK)
            for e in set(self.truth.by_key.get(key, ())) - set(real.values()):
                time = e.t + e.offset
                lost = any(
                    a - SLACK <= time <= b + SLACK and e.node in (nodes or [e.node])
                    for a, b, nodes in losses
                )
                unnamed = (
                    e.what == "stop"
                    or e.id in self.truth.probes
                    or e.what == "send"
                    and e.type not in "XY"
                )
                unnamed |= (
                    e.what == "receive"
                    and e.actor[0] in "BC"
                    and any("may yet stash" in it for it in story["notes"])
                )
                if start < time < end and not lost and not unnamed and actor in (None, e.actor):
                    self.broken["P256 a story hides an event"].append(
                        (*about, e, f"until {self.at(end)}")
                    )
            for verdict in story["verdicts"]:
                rule, outcome, e = verdict["rule"], verdict["outcome"], real.get(verdict["trigger"])
                base = rule.removesuffix("-b")
                if not e or not is_own(rule) or not self.is_judged(base, e.k):
                    continue
                self.counts["verdicts of stories"] += 1
                report, case = self.told.get((rule, e)), (*about, rule, outcome, e)
                true = [
                    it
                    for w in self.windows_at(rule, e) - {None}
                    for it in self.verdicts(base, e, w)
                ]
                if (
                    outcome in ("held", "not-violated")
                    and true
                    and all(true)
                    and e in self.truth.triggers(base, e.k)
                ):
                    self.broken[
                        "P255 a story says held of a violation"
                        if max(true) < e.t + 1e8
                        else "P255 a story says held of an open match"
                    ].append(case)
                elif outcome == "violated" and true and not any(true) and base != "conc":
                    self.broken["P255 a story says violated falsely"].append(case)
                elif (
                    report
                    and report.seen < sent
                    and outcome != "violated"
                    and not self.may_be_deleted(report.body)
                ):
                    self.broken["P255 a story lacks a report"].append(case)

    def teams(self):
        record = self.record
        for name, each in self.versions["gap"].items():
            gap = each[-1].body
            if (
                gap["cause"] in ("rule-changed", "rule-off")
                and set(NAMES) & set(gap["rules"])
                and "fleet" not in record["changes"]
            ):
                self.broken["P239 an edit gave another set a gap"].append(
                    (*self.gap_text(gap), gap["rules"][:4], gap["reason"])
                )
        for name, each in self.versions["report"].items():
            report, stored = each[-1].body, instant(each[-1].body["acknowledgedAt"])
            triage, rule = report.get("triage"), report["rule"]
            marks = [it for it in record["mutes"] if it[0] == record["groups"].get(name)]
            for verb, states in (("mute", ["muted"]), ("resolve", ["resolved", "regressed"])):
                must = any(it[1] == verb and it[3] + 0.3 < stored < it[4] - 0.3 for it in marks)
                may = any(
                    it[1] == verb and it[2] < each[0].seen and stored < it[5] + 0.3 for it in marks
                )
                if (
                    not must <= (triage in states) <= may
                    and not self.expired
                    and rule != rules.GROWS
                ):
                    self.broken["P248 a wrong triage"].append((name, triage, self.at(stored)))
            self.counts["reports that waited"] += each[0].body.get("triage") == "waiting"
            if (
                triage == "waiting"
                and stored < record["final at"]
                and not self.may_be_deleted(report)
            ):
                self.broken["P250 a report waits for good"].append((name, self.at(stored)))
            self.counts["quiet reports"] += triage in ("muted", "resolved", "shadow")
            edits, shadows = record["edits"], {rule == rules.SHADOW}
            if rule.endswith("-b"):
                shadows = {
                    state.get(rule, (0, None))[1]
                    for n, (sent, _, state) in enumerate(edits)
                    if sent - 0.3 < each[0].seen
                    and (n + 1 == len(edits) or stored < edits[n + 1][1] + 0.3)
                }
            if None not in shadows and (triage == "shadow") not in shadows:
                self.broken["P246 a wrong shadow"].append((name, rule, triage, self.at(stored)))

    def webhooks(self):
        record = self.record
        for hook in ("all", "left", *["right"] * bool(record.get("late hook"))):
            posts = [body for _, path, body in record["posts"] if path == hook]
            ids, suspects = (
                {it for body in posts for group in body.get(part, ()) for it in group["ids"]}
                for part in ("reports", "suspects")
            )
            cleared = {it for body in posts for it in body.get("cleared", ())}
            gaps = {it["id"]: it for body in posts for it in body["gaps"]}
            self.counts["reports posted"] += len(ids)
            alerting = set(rules.STABLE.get(hook, NAMES)) - {rules.SHADOW}
            for name, each in self.versions["report"].items():
                report = each[-1].body
                due = report.get("triage") in (None, "regressed") and (
                    hook == "all" or report["rule"] in alerting
                )
                if (
                    (name in ids) != due
                    and each[-1].seen < record["final at"]
                    and not (due and self.may_be_deleted(report))
                ):
                    self.broken[
                        "P112 a webhook lacks a report"
                        if due
                        else "P268 a webhook got a wrong report"
                    ].append((hook, name, report["rule"], self.at(each[-1].seen)))
            for name, each in self.versions["gap"].items():
                gap = each[-1].body
                if alerting & set(gap["rules"]) and each[-1].seen < record["final at"]:
                    if is_withdrawn(gap) and (name not in gaps or gaps[name]["to"]):
                        continue
                    if name not in gaps:
                        self.broken["P113 a webhook lacks a gap"].append(
                            (hook, *self.gap_text(gap), self.at(each[-1].seen))
                        )
                    elif gap["to"] and not gaps[name]["to"]:
                        self.broken["P113 a webhook lacks a gap's end"].append(
                            (hook, *self.gap_text(gap))
                        )
                    elif gap["to"] and any(
                        gaps[name].get(it) != gap.get(it) for it in ("from", "to", "rules")
                    ):
                        self.broken["P113 a webhook lacks a gap's growth"].append(
                            (hook, *self.gap_text(gap), self.gap_text(gaps[name]))
                        )
            for suspect in record["final suspects"]:
                if suspect["rule"] in alerting and suspect["id"] not in suspects:
                    self.broken["P269 a webhook lacks a suspect"].append(
                        (hook, suspect["id"], suspect["rule"])
                    )
            for name in suspects & self.versions["cleared"].keys() - cleared:
                self.broken["P269 a webhook lacks a clearing"].append(
                    (hook, name, self.versions["cleared"][name][0].body["rule"])
                )

    def needless_gaps(self):
        if all(it[2] != "node" for it in self.record["faults"]):
            for rule, e, _, report in self.violations:
                if (
                    not report
                    and rule in NAMES
                    and rule not in ("conc", "hfol")
                    and e.t < self.record["stopped at"] - 26
                ):
                    causes = {it[-1].gap["cause"] for it in self.gaps[rule] if it[-1].has(e)}
                    if not causes & {"close-call", "hand-off", "not-stored", *self.mixed}:
                        self.broken["P216 no report though no node failed"].append(
                            (rule, e.k, e, causes)
                        )
        if all(it[2] == "monitor" for it in self.record["faults"]):
            for each in self.versions["gap"].values():
                gap = each[-1].body
                if gap["cause"] not in (
                    "close-call",
                    "hand-off",
                    "outside-history",
                    *self.mixed,
                ) and not all(it.endswith("-b") for it in gap["rules"]):
                    self.broken["P32 a gap though only two monitors failed"].append(
                        (*self.gap_text(gap), gap["rules"][:2], gap["reason"])
                    )

    def run(self):
        parts = "feed reports suspects find_violations answers checked_late past_gaps status stories teams webhooks needless_gaps"
        for part in parts.split():
            getattr(self, part)()
        print(
            "faults:",
            dict(
                collections.Counter(
                    it[2] for it in self.record["faults"] if it[3] not in ("ended", "witness")
                )
            ),
        )
        print(
            "gaps:",
            dict(collections.Counter(e[-1].body["cause"] for e in self.versions["gap"].values())),
        )
        print("violations with only a gap:", dict(self.unreported))
        print(dict(self.counts), "keys not judged:", len(self.unsure), "of", len(self.truth.by_key))
        verdict = self.record.get("verify") or {}
        shown = (
            "messages violations reported missed false falseLinks shortChains late delayMaxMs error"
        )
        print(
            "the simulator's verdict:", {it: verdict[it] for it in shown.split() if it in verdict}
        )
        for name in ("missed", "false", "falseLinks", "shortChains", "late"):
            if verdict.get(name) and not (name == "late" and self.outages):
                self.broken[f"the simulator's verdict: {name}"] += [
                    verdict[name],
                    verdict["lateSpans"],
                    *(it for it in verdict["details"] if "no longer served" not in it),
                ]
        for promise, cases in self.broken.items():
            print("BROKEN:", promise, len(cases))
            for case in cases[:: len(cases) // 5 + 1]:
                print("   ", str(case)[:330])
        print("Broken:", ", ".join(self.broken) or "nothing")
        return int(bool(self.broken))

    def show(self, key):
        print(*self.truth.by_key[key], sep="\n")
        print("range", range_of(key), "twins" * (key in self.truth.twins))
        said = set()
        for item in self.items.values():
            late = item.body.get("checkedLate", {}).get(str(range_of(key)))
            if (mark := (item.kind, item.body["id"], late)) in said:
                continue
            if item.body.get("bindings", {}).get("k") == key:
                trigger = self.chain("", item.body).get(item.body["trigger"])
                print(
                    self.at(item.seen),
                    item.kind,
                    item.body["id"],
                    item.body["rule"],
                    trigger,
                    item.body.get("hangsOn", ""),
                )
                said.add(mark)
            elif item.kind == "cleared" and ("suspect", item.body["id"], None) in said:
                print(self.at(item.seen), "cleared", item.body["id"])
            elif {"k": key} in (item.body.get("keys") or ()):
                print(
                    self.at(item.seen),
                    self.gap_text(item.body),
                    item.body["rules"],
                    "left",
                    late,
                    item.body["reason"],
                )
                said.add(mark)


if __name__ == "__main__":
    gc.disable()
    check = Check(sys.argv[1])
    sys.exit(check.show(int(sys.argv[2])) if sys.argv[2:] else check.run())
