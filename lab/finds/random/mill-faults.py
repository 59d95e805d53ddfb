#!/usr/bin/env python3
"""Random faults of monitors and of a real Pekko cluster, with edits and switches. It needs root.

Usage: mill-faults.py SEED FOLDER [SECONDS]. The logs and the clients' record replace FOLDER.
MONITORS, APPS and RULES list the kinds of fault to draw from. Only if they are named there are
"three" and "all" monitors killed at once, or "extra" clauses added.
RATE is each JVM's flows a second.

The load then goes on until the logs have dropped the time of the faults. From a minute after the
last fault, every violation must be a report, and no time may be under a gap. RELEASE=0.7.0 runs that release.
"""

import collections, gc, os, pickle, random, re, shutil, signal, subprocess, sys, threading, time
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).resolve().parent
import oracle, record
from harness.builds import build_release
from harness.setups import programs
from record import Recorder
from harness.processes import send_signal
from harness.script import BEGAN, PORT, give_up, instant, say, wait_for
from harness.setups.faults import FaultyCluster

seed, out, length = int(sys.argv[1]), Path(sys.argv[2]), int((sys.argv[3:] or [150])[0])
kinds = lambda name, usual: os.environ.get(name, usual).split()
MONITOR = kinds("MONITORS", "kill kill wipe old pause pause cut cut-in cut-out")
APP = kinds(
    "APPS",
    "kill kill-both kill-agent term pause pause-agent pause-both cut-monitors cut-some cut-peers cut-all",
)
EDIT = kinds("RULES", "edit edit remove rule node show")
HEALED_AFTER = 60
# With `--log-minutes 1`, the logs keep a batch for up to 160 s.
RUNS_ON = 190
gc.disable()
libraries = programs.libraries()
faults, killed, rough, edits = collections.Counter(), {}, [], []

