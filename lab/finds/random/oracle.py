"""Works out every verdict from Mill's own logs, and holds a record of reports and gaps to them.

Usage: oracle.py FOLDER checks a run of mill-faults.py again. With a KEY, it prints that key's events.
"""

import bisect
import collections
import pickle
import re
import statistics
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from record import key_ranges
from harness.script import instant

HISTORY = "history from any receives Begin(k: k)"
UNTIL = HISTORY + " until any receives End(k: k)"
# name: history, when, clause. W stands for the window, which edits change.
RULES = {
    "pre": ("", "B sends Z", "must be preceded by any receives X within W"),
    "npre": ("", "C sends Z", "must not be preceded by B receives Y within W"),
    "caused": ("", "C receives Z", "must be caused by any sends X within W"),
    "ncaused": ("", "B receives X", "must not be caused by C sends Y within W"),
    "fol": ("", "A receives X", "must be followed by any sends Y within W"),
    "nfol": ("", "B receives Y", "must not be followed by C receives X within W"),
    "cause": ("", "B sends X", "must cause any receives Z within W"),
    "ncause": ("", "A sends Y", "must not cause 2 of any receives Z within W"),
    "conc": ("", "A sends Z", "must not be concurrent with B sends Y within W"),
    "steps": ("", "C sends X", "must be followed by B(k) sends Y within 2 steps or W"),
    "two": ("", "C receives Y", "must be preceded by 2 of any sends X within W"),
    "unless": (
        "",
        "A receives Z",
        "must not be preceded by any sends X unless any receives Y between within W",
    ),
    "through": ("", "C sends Y", "must be preceded by A receives Begin through A(k) within W"),
    "seq": ("", "A sends X then B receives Z", "must be followed by any receives Y within W"),
    "hseq": (HISTORY, "A sends X then B receives Z", "must be followed by any receives Y within W"),
    "hpre": (HISTORY, "B sends Y", "must be preceded by any receives Z"),
    "hnpre": (UNTIL, "A sends X", "must not be preceded by C receives Z"),
    "hfol": (UNTIL, "C receives X", "must be followed by any receives Y"),
}
# With no history, their sequence may have begun in any earlier loss. `hseq` has one, and must heal.
ENDLESS = {"seq", "seq-b"}
LOSE_NOTHING = {"behind", "close-call", "slow-search"}
# Seconds by which the log's times and the agent's may differ.
SLACK = 0.12


def rule_text(name, window, extra=""):
    history, when, clause = RULES[name.removesuffix("-b")]
    keyed = lambda text: re.sub(r"((?:sends|receives) \w+)", r"\1(k: k)", text)
    return f"rule {name} {{\n  {history}\n  when {keyed(when)}\n  {extra}\n  {keyed(clause).replace('W', f'{window}s')}\n}}\n"


class Event:
    __slots__ = "t what actor life type k id cause node run prev order offset".split()

    def __repr__(self):
        return f"{self.t - ORIGIN:.3f} {self.node}#{self.run} {self.actor}@{self.life} {self.what} {self.type} {self.id} <{self.cause}"


ORIGIN = 0


