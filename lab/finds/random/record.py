"""Clients that write down every call and answer, and a checker of that record."""

import bisect
import collections
import hashlib
import itertools
import json
import math
import random
import threading
import time

from harness.feeds import in_turn, is_out_of_turn
from harness.keys import key_range
from harness.script import instant


def key_ranges(bindings):
    """The key ranges that any ordered subset of the whole-number variables falls into."""
    values = [value for value in bindings.values() if isinstance(value, int)]
    for size in (1, 2):
        yield from map(key_range, itertools.permutations(values, size))


def covers(gap, report):
    if report["rule"] not in gap["rules"]:
        return False
    events = [
        e
        for e in report["events"]
        if e["id"] == report["trigger"]
        or ("concurrent" in report["clauseText"] and e["id"] in report["matches"])
    ]
    for event in events:
        at = instant(event["time"])
        bindings = report["bindings"]
        if (
            instant(gap["from"]) <= at
            and (gap["to"] is None or at <= instant(gap["to"]))
            and not gap.get("beforeJoining")
            and (gap.get("nodes") is None or event["node"] in gap["nodes"])
            and (
                gap.get("keyRanges") is None
                or any(r in gap["keyRanges"] for r in key_ranges(bindings))
            )
            and (
                gap.get("keys") is None
                or len(events) > 1
                or any(all(bindings.get(k) == v for k, v in key.items()) for key in gap["keys"])
            )
        ):
            return True
    return False


def covered_from(answers: list[list[tuple[int, bool]]]) -> int | None:
    """The position in the feed from which a violation has a report or a gap, with no break.

    Each answer lists its versions' positions, and whether each covers the violation. An open gap
    may end before it, so such a gap counts only if another answer has come by then.
    """
    spans = [
        (position, until)
        for versions in answers
        for (position, covering), (until, _) in zip(versions, [*versions[1:], (math.inf, False)])
        if covering
    ]
    first = None
    for position, until in sorted(spans, reverse=True):
        if until >= (first or math.inf):
            first = position
    return first


def digest(item):
    return hashlib.md5(json.dumps(item, sort_keys=True).encode()).hexdigest()