with FaultyCluster(network=True, heap="512m -XX:TieredStopAtLevel=1", places=9) as c:
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    os.environ["KEEP_LOGS"] = str(out)
    monitors, places = c.members, [5, 6, 7, 8]
    if release := os.environ.get("RELEASE"):
        c.program = str(build_release(release, c.work) / "causeline")
    c.options = ["--log-minutes", 1]
    c.start(monitors)
    sources = [HERE / "Mill.java", HERE / "Elders.java"]
    subprocess.run(
        ["javac", "-nowarn", "-cp", libraries, "-d", c.work / "classes", *sources],
        check=True,
    )
    c.await_ready()
    windows = {name + twin: 3 for name in oracle.RULES for twin in ("", "-b")}
    shown, extras = ["id"], {}

    def post(path, body):
        if not wait_for(
            lambda: c.call(random.choice(monitors), path, body, timeout=3)[0] == 200, 120, 0.2
        ):
            say("NEVER ACCEPTED", path, c.call(0, path, body))

    def install():
        names = list(windows)
        random.shuffle(names)
        sent, text = time.time(), "".join(f"show {s}\n" for s in shown) + "".join(
            oracle.rule_text(n, windows[n], extras.get(n, "")) for n in names
        )
        post("rules", {"name": "r", "text": text})
        edits.append((sent, time.time(), dict(windows)))

    install()
    flag = c.run("agent-flag", "--credentials", c.work / "keys/agent").stdout.strip()
    apps, runs = {}, {}

    def launch(i, seeds):
        runs[i] = max(runs.values(), default=0) + 1
        spool = f",spool={c.work}/spool-{i}" if i % 2 else ""
        apps[i] = c.spawn(
            f"mill-{i}.log",
            [
                "nsenter",
                "-t",
                c.router.holders[i].pid,
                "-n",
                "java",
                f"{flag},name=mill-{i}{spool}",
                "-Xmx300m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                f"-Dseed={seed}",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                f"{c.work}/classes:{libraries}",
                "Mill",
                runs[i],
                c.host(i),
                PORT + 50,
                ",".join(map(c.host, seeds)),
                ",".join(map(c.host, places)),
                out / f"truth-{i}-{runs[i]}",
                os.environ.get("RATE", 5),
            ],
        )
        say("launch", i, "run", runs[i])

    def is_up(i):
        return (
            apps[i].poll() is None and f"up {runs[i]}\n" in (c.work / f"mill-{i}.log").read_text()
        )

    def agent(i):
        """The agent's process, which is the child of a JVM of this script."""
        try:
            return [
                int(p)
                for f in Path(f"/proc/{apps[i].pid}/task").glob("*/children")
                for p in f.read_text().split()
            ][:1]
        except OSError:
            return []

    def send(pids, number):
        for pid in pids:
            send_signal(pid, number)

    for i in places:
        launch(i, places[:1])
    if not wait_for(lambda: all(map(is_up, places)), 90, 0.2):
        give_up((c.work / "mill-5.log").read_text()[-2000:] + flag)
    recorder, net = Recorder(c, "", writes=False), threading.Lock()
    time.sleep(12)
    end = time.time() + length

    def cut_for(make, span):
        with net:
            rules = make()
        time.sleep(span)
        with net:
            c.heal(rules)

    busy = set()

    def strike_monitors(dice):
        """Strikes one monitor at a time, and waits until it is steady again."""
        while MONITOR and time.time() < end:
            time.sleep(dice.choice([0, 1, 3, 8, 15]))
            leader = (
                c.leader([m for m in monitors if m not in busy][:1])
                if dice.random() < 0.4
                else None
            )
            with net:
                free = [m for m in monitors if m not in busy]
                i = leader if leader in free else dice.choice(free)
                kind, span = dice.choice(MONITOR), dice.choice([0.5, 1.5, 3, 6, 12])
                if kind in ("all", "three") and busy:
                    continue
                hit = (
                    monitors
                    if kind == "all"
                    else dice.sample(monitors, 3)
                    if kind == "three"
                    else [i]
                )
                if not free or "everyone" in busy:
                    continue
                busy.update(hit if len(hit) == 1 else ["everyone"])
            others = [m for m in monitors + places if m != i]
            faults["monitor " + kind] += 1
            say("monitor", kind, hit, span, "(leader)" * (i == leader))
            if len(hit) > 1:
                rough.append(time.time())
                c.kill(*hit)
                time.sleep(span)
                c.start(hit)
            elif kind in ("kill", "wipe", "old"):
                c.kill(i)
                copy = c.work / f"copy-{i}"
                if kind == "wipe" or kind == "old" and copy.exists():
                    c.wipe(i)
                    if kind == "old":
                        shutil.copytree(copy, c.data(i), dirs_exist_ok=True)
                elif not copy.exists():
                    shutil.copytree(
                        c.data(i), copy, ignore=shutil.ignore_patterns("spare", "scratch")
                    )
                time.sleep(span)
                c.start([i])
            elif kind == "pause":
                c.pause(i)
                time.sleep(span)
                c.resume(i)
            else:
                cut_for(
                    {
                        "cut": lambda: c.cut([i], others),
                        "cut-in": lambda: c.drop(others, [i]),
                        "cut-out": lambda: c.drop([i], others),
                    }[kind],
                    span,
                )
            steady = wait_for(
                lambda: (len(hit) > 1 and rough.append(time.time()))
                or all(c.call(m, "steady", timeout=1)[0] == 200 for m in hit),
                90,
                0.5,
            )
            say("steady" if steady else f"NOT STEADY {c.call(i, 'steady')}", hit)
            busy.difference_update(hit if len(hit) == 1 else ["everyone"])

    taken, undeclared = set(), set()

    def declare_gone(i):
        """It is refused while the monitors are down, or do not yet miss the node."""
        done = c.run("nodes", "gone", f"mill-{i}")
        say("nodes gone", i, done.returncode, done.stderr.strip())
        return done.returncode == 0

    def strike_apps(dice, kinds):
        while kinds and time.time() < end:
            time.sleep(dice.choice([3, 8, 14, 22]))
            with net:
                free = [i for i in places if i not in taken and is_up(i)]
                if len(free) < 3 or time.time() > end:
                    continue
                i, kind, span = (
                    dice.choice(free),
                    dice.choice(kinds),
                    dice.choice([0.7, 2, 4, 6, 9, 18]),
                )
                taken.add(i)
            jvm, helper, peers = [apps[i].pid], agent(i), [p for p in places if p != i]
            faults["node " + kind] += 1
            say("node", kind, i, span)
            if kind in ("kill", "kill-both"):
                send(jvm + helper * (kind != "kill"), signal.SIGKILL)
                time.sleep(0.5)
            elif kind == "kill-agent":
                send(helper, signal.SIGKILL)
            elif kind == "term":
                send(jvm, signal.SIGTERM)
                wait_for(lambda: apps[i].poll() is not None, 30, 0.2)
            elif kind.startswith("pause"):
                pids = {"pause": jvm, "pause-agent": helper, "pause-both": jvm + helper}[kind]
                send(pids, signal.SIGSTOP)
                time.sleep(span)
                send(pids, signal.SIGCONT)
            else:
                cut_for(
                    lambda: c.cut(
                        [i],
                        {
                            "cut-monitors": monitors,
                            "cut-some": dice.sample(monitors, 3),
                            "cut-peers": peers,
                            "cut-all": monitors + peers,
                        }[kind],
                    ),
                    span,
                )
            say("node end", kind, i)
            if kind == "kill-both":
                time.sleep(7)
                if not declare_gone(i):
                    undeclared.add(i)
            time.sleep(2)
            wait_for(lambda: is_up(i), 40, 0.2)
            taken.discard(i)

    def edit(dice):
        """Edits and switches. Each rule has a twin, ending in -b, that takes the edits."""
        while EDIT and time.time() < end:
            time.sleep(dice.choice([0, 0.5, 2, 5, 9]))
            kind, names = dice.choice(EDIT), dice.sample(
                [n for n in windows if n.endswith("-b")], 3
            )
            faults["rules " + kind] += 1
            say("rules", kind, names)
            if kind == "edit":
                windows.update({n: 5 - windows[n] for n in names})
                install()
            elif kind == "extra":  # A clause that always holds comes or goes before one that stays.
                for n in dice.sample(list(windows), 10):
                    extras[n] = (
                        ""
                        if extras.get(n)
                        else f"must not be preceded by any {dice.choice(['sends', 'receives'])} {dice.choice('XYZ')}(left: q, k: k) where q > 99 within 1s"
                    )
                install()
            elif kind == "show":
                shown[1:] = [] if shown[1:] else ["left"]
                install()
            elif kind == "remove":
                old = {n: windows.pop(n) for n in names}
                install()
                time.sleep(dice.choice([0, 1, 4]))
                windows.update(old)
                install()
            else:
                name = {"rule": names[0], "node": f"mill-{dice.choice(places)}", "fleet": ""}[kind]
                post("switches", {"scope": kind, "name": name, "on": False})
                say("off", kind, name)
                time.sleep(dice.choice([0, 0.3, 1, 4]))
                post("switches", {"scope": kind, "name": name, "on": True})
                say("on", kind, name)

    mild = [k for k in APP if k in ("kill-agent", "pause-agent", "cut-monitors", "cut-some")]
    jobs = [
        (strike_monitors,),
        (strike_monitors,),
        (strike_apps, APP),
        (strike_apps, mild),
        (edit,),
    ]
    threads = [
        threading.Thread(target=job, args=(random.Random(seed * 10 + n), *rest), daemon=True)
        for n, (job, *rest) in enumerate(jobs)
    ]
    for thread in threads:
        thread.start()
    exits = []

    def start_what_has_exited():
        """Returns whether anything had."""
        before = len(killed) + len(exits)
        for i in places:
            if apps[i].poll() is not None:
                killed[runs[i]] = time.time()
                say("exited", i, apps[i].returncode)
                launch(i, [p for p in places if p != i])
        for i, process in list(c.monitors.items()):
            if process.poll() not in (None, -9):
                exits.append((i, process.returncode))
                c.start([i])
        return len(killed) + len(exits) > before

    while any(thread.is_alive() for thread in threads):
        time.sleep(0.05)
        start_what_has_exited()
    say("the faults are over")
    time.sleep(8)
    for i in undeclared:
        declare_gone(i)
    last_fault = time.time()
    (out / "healing").touch()
    while time.time() < last_fault + RUNS_ON:
        time.sleep(0.5)
        # The application's cluster may still down a member.
        if start_what_has_exited():
            last_fault = time.time()
    (out / "quiet").touch()
    healed = (last_fault + HEALED_AFTER, time.time())
    time.sleep(24)
    open_gaps = [it["gap"] for it in c.feed(0, "gaps", "&chains=false") if not it["gap"]["to"]]
    for i in places:
        apps[i].terminate()
    wait_for(lambda: all(apps[i].poll() is not None for i in places), 25, 0.2)
    time.sleep(10)
    status = c.status()
    for _ in range(6):
        final_at, final = time.time(), {i: c.feed(i) for i in monitors}
        if c.feed(0) == final[0]:
            break
    time.sleep(1)
    recorder.stop()
    record.covers = lambda gap, report: True  # The oracle checks this against the logs.
    broken, reports, gaps = recorder.check(
        final, final_at, lambda t: not any(t - 30 < r < t + 2 for r in rough), BEGAN
    )
    # The window of hfol ends only with its history, so its gaps may reach back that far.
    if behind := [
        x for x in broken.pop("P35 gap behind checkedThrough", []) if "hfol" not in str(x[2])
    ]:
        broken["P35 gap behind checkedThrough"] = behind
    (out / "record").write_bytes(
        pickle.dumps(
            {
                "origin": BEGAN,
                "killed": killed,
                "rough": rough,
                "healed": healed,
                "open gaps": open_gaps,
                "edits": edits,
                "reports": reports,
                "gaps": gaps,
                "ends": recorder.ends,
                "through": instant(status["checkedThrough"]),
                "status": status,
            }
        )
    )

say(
    "faults",
    sum(faults.values()),
    dict(faults),
    "calls",
    sum(recorder.calls.values()),
    "exits",
    exits,
)
say("nodes", [(n["name"], n["state"]) for n in status["nodes"]])
reasons = collections.defaultdict(list)
for each in gaps.values():
    reasons[re.sub(r"\d+", "N", each[-1][2]["reason"])].append(
        round(instant(each[-1][2]["from"]) - BEGAN)
    )
for reason, at in reasons.items():
    print("  gaps", len(at), reason[:170], sorted(set(at))[:14])
stored = collections.Counter(each[0][2]["rule"] for each in reports.values())
print(
    "violated, reports:",
    [
        (r["name"], r["counts"]["violated"], stored[r["name"]])
        for r in status["rules"]
        if r["counts"]["violated"] != stored[r["name"]]
        and not r["name"].endswith("-b")  # An edit starts the counts again.
        and r["name"] != "conc"  # One trigger has a report for each pair.
    ],
)
for name, cases in broken.items():
    print("BROKEN", name, len(cases), str(cases[:6])[:900])
sys.exit(1 if oracle.check(out) or broken or exits else 0)