class Truth:
    """The logged events, and their orders. Keys whose entity lived twice at once are twins."""

    def __init__(self, folder, killed):
        self.by_key, self.named, lives = (
            collections.defaultdict(list),
            {},
            collections.defaultdict(list),
        )
        for path in Path(folder).glob("truth-*"):
            _, node, run = path.name.split("-")
            for line in path.read_text().split("\n")[:-1]:
                t, what, actor, life, kind, k, number, cause = line.split()
                e = Event()
                e.t, e.what, e.actor, e.life, e.type = int(t) / 1e6, what, actor, int(life), kind
                e.k, e.id, e.cause, e.node, e.run = (
                    int(k),
                    int(number),
                    int(cause),
                    f"mill-{node}",
                    int(run),
                )
                own = lives[e.life]
                e.prev, e.order = own[-1] if own else None, len(own)
                own.append(e)
                if e.k:
                    self.by_key[e.k].append(e)
                    self.named[what, e.id] = e
        self.events = [e for own in lives.values() for e in own]
        actors, self.twins, self.steps = (
            collections.defaultdict(list),
            set(),
            collections.defaultdict(list),
        )
        for own in lives.values():
            actors[own[0].actor].append(own)
        for actor, each in actors.items():
            each.sort(key=lambda own: own[0].t)
            self.steps[actor] = [e for own in each for e in own if e.what == "receive"]
            for old, new in zip(each, each[1:]):
                end = old[-1].t if old[-1].what == "stop" else killed.get(old[0].run, 1e18)
                if end < new[0].t:
                    new[0].prev = old[-1]
                else:
                    self.twins.add(int(actor.split("/")[1]))
        for events in self.by_key.values():
            events.sort(key=lambda e: e.t)

    def before(self, a, b, allowed=None):
        todo, seen = [b], set()
        while todo and a is not b:
            e = todo.pop()
            for p in (e.prev, self.named.get(("send", e.id)) if e.what == "receive" else None):
                if p is a:
                    return True
                if p and p.t >= a.t and id(p) not in seen and (not allowed or p.actor in allowed):
                    seen.add(id(p))
                    todo.append(p)
        return False

    def causes(self, a, b):
        while b:
            b = self.named.get(("send", b.id) if b.what == "receive" else ("receive", b.cause))
            if b is a:
                return True
        return False

    def find(self, pattern, k):
        actor, verb, kind = pattern.split()
        actor = actor.removesuffix("(k)")
        return [
            e
            for e in self.by_key[k]
            if e.type == kind
            and e.what == verb[:-1]
            and (actor == "any" or e.actor.startswith(actor + "/"))
        ]

    def triggers(self, name, k):
        *first, last = RULES[name][1].split(" then ")
        return [
            e
            for e in self.find(last, k)
            if not first or any(self.before(p, e) for p in self.find(first[0], k))
        ]

    def violated(self, name, e, window):
        """When the violation is settled, or None if the clause holds."""
        clause = RULES[name][2]
        m = re.match(
            r"must (not )?(be preceded by|be caused by|be followed by|cause|be concurrent with) (?:(\d) of )?(\S+ \S+ \S+)",
            clause,
        )
        negated, relation, count = m[1], m[2], int(m[3] or 1)
        window = window if "W" in clause else 1e9
        found = [x for x in self.find(m[4], e.k) if x is not e and abs(x.t - e.t) <= window]
        end = e.t + window
        if "preceded" in relation:
            found = [
                x
                for x in found
                if self.before(
                    x, e, {x.actor, e.actor, f"A/{e.k}"} if "through" in clause else None
                )
            ]
        elif "caused" in relation:
            found = [x for x in found if self.causes(x, e)]
        elif "followed" in relation:
            found = [x for x in found if self.before(e, x)]
        elif relation == "cause":
            found = [x for x in found if self.causes(e, x)]
        else:
            found = [x for x in found if not self.before(x, e) and not self.before(e, x)]
        if "unless" in clause:
            found = [
                x
                for x in found
                if not any(
                    self.before(x, q) and self.before(q, e)
                    for q in self.find("any receives Y", e.k)
                )
            ]
        if "steps" in clause:
            later = [s for s in self.steps[f"{m[4][0]}/{e.k}"] if self.before(e, s)]
            if len(later) > 2:
                found, end = [x for x in found if x.t < later[2].t], min(end, later[2].t)
        if name == "hfol":
            end = min((x.t for x in self.find("any receives End", e.k)), default=1e18)
        if negated:
            return max(e.t, found[count - 1].t) if len(found) >= count else None
        return (
            None
            if len(found) >= count
            else e.t
            if "ed by" in relation and "followed" not in relation
            else end
        )

    def history_is_true(self, name, k):
        events = [e for e in self.by_key[k] if e.actor[:4] != "root"]
        return "until" not in RULES[name][0] or not any(
            e.type == "End" and x.t > e.t - SLACK and x is not e
            for e in events
            if e.type == "End"
            for x in events
        )


def take_cluster_time(record, truth, broken):
    """Moves the logs to the cluster's time, which each start of all monitors sets anew."""
    offsets = sorted(
        (e.t, instant(x["time"]) - e.t)
        for each in record["reports"].values()
        for x in each[0][2]["events"]
        if x["id"] == each[0][2]["trigger"]
        and (e := truth.named.get((x["kind"], (x.get("fields") or {}).get("id"))))
    )
    for e in truth.events if offsets else ():
        at = bisect.bisect(offsets, (e.t,))
        e.offset = statistics.median(offset for _, offset in offsets[max(0, at - 10) : at + 10])
        if abs(e.offset) > SLACK:
            broken["the cluster's time is off"].append((e, e.offset))


def covers(gap, rule, e):
    slack = SLACK if str(e.k) in gap["_keys"] else 0.01  # A gap by key is only a few ms wide.
    return (
        rule in gap["rules"]
        and gap["_from"] - slack <= e.t + e.offset <= gap["_to"] + slack
        and not gap.get("beforeJoining")
        and (gap.get("nodes") is None or e.node in gap["nodes"])
        and (gap.get("keyRanges") is None or next(key_ranges({"k": e.k})) in gap["keyRanges"])
        and (gap.get("keys") is None or str(e.k) in gap["_keys"] or "None" in gap["_keys"])
    )