class Recorder:
    def __init__(self, cluster, text, writes=True):
        self.cluster, self.text, self.stopped = cluster, text, False
        self.statuses = []  # sent, answered, monitor, status
        self.ends = (
            []
        )  # sent, answered, monitor, the feed's end, checkedThrough as read just before
        self.items = {}  # position: first seen, kind, item
        self.reads, self.writes = [], []
        self.broken = collections.defaultdict(list)
        self.calls = collections.Counter()
        self.streamed = {}
        self.out_of_turn = {}  # a gap's id: first seen
        self.lock = threading.Lock()
        jobs = [(self.poll, i) for i in cluster.members] + [
            (self.stream, 0),
            (self.probe, 0),
            (self.probe, 1),
        ]
        jobs += [(self.write, 0)] if writes else []
        self.threads = [threading.Thread(target=job, args=(i,), daemon=True) for job, i in jobs]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.stopped = True
        for thread in self.threads:
            thread.join(15)

    def ask(self, client, path, body=None):
        sent = time.time()
        code, answer = client.call(path, body)
        self.calls[path.split("?")[0].split("/")[0], code] += 1
        if code not in (0, 200, 404, 503):
            self.broken["P103 status code"].append((sent, client.monitor, path, code, answer))
        return sent, time.time(), code, answer

    def note(self, position, kind, item):
        with self.lock:
            known = self.items.setdefault(position, (time.time(), kind, item))
        if known[2] != item:
            self.broken["P106 one position, two contents"].append(
                (position, kind, item["id"], known[2]["id"])
            )

    def note_out_of_turn(self, changes, after):
        """Such a gap has no position of its own, but must come again in its turn."""
        early = [change["gap"]["id"] for change in changes if is_out_of_turn(change, after)]
        for name in early:
            self.out_of_turn.setdefault(name, time.time())
        return early

    def poll(self, i):
        client, after = self.cluster.client(i), 0
        while not self.stopped:
            time.sleep(0.25)
            sent, got, code, status = self.ask(client, "status")
            if code != 200:
                continue
            self.statuses.append((sent, got, i, status))
            more = True
            while more:
                sent, got, code, page = self.ask(client, f"changes?after={after}&limit=500")
                if code != 200:
                    break
                self.note_out_of_turn(page["changes"], after)
                for change in in_turn(page, after):
                    if change["position"] <= after:
                        self.broken["P106 order"].append((i, after, change["position"]))
                    after = change["position"]
                    kind = "report" if "report" in change else "gap"
                    self.note(after, kind, change[kind])
                after, more = page["next"], page["more"]
                if not more:
                    self.ends.append((sent, got, i, after, status.get("checkedThrough")))

    def stream(self, _):
        position = 0
        while not self.stopped:
            link = self.cluster.client(random.choice(self.cluster.members), 3).link
            try:
                link.request("GET", "/api/v1/stream", headers={"Last-Event-ID": str(position)})
                answer, fields = link.getresponse(), {}
                while (
                    answer.status == 200
                    and not self.stopped
                    and (line := answer.readline().decode()).endswith("\n")
                ):
                    if line.strip() and line[0] != ":":
                        name, _, value = line.rstrip("\n").partition(": ")
                        fields[name] = value
                    elif "data" in fields:
                        at, kind, item = (
                            int(fields["id"]),
                            fields["event"],
                            json.loads(fields["data"]),
                        )
                        fields = {}
                        if self.note_out_of_turn([{"position": at, kind: item}], position):
                            continue
                        if at <= position:
                            self.broken["P107 order"].append((position, at))
                        self.note(position := at, kind, item)
                        self.streamed[item["id"]] = position
            except Exception:
                pass
            link.close()
            time.sleep(0.1)

    def probe(self, _):
        """Reads, on any monitor, something that another client has just been shown."""
        clients = [self.cluster.client(i, 1.5) for i in self.cluster.members]
        while not self.stopped:
            time.sleep(0.1)
            with self.lock:
                latest = list(itertools.islice(reversed(self.items.values()), 3))
            client = random.choice(clients)
            path = random.choice(
                ["rules", "retention", "suspects?chains=false&limit=50"]
                + [f"{kind}s/{item['id']}" for _, kind, item in latest]
            )
            sent, got, code, answer = self.ask(client, path)
            if code == 404:
                self.broken["P54 an item that was shown is not found"].append(
                    (sent, client.monitor, path)
                )
            if code == 200 and "/" not in path:
                self.reads.append((sent, got, client.monitor, path.split("?")[0], answer))

    def write(self, _):
        """Changes only a comment of the rules, or a retention that is too long to delete anything."""
        clients = [self.cluster.client(i, 12) for i in self.cluster.members]
        for number in itertools.count(1):
            time.sleep(1.5)
            if self.stopped:
                return
            client = random.choice(clients)
            if number % 2:
                path, body = "rules", {"name": "r", "text": self.text + f"# {number}\n"}
            else:
                path, body = "retention", {
                    "reportSeconds": 10**7 + number,
                    "reportBytes": 0,
                    "gapSeconds": 0,
                    "nodeSeconds": 0,
                }
            sent, got, code, _ = self.ask(client, path, body)
            self.writes.append((sent, got, client.monitor, path, number, code))

    def check(self, final, final_at, calm, origin):
        """`final` is each monitor's whole feed at the end, and calm(t) says that a majority was sound."""
        broken = self.broken
        feeds = list(final.values())
        if any(feed != feeds[0] for feed in feeds):
            broken["P106 final feeds differ"].append(
                [None if feed is None else len(feed) for feed in feeds]
            )
        for change in feeds[0] or []:
            kind = "report" if "report" in change else "gap"
            self.note(change["position"], kind, change[kind])
        last = {(change.get("report") or change["gap"])["id"]: change for change in feeds[0] or []}
        versions = collections.defaultdict(list)
        for position in sorted(self.items):
            seen, kind, item = self.items[position]
            versions[kind, item["id"]].append((position, seen, item))
        for name, seen in self.out_of_turn.items():
            if seen < final_at and ("gap", name) not in versions:
                broken["P106 a gap that was shown never came in its turn"].append(name)
        for (kind, name), each in versions.items():
            if each[-1][1] > final_at:
                pass
            elif name not in last:
                broken[f"P51 {kind} lost"].append(name)
            elif self.streamed.get(name) != last[name]["position"]:
                broken["P107 the stream lacks an item"].append(name)
            for (_, _, old), (_, _, new) in zip(each, each[1:]):
                if kind == "report":
                    fixed = [
                        k
                        for k in old | new
                        if k not in ("events", "links", "matches") and old.get(k) != new.get(k)
                    ]
                    gone = [e["id"] for e in old["events"] if e not in new["events"]] + [
                        k for k in old["links"] if k not in new["links"]
                    ]
                    if fixed or gone or set(old["matches"]) - set(new["matches"]):
                        broken["P53 report changed"].append((name, fixed, gone[:3]))
                elif (
                    instant(new["from"]) > instant(old["from"])
                    or (old["to"] and (not new["to"] or instant(new["to"]) < instant(old["to"])))
                    or any(
                        new.get(k) is not None
                        and (old.get(k) is None or set(map(str, old[k])) - set(map(str, new[k])))
                        for k in ("rules", "nodes", "keys", "keyRanges")
                    )
                ):
                    broken["P51 gap narrowed"].append(name)
        reports = {name: each for (kind, name), each in versions.items() if kind == "report"}
        gaps = {name: each for (kind, name), each in versions.items() if kind == "gap"}
        for name, each in gaps.items():
            gap = each[-1][2]
            if gap["to"] is None:
                broken["P37 gap still open"].append((name, gap["reason"]))
            if not gap["reason"] or not gap["rules"]:
                broken["P36 gap with no reason or rule"].append(name)
            for suspect in gap.get("suspects", []):
                if suspect["id"] in reports:
                    broken["P26 both suspect and report"].append(suspect["id"])
        # A read that ends the feed reaches every position that anyone had been shown before it was sent.
        shown = sorted((seen, position) for position, (seen, _, _) in self.items.items())
        highest = list(itertools.accumulate((position for _, position in shown), max))
        for sent, _, i, end, _ in self.ends:
            at = bisect.bisect_left(shown, (sent, 0))
            if at and highest[at - 1] > end:
                broken["P54 stale feed"].append((round(sent - origin, 1), i, end, highest[at - 1]))
        # Each violation is told by the first end of the feed that was read after checkedThrough passed it.
        ends = sorted(
            (instant(through), end, sent) for sent, _, _, end, through in self.ends if through
        )
        lowest = list(
            itertools.accumulate(
                ((end, sent, through) for through, end, sent in reversed(ends)), min
            )
        )[::-1]
        for name, each in reports.items():
            position, seen, report = each[0]
            at = bisect.bisect_left(ends, (instant(report["settledAt"]),))
            if at < len(ends) and lowest[at][0] < position:
                end, sent, through = lowest[at]
                if instant(report["acknowledgedAt"]) > sent and not any(
                    covers(max((v for v in gap if v[0] <= end), key=lambda v: v[0])[2], report)
                    for gap in gaps.values()
                    if gap[0][0] <= end
                ):
                    broken["P29 neither report nor gap"].append(
                        (
                            name,
                            report["rule"],
                            "settled",
                            round(instant(report["settledAt"]) - origin, 2),
                            "through",
                            round(through - origin, 2),
                            "asked",
                            round(sent - origin, 2),
                            "stored",
                            round(instant(report["acknowledgedAt"]) - origin, 2),
                        )
                    )
        # A rule and its twin have the same violations, whatever was done to the rule meanwhile.
        told = {
            (
                r["rule"],
                r["clause"],
                frozenset(
                    [r["trigger"], *r["matches"][:1]]
                    if "concurrent" in r["clauseText"]
                    else [r["trigger"]]
                ),
            ): each[0]
            for each in reports.values()
            for r in [each[0][2]]
        }
        for (rule, clause, events), (_, _, report) in told.items() if "-twin" in self.text else ():
            other = rule.removesuffix("-twin") if rule.endswith("-twin") else rule + "-twin"
            same, mirrored = told.get((other, clause, events)), report | {"rule": other}
            answers = [[(v[0], covers(v[2], mirrored)) for v in gap] for gap in gaps.values()]
            first = covered_from(answers + [[(same[0], True)]] if same else answers)
            at = bisect.bisect_left(ends, (instant(report["settledAt"]) + 0.01,))
            case = (
                other,
                clause,
                report["bindings"],
                "settled",
                round(instant(report["settledAt"]) - origin, 2),
            )
            if first is None:
                broken["P28 only one twin has a report or gap"].append(case)
            elif at < len(ends) and lowest[at][0] < first:
                broken["P29 a twin had neither report nor gap"].append(
                    (
                        *case,
                        "asked",
                        round(lowest[at][1] - origin, 2),
                        "first seen",
                        round(self.items[first][0] - origin, 2),
                        self.items[first][2].get("reason"),
                    )
                )
        latest = {}
        for sent, got, i, status in self.statuses:
            if through := status.get("checkedThrough"):
                if instant(through) < latest.get(i, 0):
                    broken["checkedThrough went back"].append((round(sent - origin, 1), i))
                latest[i] = instant(through)
                if (
                    "problem" not in status
                    and got - sent < 0.5
                    and calm(sent)
                    and sent - instant(through) > 10
                ):
                    broken["P30 checkedThrough over 10 s old"].append(
                        (round(sent - origin, 1), i, round(sent - instant(through), 1))
                    )
            for rule in status["rules"]:
                c = rule["counts"]
                if (
                    min(
                        c["triggers"],
                        c["held"],
                        c["violated"],
                        c["unchecked"],
                        c["triggers"] - c["held"] - c["violated"] - c["unchecked"],
                    )
                    < 0
                ):
                    broken["P27 impossible counts"].append(
                        (
                            round(sent - origin, 1),
                            rule["name"],
                            c["triggers"],
                            c["held"],
                            c["violated"],
                            c["unchecked"],
                        )
                    )
            for monitor in status["monitors"]:
                for figure in ("internalErrorsTotal", "engineRestartsTotal"):
                    if (
                        monitor["figures"].get(figure)
                        and (monitor["name"], figure) not in broken["internal errors"]
                    ):
                        broken["internal errors"].append((monitor["name"], figure))
        # A gap reaches behind checkedThrough, as it stood 10 s earlier, by no more than a window.
        marks = sorted(
            (got, instant(s["checkedThrough"]))
            for _, got, _, s in self.statuses
            if s.get("checkedThrough")
        )
        best = list(itertools.accumulate((through for _, through in marks), max))
        for name, each in gaps.items():
            _, seen, gap = each[0]
            at = bisect.bisect_left(marks, (seen - 10, 0))
            if at and not {"picked-up", "billed-as-debited", "settled-promptly"} & (
                names := {rule.removesuffix("-twin") for rule in gap["rules"]}
            ):
                window = 31 if "paid-release" in names else 6
                if instant(gap["from"]) < best[at - 1] - window:
                    broken["P35 gap behind checkedThrough"].append(
                        (
                            round(seen - origin, 1),
                            round(best[at - 1] - instant(gap["from"]), 1),
                            gap["rules"][:2],
                            gap["reason"],
                        )
                    )
        for sent, _, i, path, answer in self.reads:
            if path == "suspects":
                for suspect in answer["reports"]:
                    if suspect["id"] in reports and reports[suspect["id"]][0][1] < sent:
                        broken["P26 both suspect and report"].append(suspect["id"])
                continue
            tail = answer["text"].rstrip().rpartition("\n")[2] if path == "rules" else ""
            number = (
                (int(tail[2:]) if tail.startswith("# ") else 0)
                if path == "rules"
                else max(0, answer["retention"]["reportSeconds"] - 10**7)
            )
            done = max(
                (
                    n
                    for _, got, _, p, n, code in self.writes
                    if p == path and code == 200 and got < sent
                ),
                default=0,
            )
            if number < done:
                failed = any(n == number and code != 200 for _, _, _, _, n, code in self.writes)
                broken[
                    "P108 a failed write undid a later one" if failed else "P54 stale read"
                ].append((round(sent - origin, 1), i, path, number, done))
        return {name: cases for name, cases in broken.items() if cases}, reports, gaps
