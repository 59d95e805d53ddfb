"""Faults of monitors, of their disks and links, and of Weir's JVMs and their agents."""

import fcntl
import os
import shutil
import signal
import struct
import threading
import time
from pathlib import Path

import sys

sys.path += ["lab/finds/clocks"]
from clients import MONITOR_PLACES
from clocks import Clocks
from harness.processes import execute, send_signal, sh
from harness.script import PORT, give_up, say, wait_for
from harness.setups.faults import FaultyCluster

NODES = range(4)
PLACES = [MONITOR_PLACES + node for node in NODES]
SIM_PLACE = PLACES[-1] + 1
OUTAGES = {"all": 9, "power-all": 9, "three": 3, "pause-three": 3, "pause-all": 9, "split": 9}
OUTAGES |= {"power-twice": 9, "low-three": 3, "full-three": 3}
# A copy of a monitor's mount would keep its file system alive through a power loss.
OWN_MEMORY = 'umount -q "$0"/monitor-?; mount -t tmpfs tmpfs /dev/shm && exec "$@"'
CLOCK_FAULTS = ("step", "slew", "freeze")
ROUTES = threading.Lock()


class Machines(FaultyCluster):
    """Each monitor has an ext4 disk of its own, in a file, which can lose its unsynced writes."""

    def __init__(self, jvm):
        super().__init__(True, jvm, SIM_PLACE + 1)
        self.struck, self.disks = set(), os.environ.get("DISKS", "1") == "1"
        self.clocks = [Clocks(self.work, f"place-{it}") for it in range(self.places)]

    def upset_clock(self, place, kind, pids, seconds, dice):
        clocks = self.clocks[place]
        if kind == "step":
            clocks.change(wall=(step := dice.choice([-3600, -20, -1, 1, 20, 3600])))
            time.sleep(seconds)
            clocks.change(wall=-step)
        elif kind == "slew":
            clocks.change(ppm=(ppm := dice.choice([-80_000, -10_000, -400, 400, 10_000, 80_000])))
            say("slewed by", ppm, "ppm")
            time.sleep(seconds)
            clocks.change(ppm=0)
        else:
            clocks.freeze(pids, seconds)
            time.sleep(2)
            clocks.change(wall=seconds)

    def image(self, monitor):
        return self.work / f"images/{monitor}"

    def start(self, monitors=None, **options):
        for monitor in self.members if monitors is None else monitors:
            if self.disks and not self.image(monitor).exists():
                if not (images := self.image(monitor).parent).exists():
                    sh(f"mkdir {images}; mount -t tmpfs -o size=5g tmpfs {images}")
                    self.mounts.append(images)
                sh(f"truncate -s 2g {self.image(monitor)}")
                sh(f"mkfs.ext4 -q -m 0 -J size=16 -N 20000 {self.image(monitor)}")
                self.data(monitor).mkdir()
                self.mount(monitor)
                self.mounts.insert(0, self.data(monitor))
                sh(f"chmod 700 {self.data(monitor)}; rmdir {self.data(monitor)}/lost+found")
            super().start([monitor], environment=self.clocks[monitor].environment, **options)

    def mount(self, monitor):
        sh(f"mount -o loop,discard {self.image(monitor)} {self.data(monitor)}")

    def disk_call(self, monitor, request, value):
        """It refuses any file system but the one in this monitor's image."""
        folder = os.open(self.data(monitor), os.O_RDONLY)
        try:
            device = os.fstat(folder).st_dev
            backing = Path(
                f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file"
            )
            if backing.read_text().strip() != str(self.image(monitor)):
                raise RuntimeError("this is not the monitor's own disk")
            fcntl.ioctl(folder, request, struct.pack("I", value))
        finally:
            os.close(folder)

    def power_off(self, *monitors):
        self.pause(*monitors)
        for monitor in monitors:
            self.disk_call(monitor, 0x8004587D, 2)  # Shuts ext4 down, and flushes nothing.
        self.kill(*monitors)
        for monitor in monitors:
            self.paused.discard(monitor)
            wait_for(lambda: not execute("umount", self.data(monitor), check=False).returncode, 9)
            self.mount(monitor)

    def hang_disk(self, monitor, seconds):
        self.disk_call(monitor, 0xC0045877, 0)
        try:
            time.sleep(seconds)
        finally:
            self.disk_call(monitor, 0xC0045878, 0)

    def fill_disks(self, monitors, left, seconds):
        for monitor in monitors:
            size = shutil.disk_usage(self.data(monitor)).free - left
            execute("fallocate", "-l", size, self.data(monitor) / "filler", check=False)
        time.sleep(seconds)
        for monitor in monitors:
            (self.data(monitor) / "filler").unlink()
            execute("sync", self.data(monitor))

    def lose_packets(self, place, percent, seconds):
        say("place", place, "loses", percent, "% of what it sends")
        chain = "chain out { type filter hook postrouting priority 0;"
        rule = f"ip saddr {self.host(place)} numgen random mod 100 < {percent} drop"
        execute("nft", "-f", "-", input=f"table ip lossy{place} {{\n{chain}\n{rule}\n}}\n}}\n")
        time.sleep(seconds)
        execute("nft", "delete", "table", "ip", f"lossy{place}")

    def cut_for(self, seconds, make):
        with ROUTES:
            cuts = make()
        time.sleep(seconds)
        with ROUTES:
            self.heal(cuts)