def gaps_by_rule(record):
    gaps = collections.defaultdict(list)
    for each in record["gaps"].values():
        for position, seen, gap in each:
            gap.update(
                _from=instant(gap["from"]),
                _to=instant(gap["to"]) if gap["to"] else 1e18,
                _keys={str(key.get("k")) for key in gap.get("keys") or []},
            )
        for rule in each[-1][2]["rules"]:
            gaps[rule].append(each)
    return gaps


def check_reports(record, truth, broken, figures):
    """Checks that each report is true, and returns where and when each trigger was first told."""
    told = {}
    for each in record["reports"].values():
        (position, seen, _), report = each[0], each[-1][2]
        rule, name = report["rule"], report["rule"].removesuffix("-b")
        real = {
            x["id"]: truth.named.get((x["kind"], (x.get("fields") or {}).get("id")))
            for x in report["events"]
        }
        for x in report["events"]:
            e = real[x["id"]]
            if (
                e
                and (e.node != x["node"] or e.type != x["message"].split("$")[-1].split(".")[-1])
                and e.type != "Wait"
            ):
                broken["B1 false event"].append((report["id"], x, e))
            if not e and x["kind"] in ("send", "receive") and (x.get("fields") or {}).get("id"):
                broken["B1 unknown event"].append((report["id"], x))
        for link in report["links"]:
            a, b = real[link["from"]], real[link["to"]]
            if a and b and a is not b:
                figures["links"] += 1
                if (
                    not (
                        a.id == b.id and a.what == "send"
                        if link["kind"] == "message"
                        else a.actor == b.actor and truth.before(a, b, {a.actor})
                    )
                    and not (a.type == "Wait" or b.type == "Wait")
                    or not truth.before(a, b)
                ):
                    broken["P2 false link" + (" (twins)" if a.k in truth.twins else "")].append(
                        (report["id"], link["kind"], a, b)
                    )
        e = real[report["trigger"]]
        if not e:
            broken["trigger not in the log"].append(
                (report["id"], rule, [x for x in report["events"] if x["id"] == report["trigger"]])
            )
            continue
        figures["reports"] += 1
        if report["complete"]:
            cause, shown = e, {id(x) for x in real.values()}
            while cause:
                if id(cause) not in shown and cause.type != "Wait":
                    broken["P21 complete chain lacks a cause"].append((report["id"], rule, cause))
                    break
                cause = truth.named.get(
                    ("send", cause.id) if cause.what == "receive" else ("receive", cause.cause)
                )
        window = re.search(r"(\d+)s$", report["clauseText"])
        window = int(window[1]) if window else 0
        pair = [real[x] for x in report["matches"][:1]] if name == "conc" else []
        identity = (rule, window, id(e), *map(id, pair))
        if identity in told:
            broken["P52 two ids"].append((report["id"], rule, e))
        told[identity] = True
        told[rule, id(e)] = min(told.get((rule, id(e)), (1e30, 0)), (position, seen))
        if e not in truth.triggers(name, e.k) or not any(
            truth.violated(name, e, window + d) for d in (-SLACK, 0, SLACK)
        ):
            if truth.history_is_true(name, e.k):
                broken["B1 false report" + (" (twins)" if e.k in truth.twins else "")].append(
                    (report["id"], rule, window, e.k, e, report.get("assumptions"))
                )
    return told


