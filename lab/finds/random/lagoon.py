#!/usr/bin/env python3
"""Windows of steps over long mailboxes, under faults.

Usage: lagoon.py SEED SECONDS "kill pause wipe edit jvm agent all", or fewer of those faults.
"""
import bisect, collections, os, random, shutil, signal, sys, threading, time
from pathlib import Path

sys.dont_write_bytecode = True
from harness.java import javac
from harness.keys import key_range
from harness.script import BEGAN, PORT, instant, say
from harness.setups.upkeep import App, Rig

seed, seconds, kinds = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split()
dice = random.Random(seed)
# name: kind, negated, steps
RULES = {
    f"{k.lower()}-{'not-' * neg}{n}": (k, neg, n)
    for k in ("Truck", "Barge")
    for neg, n in ((0, 1), (0, 3), (1, 2))
}
TEXT = "".join(
    f"rule {name} {{\n when Dock sends Release(id: s, truck: t) where t {'<' if k == 'Truck' else '>='} \"t4\"\n"
    f" must {'not ' * neg}be followed by {k}(t) sends Confirm(id: s) within {n} steps\n}}\n"
    for name, (k, neg, n) in RULES.items()
)

with Rig() as rig:
    rig.class_path = javac(
        rig.libraries, rig.work / "classes", Path(__file__).with_name("Lagoon.java")
    )
    rig.start()
    rig.require_ready()
    if (done := rig.apply(TEXT)).returncode:
        sys.exit(done.text)
    for n, name in enumerate(("trucks", "docks")):
        rig.programs.append(
            App(
                name,
                [*rig.java(name, ""), "Lagoon", name, PORT + 50 + n, PORT + 50, seed + n],
                rig.work / f"{name}.out",
            )
        )
        rig.programs[-1].wait_for("READY")
    time.sleep(4)
    for app in rig.programs:
        app.tell("")
    items, ends, busy, reading, outages = {}, [], set(), True, []

    def read():
        after = 0
        while reading:
            time.sleep(0.15)
            m, sent = dice.choice([it for it in range(5) if it not in busy] or [0]), time.time()
            code, status = rig.call(m, "status", timeout=1)
            while code == 200:
                code, page = rig.call(m, f"changes?after={after}&limit=500", timeout=1.5)
                if code != 200:
                    break
                for it in page["changes"]:
                    body = it.get("report") or it["gap"]
                    if not body.get("notice"):
                        items.setdefault(
                            (it["position"], body["id"]), (time.time(), it["position"], body)
                        )
                after = page["next"]
                if not page["more"] and status["checkedThrough"]:
                    ends.append((instant(status["checkedThrough"]), time.time()))
                if not page["more"] or page.get("stalled"):
                    break

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    end, edits = time.time() + seconds, 0
    while time.time() < end:
        time.sleep(dice.choice([2, 5, 9]))
        if not kinds:
            continue
        kind, span = dice.choice(kinds), dice.choice([1, 3, 7, 12])
        hit = dice.sample(range(5), 5 if kind == "all" else dice.choice([1, 2]))
        say(kind, hit, span)
        if kind == "edit":
            edits += 1
            rig.administer(
                "rules",
                "apply",
                rig.file(
                    "x.rules",
                    f"rule other {{ never Dock sends Release(id: s) where s == -{edits} }}",
                ),
                "--set",
                "other",
            )
        elif kind in ("jvm", "agent"):
            app = dice.choice(rig.programs)
            pids = [app.agent_pid()] + [app.process.pid] * (kind == "jvm")
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(span)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        else:
            busy.update(hit)
            began = time.time()
            if kind == "pause":
                rig.pause(*hit)
                time.sleep(span)
                rig.resume(*hit)
            else:
                rig.kill(*hit)
                rig.founds = False
                for m in hit * (kind == "wipe"):
                    shutil.rmtree(rig.data(m))
                time.sleep(span)
                rig.start(hit)
            rig.await_ready(hit, 60, "steady")
            busy.clear()
            if kind == "all":
                outages.append((began, time.time()))
    for app in rig.programs:
        app.tell("stop")
    time.sleep(42)
    reading = False
    reader.join()
    rows = [line.split() for app in rig.programs for line in app.log.read_text().split("\n")[:-1]]
    counts = {it["name"]: it["counts"] for it in rig.status()["rules"]}

