"""Loom's rig, with the JVMs of Braid.java, which are started again when they end, and random rules."""

import os
import random
import time
from pathlib import Path

from harness.processes import execute
from harness.script import give_up, say, wait_for
from rig import NODES, PORT, Rig

WAYS = os.environ.get("WAYS", "calls,queries,asks,async")


def pattern(dice, kind=None, types="XY"):
    verb = dice.choice(
        ["send"] * 5
        + ["receive"] * 5
        + ["persist"] * 2
        + ["start", "stop", "fail"] * (types == "XY")
    )
    kinds = {"persist": "PQ", "fail": "A"}.get(
        verb, [*"ABPQ"] + ["any"] * (verb in ("send", "receive"))
    )
    if kind and kind not in kinds or verb == "persist" and types == "Y":
        return pattern(dice, kind, types)
    return (
        kind or dice.choice(kinds),
        verb,
        "E" if verb == "persist" else dice.choice(types) if verb in ("send", "receive") else "-",
    )


def words(it, named=False):
    kind, verb, message = it
    return (
        f"{kind}(k) {verb}s" if message == "-" else f"{kind}{'(k)' * named} {verb}s {message}(k: k)"
    )


def draw(dice):
    form = dice.choice(
        ["pre"] * 3 + ["fol"] * 3 + ["caused", "cause", "conc", "seq"] + ["steps"] * 3
    )
    r = dict(
        form=form,
        when=pattern(dice),
        p=pattern(dice),
        neg=dice.random() < 0.4,
        n=1,
        w=dice.choice([2, 5, 12]),
        unless=None,
        through=None,
        steps=None,
        history=False,
    )
    if form == "conc":
        r.update(when=pattern(dice, types="X"), p=pattern(dice, types="Y"), neg=True)
    elif form == "seq":
        r.update(neg=True)
        return r, f"never {words(r['p'])} then {words(r['when'])} within {r['w']}s"
    elif form == "steps":
        r.update(
            form=dice.choice(["fol", "fol", "cause"]),
            p=pattern(dice, dice.choice("ABPQ")),
            steps=dice.choice([1, 2, 3]),
            w=dice.choice([None, 5, 12]),
        )
    if form in ("caused", "cause", "steps"):
        while r["form"] != "fol" and any(r[it][1] in ("start", "stop") for it in ("when", "p")):
            r.update(when=pattern(dice), p=pattern(dice, dice.choice("ABPQ")))
    if form != "conc":
        extra = dice.choice(["", "", "n", "unless", "through"])
        if extra == "n":
            r["n"] = 2
        elif extra == "unless" and r["form"] in ("pre", "fol"):
            r["unless"] = pattern(dice)
        elif extra == "through" and r["form"] in ("pre", "fol"):
            r["through"] = dice.sample("ABPQ", dice.choice([1, 2]))
    if form in ("pre", "caused") and dice.random() < 0.3:
        r.update(history=True, w=None)
    verb = {
        "pre": "be preceded by",
        "fol": "be followed by",
        "caused": "be caused by",
        "cause": "cause",
        "conc": "be concurrent with",
    }[r["form"]]
    text = (
        "history from any sends Begin(k: k) " * r["history"]
        + f"when {words(r['when'])} must {'not ' * r['neg']}{verb} {'2 of ' * (r['n'] == 2)}{words(r['p'], bool(r['steps']))}"
    )
    window = [f"{r['steps']} steps"] * bool(r["steps"]) + [f"{r['w']}s"] * bool(r["w"])
    text += " within " + " or ".join(window) if window else ""
    text += f" unless {words(r['unless'])} between" if r["unless"] else ""
    text += " through " + ", ".join(f"{it}(k)" for it in r["through"]) if r["through"] else ""
    return r, text