def check_violations(record, truth, told, broken, figures):
    """Checks that each violation has a report or a gap in time, and returns those with no report."""
    gaps = gaps_by_rule(record)
    ends = sorted(
        (instant(through), end, sent) for sent, _, _, end, through in record["ends"] if through
    )
    lowest = [None] * len(ends)
    for at in reversed(range(len(ends))):
        lowest[at] = min(ends[at][1:], lowest[at + 1] if at + 1 < len(ends) else (1e30, 0))
    unreported = []
    timeline = collections.defaultdict(collections.Counter)
    for k in list(truth.by_key):
        if k in truth.twins:
            figures["keys with twins"] += 1
            continue
        for name in RULES:
            for e in truth.triggers(name, k) if truth.history_is_true(name, k) else ():
                for rule in (name, name + "-b"):
                    # Every window that may have been in force at the trigger. None stands for no rule.
                    edits = record["edits"]
                    windows = {
                        w.get(rule)
                        for n, (sent, got, w) in enumerate(edits)
                        if sent - 0.1 <= e.t
                        and (n + 1 == len(edits) or e.t <= edits[n + 1][1] + 0.1)
                    }
                    if None in windows or not windows:
                        continue
                    figures["triggers"] += 1
                    settled = [
                        truth.violated(name, e, w + d) for w in windows for d in (-SLACK, SLACK)
                    ]
                    if not all(settled) or max(settled) > record["through"]:
                        continue
                    settled = max(settled)
                    figures["violations"] += 1
                    timeline[int((e.t - ORIGIN) // 10)][(rule, id(e)) in told] += rule == name
                    first = told.get((rule, id(e)))
                    figures["reported"] += bool(first)
                    if not first or first[1] > settled + 1.5:
                        others = truth.find("B sends Y", k) if name == "conc" else []
                        seen = [
                            (p, s)
                            for each in gaps[rule]
                            if each[0][2]["_from"] - 400 < e.t
                            for x in (e, *others)
                            if covers(each[-1][2], rule, x)
                            for p, s, gap in each
                            if covers(gap, rule, x)
                        ]
                        first = min(seen + ([first] if first else []), default=None)
                    if rule == name and (rule, id(e)) not in told:
                        unreported.append(
                            (
                                rule,
                                k,
                                round(e.t - ORIGIN, 1),
                                e.node,
                                {
                                    each[-1][2]["reason"][:60]
                                    for each in gaps[rule]
                                    if covers(each[-1][2], rule, e)
                                },
                            )
                        )
                    case = (rule, k, e, "settled", round(settled - ORIGIN, 2))
                    if not first:
                        broken["B2 silent miss"].append(case)
                        continue
                    if first[1] > settled + 10.4 and not any(
                        settled - 30 < r < settled + 11 for r in record["rough"]
                    ):
                        broken["P28 late"].append(
                            (*case, "seen", round(first[1] - ORIGIN, 2), (rule, id(e)) in told)
                        )
                    at = bisect.bisect_left(ends, (settled + e.offset + 0.05,))
                    if at < len(ends) and lowest[at][0] < first[0]:
                        broken["P29 checkedThrough passed a violation"].append(
                            (
                                *case,
                                "asked",
                                round(lowest[at][1] - ORIGIN, 2),
                                "seen",
                                round(first[1] - ORIGIN, 2),
                                (rule, id(e)) in told,
                            )
                        )
    return unreported, timeline


def check_healing(record, unreported, timeline, broken, figures):
    """Checks that the faults have left nothing behind, in the time from a minute after the last."""
    since, until = record["healed"]
    figures["healed violations"] = sum(
        counts.total() for tens, counts in timeline.items() if since <= ORIGIN + 10 * tens < until
    )
    lost = any(
        gap["_from"] < since and gap["cause"] not in LOSE_NOTHING
        for *_, (_, _, gap) in record["gaps"].values()
    )
    found = {
        "no violation after the faults": [] if figures["healed violations"] else [since - ORIGIN],
        "not reported after the faults": [
            case for case in unreported if since <= ORIGIN + case[2] < until
        ],
        "a gap stays open": [gap["reason"] for gap in record["open gaps"]],
        "a gap after the faults": [
            (round(gap["_from"] - ORIGIN, 1), gap["rules"], gap["reason"], gap["_keys"])
            for *_, (_, _, gap) in record["gaps"].values()
            if gap["_from"] < until
            and gap["_to"] >= since
            and gap["cause"] != "close-call"
            and not (lost and set(gap["rules"]) <= ENDLESS)
        ],
    }
    broken.update({name: cases for name, cases in found.items() if cases})


def check(folder):
    global ORIGIN
    record = pickle.loads(Path(folder, "record").read_bytes())
    ORIGIN, truth = record["origin"], Truth(folder, record["killed"])
    broken, figures = collections.defaultdict(list), collections.Counter()
    take_cluster_time(record, truth, broken)
    told = check_reports(record, truth, broken, figures)
    unreported, timeline = check_violations(record, truth, told, broken, figures)
    check_healing(record, unreported, timeline, broken, figures)
    print(dict(figures))
    Path(folder, "unreported").write_text(
        "\n".join(map(str, sorted(unreported, key=lambda case: case[2])))
    )
    print(
        "reported by 10 s:",
        " ".join(
            f"{t * 10}:{100 * c[True] // max(1, c[True] + c[False])}"
            for t, c in sorted(timeline.items())
        ),
    )
    for name, cases in broken.items():
        print("BROKEN", name, len(cases))
        for case in cases[:: max(1, len(cases) // 8)][:10]:
            print("   ", str(case)[:400])
    return broken


if __name__ == "__main__":
    if len(sys.argv) == 2:
        sys.exit(1 if check(sys.argv[1]) else 0)
    record = pickle.loads(Path(sys.argv[1], "record").read_bytes())
    ORIGIN = record["origin"]
    print(*Truth(sys.argv[1], record["killed"]).by_key[int(sys.argv[2])], sep="\n")