steps, confirmed, sent, dock_of = collections.defaultdict(list), {}, [], {}
for row in rows:
    if row[:1] == ["STEP"]:
        steps[row[1]].append((int(row[2]), int(row[3]), int(row[4]) / 1000))
    if row[:1] == ["CONFIRM"]:
        confirmed[int(row[2])] = len(steps[row[1]]) - 1, int(row[3]) / 1000
    if row[:1] == ["SENT"]:
        sent.append((row[1], int(row[2]), int(row[3]), int(row[4]) / 1000))
reports, gaps = {}, collections.defaultdict(list)
for seen, position, body in sorted(items.values(), key=lambda it: it[0]):
    if "rule" in body:
        reports.setdefault((body["rule"], body["bindings"]["s"]), seen)
    else:
        gaps[body["id"]].append((seen, body))


def covers(gap, rule, key, truck, at):
    return (
        rule in gap["rules"]
        and not gap.get("beforeJoining")
        and instant(gap["from"]) - 0.1 <= at <= (instant(gap["to"]) + 0.1 if gap["to"] else 1e18)
        and (not gap.get("keys") or any(it.get("s", key) == key for it in gap["keys"]))
        and (
            not gap.get("keyRanges")
            or {key_range(k) for k in ([key], [key, truck], [truck, key], [truck])}
            & set(gap["keyRanges"])
        )
    )


broken, tally, delays = collections.defaultdict(list), collections.Counter(), []
releases = {t: [(n, s) for n, s in enumerate(own) if s[0] >= 0] for t, own in steps.items()}
for truck, dock, key, at in sent:
    first = next((n for n, s in releases.get(truck, ()) if s[0] == dock and s[1] >= key), None)
    for rule, (kind, negated, most) in RULES.items():
        if (kind == "Truck") != (truck < "t4"):
            continue
        tally["triggers"] += 1
        inside = first is not None and key in confirmed and confirmed[key][0] < first + most
        closed = first is not None and first + most < len(steps[truck])
        settled = (
            (inside and confirmed[key][1])
            if negated
            else (not inside and closed and steps[truck][first + most][2])
        )
        seen, case = reports.get((rule, key)), (
            rule,
            truck,
            key,
            round(at - BEGAN, 1),
            settled and round(settled - BEGAN, 1),
        )
        if not settled:
            if seen:
                broken["a false report"].append(case)
            continue
        if settled > ends[-1][0] - 1:
            continue
        tally["violations"] += 1
        tally["reported"] += bool(seen)
        answers = [seen] * bool(seen)
        if not seen or seen > settled + 3:
            for each in gaps.values():
                if covers(each[-1][1], rule, key, truck, at):
                    answers.append(next(t for t, gap in each if covers(gap, rule, key, truck, at)))
                    if not seen:
                        tally["only under " + each[-1][1]["cause"]] += 1
                elif (
                    each[-1][1]["cause"] == "behind"
                    and seen
                    and seen < settled + 10.5
                    and any(covers(gap, rule, key, truck, at) for _, gap in each)
                ):
                    answers.append(next(t for t, gap in each if covers(gap, rule, key, truck, at)))
        if not answers:
            broken["a silent miss"].append(case)
            continue
        delays.append(min(answers) - settled)
        if delays[-1] > 10.3 and not any(a - 10 < settled < b for a, b in outages):
            broken["late"].append((*case, round(delays[-1], 1)))
        if any(through > settled + 0.3 and read_at < min(answers) for through, read_at in ends):
            broken["checkedThrough passed it"].append((*case, round(delays[-1], 1)))
delays.sort()
print(
    dict(tally),
    "delays: median %.1f, 99%% %.1f, most %.1f"
    % (delays[len(delays) // 2], delays[len(delays) * 99 // 100], delays[-1]),
)
print(
    "gaps",
    dict(collections.Counter((e[-1][1]["cause"], e[-1][1]["reason"][:50]) for e in gaps.values())),
)
for name, cases in broken.items():
    print("BROKEN", name, len(cases), cases[:: len(cases) // 8 + 1])
sys.exit(bool(broken))