class Monitors:
    """Each thread that calls `strike` has one monitor at fault at a time, but for outages."""

    def __init__(self, clients):
        self.clients, self.cluster, self.record = clients, clients.cluster, clients.record
        self.spare = list(range(5, MONITOR_PLACES))
        self.busy, self.turn = self.cluster.struck, threading.Lock()

    def free(self):
        return [it for it in self.cluster.members if it not in self.busy]

    def strike(self, kinds, end, dice):
        rests = list(map(float, os.environ.get("RESTS", "0 1 4 10").split()))
        while kinds and time.time() + (rest := dice.choice(rests)) < end:
            time.sleep(rest)
            kind, seconds = dice.choice(kinds), dice.choice([0.5, 1.5, 3, 6, 13, 20])
            with self.turn:
                if kind in OUTAGES:
                    wait_for(lambda: not self.busy, 300)
                    self.outage(kind, seconds, dice)
                    continue
                leader = self.cluster.leader(self.free()[:1])
                monitor = dice.choice(self.free() + [it for it in self.free() if it == leader] * 2)
                self.busy.add(monitor)
            began, name = time.time(), f"{monitor}{'L' * (monitor == leader)}"
            say("monitor", kind, name, seconds)
            if kind == "replace" and self.spare:
                self.replace(monitor)
            elif kind == "add" and self.spare:
                self.add()
            else:
                self.fail(monitor, kind, seconds, dice)
            self.record["faults"].append((began, time.time(), "monitor", kind, name))
            if monitor in self.cluster.members:
                self.await_steady(monitor)
            self.busy.discard(monitor)

    def fail(self, monitor, kind, seconds, dice):
        c, everyone = self.cluster, range(self.cluster.places)
        peers = [it for it in c.members if it != monitor]
        ports = dice.choice([(1, 1), (2, 2)])
        cuts = {
            "cut": lambda: c.cut([monitor], everyone),
            "cut-in": lambda: c.drop(everyone, [monitor]),
            "cut-out": lambda: c.drop([monitor], everyone),
            "cut-peers": lambda: c.cut([monitor], peers),
            "cut-some": lambda: c.cut([monitor], dice.sample(peers, dice.choice([1, 2]))),
            "cut-agents": lambda: c.cut([monitor], [*PLACES, SIM_PLACE]),
            "port-in": lambda: c.drop(peers, [monitor], ports),
            "port-out": lambda: c.drop([monitor], peers, ports),
        }
        if kind == "lossy":
            c.lose_packets(monitor, dice.choice([10, 20, 30, 45]), 25)
        elif kind in cuts:
            c.cut_for(seconds, cuts[kind])
        elif kind in CLOCK_FAULTS:
            c.upset_clock(monitor, kind, [c.monitors[monitor].pid], seconds, dice)
        elif kind == "pause":
            c.pause(monitor)
            time.sleep(seconds)
            c.resume(monitor)
        elif kind == "stutter":
            until, length = time.time() + seconds, dice.choice([0.3, 0.9, 1.5])
            while time.time() < until:
                c.pause(monitor)
                time.sleep(length)
                c.resume(monitor)
                time.sleep(0.3)
        elif kind in ("low", "full"):
            c.fill_disks([monitor], (50 << 20) * (kind == "low"), seconds)
        elif kind == "hang":
            c.hang_disk(monitor, seconds)
        else:
            if kind == "power":
                c.power_off(monitor)
            else:
                c.stop([monitor], signal.SIGTERM if kind == "term" else signal.SIGKILL)
            copy = c.work / f"copy-{monitor}"
            if kind == "wipe" or (kind == "old" and copy.exists()):
                c.wipe(monitor)
                if kind == "old":
                    shutil.copytree(copy, c.data(monitor), dirs_exist_ok=True)
            time.sleep(seconds)
            c.start([monitor])

    def copy_disks(self):
        c = self.cluster
        for monitor in c.members:
            c.pause(monitor)
            time.sleep(0.05)
            unneeded = shutil.ignore_patterns("spare", "scratch")
            shutil.copytree(c.data(monitor), c.work / f"copy-{monitor}", ignore=unneeded)
            c.resume(monitor)

    def outage(self, kind, seconds, dice):
        c, began = self.cluster, time.time()
        hit = dice.sample(c.members, min(OUTAGES[kind], len(c.members)))
        say("monitors", kind, hit, seconds)
        if kind.startswith("pause"):
            c.pause(*hit)
            time.sleep(seconds)
            c.resume(*hit)
        elif kind in ("low-three", "full-three"):
            c.fill_disks(hit, (50 << 20) * (kind == "low-three"), max(6, seconds))
        elif kind == "power-twice":  # The second loss comes as the ledger returns.
            c.power_off(*hit)
            c.wipe(*hit[: dice.randrange(3)])
            c.start(hit)
            wait_for(lambda: c.call(hit[-1], "status", timeout=0.5)[0] == 200, 60, 0.1)
            time.sleep(dice.uniform(0, 7))
            c.power_off(*hit)
            c.start(hit)
        elif kind == "split":
            c.cut_for(seconds, lambda: c.cut(hit[:2], hit[2:]) + c.cut(hit[2:4], hit[4:]))
        else:
            (c.power_off if kind == "power-all" else c.kill)(*hit)
            c.wipe(*(wiped := hit[: dice.randrange(3)]))
            kind += f" wiping {wiped}"
            time.sleep(seconds)
            c.start(hit)
        self.record["faults"].append((began, time.time(), "outage", kind, hit))
        self.await_steady(*hit)

    def add(self):
        c, new = self.cluster, self.spare.pop(0)
        self.busy.add(new)
        c.members = [*c.members, new]
        c.start([new])
        self.clients.insist("monitors/add", {"name": c.address(new)})
        self.await_steady(new)
        self.busy.discard(new)

    def replace(self, old):
        c, new = self.cluster, self.spare.pop(0)
        self.busy.add(new)
        c.members = [*c.members, new]
        c.start([new])
        self.clients.insist("monitors/replace", {"name": c.address(old), "with": c.address(new)})

        def has_left():
            names = [it["name"] for it in c.status(self.free()).get("monitors", ())]
            return bool(names) and c.address(old) not in names

        if not wait_for(has_left, 120, 0.5):
            self.clients.breach("P127 a replaced monitor stays", old)
        c.members = [it for it in c.members if it != old]
        c.kill(old)
        self.await_steady(new)
        self.busy.discard(new)

    def await_steady(self, *monitors):
        def unsteady():
            answers = (self.cluster.call(monitor, "steady", timeout=2) for monitor in monitors)
            return [body for code, body in answers if code != 200]

        if not wait_for(lambda: not unsteady(), 70, 0.5):
            self.clients.breach("P55 a monitor does not become steady", monitors, unsteady())
        say("steady", *monitors)


