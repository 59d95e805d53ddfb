#!/usr/bin/env python3
"""Random, overlapping faults of monitors under load, with the record checked. It needs root.

Usage: random-faults.py SEED [two|any] [SECONDS] [OPTIONS OF SIM...]
With `two`, at most two monitors are faulty or recovering at once. With `any`, all five may be, but at most two disks are bad.
SWITCHES="rule edit node fleet" also switches those off and on, or edits windows. Each rule then has a twin that is left alone.
FAULTS lists the kinds of fault to draw from.
"""

import collections
import os
import random
import re
import shutil
import sys
import threading
import time

sys.dont_write_bytecode = True
from record import Recorder
from harness.processes import sh
from harness.script import BEGAN, CONTROL, instant, say, wait_for
from harness.setups.faults import REFERENCE, FaultyCluster

seed, mode, length = int(sys.argv[1]), (sys.argv[2:] or ["two"])[0], int((sys.argv[3:] or [120])[0])
dice = random.Random(seed)
KINDS = os.environ.get(
    "FAULTS",
    "kill kill wipe old damage pause pause cut cut-in cut-out cut-calls cut-called cut-pair full",
).split()


def damage(folder):
    how = dice.choice(["overwrite", "truncate", "zero", "delete", "mixed"])
    share = dice.choice([0.05, 0.3, 1])
    for path in sorted(folder.rglob("*")):
        if path.is_file() and path.name != "spare" and dice.random() < share:
            size, now = (
                path.stat().st_size,
                dice.choice(["overwrite", "truncate", "zero", "delete"]) if how == "mixed" else how,
            )
            with path.open("r+b") as file:
                file.seek(dice.randrange(size + 1))
                if now == "truncate":
                    file.truncate()
                elif now != "delete":
                    count = min(size - file.tell(), 4096 if now == "zero" else 16)
                    file.write(bytes(count) if now == "zero" else dice.randbytes(count))
            if now == "delete":
                path.unlink()
    return f"{how} {share}"