class Braid(Rig):
    def begin(self, seed, flows):
        self.flows, self.truth, self.ending = flows, self.work / "truth", False
        (self.truth / "journal").mkdir(parents=True)
        self.start()
        execute(
            "javac",
            "-nowarn",
            "-cp",
            self.libraries,
            "-d",
            self.work / "classes",
            Path(__file__).with_name("Braid.java"),
        )
        self.await_ready()
        dice, self.r["ways"] = random.Random(seed), WAYS
        self.r["rules"] = rules = {
            f"r{it}": draw(dice) for it in range(int(os.environ.get("RULES", 40)))
        }
        self.r["stable"] = dict.fromkeys(rules, 0)
        self.change(
            "sets/stable",
            {
                "name": "stable",
                "text": "show id\nshow k\n"
                + "".join(f"rule {name} {{ {it[1]} }}\n" for name, it in rules.items()),
            },
        )
        self.listen()
        self.flag = self.run("agent-flag", *self.credentials("agent")).stdout.strip()
        if not self.network:
            self.file("hash.key", os.urandom(32).hex()).chmod(0o600)
            self.flag += f",hash-key={self.work}/hash.key"
        for node in NODES:
            self.launch(node, node == 0)
        if not wait_for(lambda: all(map(self.is_up, NODES)), 90):
            give_up((self.work / "loom-0.log").read_text()[-2000:])
        (self.truth / "go").touch()
        self.threads = [
            self.job(it) for it in (self.follow, self.watch, self.tell_stories, self.keep_running)
        ]
        say("the flows begin")

    def launch(self, node, first=False):
        self.runs[node] = run = max(self.runs.values(), default=0) + 1
        addresses = ",".join(f"{self.host(5 + it)}:{PORT + 60 + it}" for it in NODES)
        options = (
            f",spool={self.work}/spool-{node}" * (node != 2)
            + ",link-hosts="
            + "+".join({self.host(5 + it) for it in NODES})
        )
        command = [
            *(self.router.enter(5 + node) if self.network else ()),
            "java",
            f"{self.flag},name=loom-{node}{options}",
        ]
        command += [
            "-Xmx260m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
        ]
        command += ["-cp", f"{self.work}/classes:{self.libraries}", "Braid", run, node, addresses]
        self.apps[node] = self.spawn(
            f"loom-{node}.log",
            [
                *command,
                self.truth / f"truth-{node}-{run}",
                self.flows,
                "first" if first else "-",
                WAYS,
            ],
        )

    def keep_running(self):
        dead = []
        while not (self.truth / "quiet").exists():
            time.sleep(0.2)
            for node in NODES:
                if self.apps[node].poll() is not None:
                    time.sleep(0.3)
                    self.r["killed"].setdefault(self.runs[node], time.time() - 0.3)
                    self.launch(node, all(it.poll() is not None for it in self.apps.values()))
                    say("launched", node, self.runs[node])
                    dead += [(time.time() + random.choice([2, 8, 25]), node)]
            for due, node in [it for it in dead if it[0] < time.time()]:
                same = [it for it in self.last["nodes"] if it["name"] == f"loom-{node}"]
                for old in same[:-1]:
                    if old["state"] == "silent":
                        self.ask("nodes/ended", {"id": old["id"]})
                dead.remove((due, node))

    def tell_stories(self):
        while self.reading:
            time.sleep(2)
            node = random.choice(NODES)
            with open(self.truth / f"truth-{node}-{self.runs[node]}", "a+") as log:
                log.seek(max(0, log.tell() - 600_000))
                keys = [it.split()[4] for it in log.read().split("\n")[1:-1] if " Begin " in it]
            if keys:
                sent, path, monitor = (
                    time.time(),
                    f"trace?key={(key := random.choice(keys))}&field=k",
                    random.choice(self.members),
                )
                story = self.ask(path, monitor=monitor, timeout=8)
                while story and "progress" in story and self.reading:
                    story = self.ask(
                        f"{path}&job={story['progress']['job']}", monitor=monitor, timeout=8
                    )
                if story and "progress" not in story:
                    self.r["stories"].append((sent, time.time(), int(key), story))

    def listed(self, monitor):
        """Reading five whole feeds takes minutes, so two monitors stand for all."""
        known = self.__dict__.setdefault("lists", {})
        if len(known) < 2 and monitor not in known:
            known[monitor] = super().listed(monitor)
        return known.get(monitor) or next(iter(known.values()))

    def finish(self, folder=None):
        return super().finish(folder, 18)