class Nodes:
    """Weir's four JVMs. The even ones have no spool and a new /dev/shm, so they die as a machine does."""

    def __init__(self, clients, libraries, folder, seed):
        self.clients, self.cluster, self.record = clients, clients.cluster, clients.record
        self.folder, self.seed, self.running = folder, seed, True
        self.processes, self.runs, self.taken, self.turn = {}, {}, set(), threading.Lock()
        classes, source = self.cluster.work / "classes", Path(__file__).with_name("Weir.java")
        execute("javac", "-nowarn", "-cp", libraries, "-d", classes, source)
        self.class_path = f"{classes}:{libraries}"
        done = self.cluster.run("agent-flag", *self.cluster.credentials("agent"))
        self.flag = done.stdout.strip()

    def launch(self, node, seeds):
        c, run = self.cluster, max(self.runs.values(), default=0) + 1
        hosts = [c.host(place) for place in PLACES]
        flag = f"{self.flag},name=mill-{node}" + f",spool={c.work}/spool-{node}" * (node % 2)
        command = [*c.router.enter(PLACES[node])]
        command += ["unshare", "-m", "sh", "-c", OWN_MEMORY, c.work] * (node % 2 == 0)
        command += ["env", *map("=".join, c.clocks[PLACES[node]].environment.items())]
        command += [
            "java",
            flag,
            f"-Dgraceful={(run + self.seed) % 3 == 0}",
            f"-Dslowest={os.environ.get('SLOWEST', 12000)}",
            "-Xmx260m",
            "-XX:+UseSerialGC",
        ]
        command += ["-XX:TieredStopAtLevel=1", f"-Dseed={self.seed}", "-cp", self.class_path]
        command += ["-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "Weir", run, hosts[node]]
        command += [PORT + 60, ",".join(hosts[it] for it in seeds), ",".join(hosts)]
        command += [self.folder / f"truth-{node}-{run}", os.environ.get("RATE", 1)]
        self.runs[node] = run
        self.processes[node] = c.spawn(f"mill-{node}.log", command)
        self.record["launches"].append((time.time(), node, run))

    def is_up(self, node):
        log = (self.cluster.work / f"mill-{node}.log").read_text()
        return self.processes[node].poll() is None and f"up {self.runs[node]}\n" in log

    def start(self):
        for node in NODES:
            self.launch(node, [0])
        if not wait_for(lambda: all(map(self.is_up, NODES)), 120):
            give_up("Mill did not start")
        threading.Thread(target=self.supervise, daemon=True).start()
        threading.Thread(target=self.witness, daemon=True).start()

    def supervise(self):
        while self.running:
            time.sleep(0.05)
            for node in NODES:
                if self.processes[node].poll() is not None and self.running:
                    self.record["killed"].setdefault(self.runs[node], time.time())
                    self.record["faults"].append((time.time(), time.time(), "node", "ended", node))
                    say("node", node, "has ended")
                    self.launch(node, [it for it in NODES if self.is_up(it)] or [node])

    def witness(self):
        """Ends a silent node once its successor has run for 16 s."""
        joined = {}
        while self.clients.reading:
            time.sleep(1)
            nodes = list(self.clients.nodes.values())
            for node in nodes:
                joined.setdefault(node["id"], time.time())
            for node in nodes:
                later = [it for it in nodes if it["name"] == node["name"] and it["id"] > node["id"]]
                if node["state"] == "silent" and any(
                    joined[it["id"]] < time.time() - 16 for it in later
                ):
                    say("witnessed the end of", node["name"], node["id"])
                    self.clients.ask("nodes/ended", {"id": node["id"]}, allowed=[404])
                    self.record["faults"].append(
                        (time.time(), time.time(), "node", "witness", node["name"])
                    )

    def stop(self):
        self.running = False
        self.record["stopped at"] = time.time()
        for process in self.processes.values():
            process.terminate()
        for node, process in self.processes.items():
            if not wait_for(lambda: process.poll() is not None, 25):
                process.kill()
            self.record["killed"][self.runs[node]] = time.time()

    def strike(self, kinds, end, dice):
        rests = list(map(float, os.environ.get("NODE_RESTS", "4 12 25 35").split()))
        while kinds and time.time() + (rest := dice.choice(rests)) < end:
            time.sleep(rest)
            with self.turn:
                free = [it for it in NODES if it not in self.taken and self.is_up(it)]
                if len(free) < 3:
                    continue
                self.taken.add(node := dice.choice(free))
            kind, seconds, began = (
                dice.choice(kinds),
                dice.choice([0.7, 2, 4, 6, 9, 18, 25]),
                time.time(),
            )
            say("node", kind, node, seconds)
            self.fail(node, kind, seconds, dice)
            self.record["faults"].append((began, time.time(), "node", kind, node))
            time.sleep(1)
            wait_for(lambda: self.is_up(node), 40)
            self.taken.discard(node)

    def fail(self, node, kind, seconds, dice):
        c, (verb, _, what) = self.cluster, kind.partition("-")
        jvm = [self.processes[node].pid]
        if kind == "term-cut":  # It exits while no monitor takes its records.
            threading.Timer(seconds / 3, send_signal, (jvm[0], signal.SIGTERM)).start()
            return self.fail(node, "cut-monitors", seconds, dice)
        if kind == "term":
            return send_signal(jvm[0], signal.SIGTERM)
        if verb == "lossy":
            return c.lose_packets(PLACES[node], dice.choice([10, 20, 30]), seconds)
        if verb == "lose":  # It is cut off from the monitors, and then dies with what it holds.
            threading.Timer(seconds, self.fail, (node, "kill-both", 0, dice)).start()
            return self.fail(node, "cut-monitors", seconds + 0.2, dice)
        if verb == "cut":
            monitors = list(range(MONITOR_PLACES))
            others = {"monitors": monitors, "some": dice.sample(c.members, 2), "peers": PLACES}
            return c.cut_for(
                seconds, lambda: c.cut([PLACES[node]], others.get(what, monitors + PLACES))
            )
        children = execute("ps", "-o", "pid=", "--ppid", *jvm, check=False).stdout
        agent = list(map(int, children.split()))
        pids = {"": jvm, "agent": agent, "both": jvm + agent}[what]
        if verb == "term":  # As in a container, the agent's process ends with the JVM.
            process = self.processes[node]
            process.terminate()
            wait_for(lambda: process.poll() is not None, 30, 0.005)
            return [send_signal(pid, signal.SIGKILL) for pid in agent]
        if what != "agent":
            self.record["pauses"].append((f"mill-{node}", time.time()))
        if verb in CLOCK_FAULTS:
            return c.upset_clock(PLACES[node], verb, pids, seconds, dice)
        for pid in pids:
            send_signal(pid, signal.SIGKILL if verb == "kill" else signal.SIGSTOP)
        if verb == "pause":
            time.sleep(seconds)
            for pid in pids:
                send_signal(pid, signal.SIGCONT)