with FaultyCluster(network=True) as c:
    everyone = c.members
    c.options = ["--log-size", "150m", "--archive-size", "100m"]
    for i in everyone:
        c.own_disk(i, "900m")
    c.start(everyone)
    c.await_ready()
    text = REFERENCE.read_text()
    twins = (
        re.sub(r"rule (\S+) {", r"rule \1-twin {", text.replace("show shipment", ""))
        if os.environ.get("SWITCHES")
        else ""
    )
    (c.work / "all.rules").write_text(text + twins)
    sim = c.sim(
        "--rules",
        c.work / "all.rules",
        "--nodes",
        8,
        "--seconds",
        length,
        "--seed",
        seed,
        "--ramp",
        8,
        *(sys.argv[4:] or ["--rate", 10000, "--bug-rate", 0.03]),
    )
    c.await_load()
    recorder, began = Recorder(c, text + twins), time.time()
    time.sleep(10)
    active, recovering, bad, rough, exits, starts = {}, set(), set(), [], [], collections.Counter()

    def end(i):
        kind, _, rules = active.pop(i)
        if kind in ("kill", "wipe", "old", "damage"):
            c.start([i])
        elif kind == "pause":
            c.resume(i)
        elif kind == "full":
            sh(f"mount -o remount,size=900m {c.data(i)}")
        else:
            c.heal(
                [rule for rule in rules if not any(rule in other[2] for other in active.values())]
            )
        recovering.add(i)
        say("end", kind, i)

    def watch():
        for i, process in list(c.monitors.items()):
            if process.poll() is not None:
                exits.append(
                    (
                        round(time.time() - BEGAN),
                        i,
                        process.returncode,
                        (c.work / f"monitor-{i}.log").read_text()[-600:],
                    )
                )
                say("monitor", i, "exited with", process.returncode)
                c.start([i])

    switched = []

    def switches():
        """Switches a rule, a node or the fleet off for a moment, through whichever monitor answers."""
        coin = random.Random(seed)
        names = [rule["name"] for rule in c.status()["rules"]][:20]
        while time.time() < began + length - 20:
            time.sleep(coin.choice([0, 1, 3, 6]))
            scope = coin.choice(os.environ["SWITCHES"].split())
            if scope == "edit":
                windows = coin.sample(
                    [
                        ("within 1m", "within 61s"),
                        ("within 30s", "within 31s"),
                        ("or 30s", "or 31s"),
                        ("within 5s", "within 5001ms"),
                    ],
                    2,
                )
                recorder.text = text.replace(*windows[0]).replace(*windows[1]) + twins
                say("switch: edit", windows)
                continue
            name = {
                "rule": coin.choice(names[:7] + names),
                "node": f"sim-{coin.randrange(8)}",
                "fleet": "",
            }[scope]
            switched.append({"scope": scope, "name": name, "on": True})
            for on in (False, True):
                wait_for(
                    lambda: c.call(
                        coin.choice(everyone), "switches", switched[-1] | {"on": on}, timeout=2
                    )[0]
                    == 200,
                    120,
                    0.2,
                )
                say("switch", scope, name, on)
                time.sleep(0 if on else coin.choice([0, 0.2, 1, 4]))

    if os.environ.get("SWITCHES"):
        threading.Thread(target=switches, daemon=True).start()
    next_at = 0
    while time.time() < began + length - 8 and not CONTROL:
        time.sleep(0.1)
        watch()
        for i in [i for i in active if active[i][1] < time.time()]:
            end(i)
        for i in list(recovering - set(active)):
            if c.call(i, "steady", timeout=0.3)[0] == 200:
                recovering.discard(i)
                bad.discard(i)
                say("steady", i)
        if len(recovering | set(active)) > 2:
            rough.append(time.time())
        if time.time() < next_at:
            continue
        free = [
            i
            for i in everyone
            if i not in active and (mode == "any" or len(recovering | set(active) | {i}) <= 2)
        ]
        if not free:
            continue
        next_at = time.time() + dice.choice(
            [0, 0.3, 1, 2, 4, 7] + ([15, 25] if mode == "any" else [])
        )
        leader = (
            c.leader([j for j in everyone if j not in active][:1]) if dice.random() < 0.4 else None
        )
        i = leader if leader in free else dice.choice(free)
        kind, others, rules, detail = dice.choice(KINDS), [j for j in everyone if j != i], [], ""
        if kind in ("wipe", "old", "damage") and len(bad | {i}) > 2:
            kind = "kill"
        if kind in ("kill", "wipe", "old", "damage"):
            c.kill(i)
            copy = c.work / f"copy-{i}"
            if kind == "old" and not copy.exists():
                kind = "kill"
            if kind == "kill" and not copy.exists():
                shutil.copytree(c.data(i), copy, ignore=shutil.ignore_patterns("spare", "scratch"))
            if kind in ("wipe", "old"):
                c.wipe(i)
            if kind == "old":
                shutil.copytree(copy, c.data(i), dirs_exist_ok=True)
            detail = damage(c.data(i)) if kind == "damage" else ""
            bad |= {i} if kind != "kill" else set()
        elif kind == "pause":
            c.pause(i)
        elif kind == "full":
            detail = dice.choice([1, 3, 20, 100])
            for _ in range(2):  # The monitor first gives up its spare file.
                os.system(
                    f"mount -o remount,size={shutil.disk_usage(c.data(i)).used + (detail << 20)} {c.data(i)}"
                )
                time.sleep(0.4)
        else:
            detail = (
                dice.sample(others, dice.choice([1, 2]))
                if kind == "cut-pair"
                else dice.choice([(1, 2), (1, 1), (2, 2)])
                if "call" in kind
                else ""
            )
            rules = {
                "cut": lambda: c.cut([i], others),
                "cut-in": lambda: c.drop(others, [i]),
                "cut-out": lambda: c.drop([i], others),
                "cut-calls": lambda: c.drop([i], others, detail),
                "cut-called": lambda: c.drop(others, [i], detail),
                "cut-pair": lambda: c.cut([i], detail),
            }[kind]()
        active[i] = (kind, time.time() + dice.choice([0.5, 1.3, 2, 3, 5, 8, 14]), rules)
        starts[kind] += 1
        say("begin", kind, i, detail, "(leader)" if i == leader else "")
    for i in list(active):
        end(i)
    c.heal()
    healed = time.time()
    whole = wait_for(lambda: watch() or all(c.call(i, "steady")[0] == 200 for i in everyone), 90, 1)
    say("recovered" if whole else "NOT RECOVERED", f"after {time.time() - healed:.0f} s")
    if len(recovering) > 2:
        rough.append(time.time())
    for switch in switched:
        c.call(0, "switches", switch)
    wait_for(lambda: sim.poll() is not None, 90, 0.2)
    wait_for(
        lambda: (s := c.status())
        and not any(m["figures"].get("partitionsCheckedLate") for m in s["monitors"]),
        40,
        1,
    )
    time.sleep(4)
    verdict = c.verify()
    for _ in range(8):  # Deadlines that pass after the load's end may still change the feed.
        final_at, final = time.time(), {i: c.feed(i) for i in everyone}
        if c.feed(0) == final[0]:
            break
        time.sleep(5)
    time.sleep(2)
    recorder.stop()
    broken, reports, gaps = recorder.check(
        final, final_at, lambda t: not any(t - 30 < r < t + 2 for r in rough), BEGAN
    )
    if not whole:
        broken["P55 P56 no recovery"] = [c.call(i, "steady") for i in everyone]
    if exits:
        broken["a monitor exited"] = exits
    for field in ("missed", "false", "falseLinks", "shortChains", "changed", "error") + (
        ("late",) if mode == "two" else ()
    ):
        if verdict.get(field):
            broken[f"verify: {field}"] = [
                verdict[field],
                *[
                    d
                    for d in verdict.get("details", [])
                    if "late" not in str(d)[:30] or field == "late"
                ][:3],
            ]
    reasons = collections.defaultdict(list)
    for each in gaps.values():
        reasons[each[-1][2]["reason"]].append(
            (round(each[0][1] - BEGAN), round(instant(each[-1][2]["from"]) - BEGAN))
        )
    if (
        mode == "two"
        and not switched
        and (
            needless := [
                (r, len(at), "stored, from", min(at))
                for r, at in reasons.items()
                if "clocks' error" not in r
            ]
        )
    ):
        broken["P32 gaps"] = needless
    counts = {rule["name"]: rule["counts"] for rule in c.status().get("rules", [])}
    for rule in verdict.get("rules", []) if counts and not twins else []:
        mine = counts[rule["name"]]
        if mine["triggers"] > rule["triggers"] or (
            not gaps
            and (mine["triggers"], mine["violated"]) != (rule["triggers"], rule["violated"])
        ):
            broken.setdefault("P27 counts", []).append(
                (
                    rule["name"],
                    mine["triggers"],
                    rule["triggers"],
                    mine["violated"],
                    rule["violated"],
                )
            )
    say(
        "faults",
        dict(starts),
        "calls",
        sum(recorder.calls.values()),
        "writes",
        collections.Counter(w[5] for w in recorder.writes),
    )
    say(
        {
            k: verdict.get(k)
            for k in (
                "violations",
                "reported",
                "underGap",
                "late",
                "doubtful",
                "gaps",
                "uncheckedShare",
                "delayMaxMs",
            )
        }
    )
    say("gaps", str({reason: (len(at), min(at), max(at)) for reason, at in reasons.items()})[:1200])
    for name, cases in broken.items():
        say("BROKEN", name, len(cases), str(cases[:6])[:1500])
    print(f"{len(broken)} kinds of promise broken")
    sys.exit(1 if broken else 0)
