"""Stand-ins for separate machines: each is a network namespace, with a wall clock and a disk speed.

This process is the router between them, and no fault touches its own calls.
"""

import os
import struct
import subprocess
import sys
from pathlib import Path

from .cluster import Cluster, wait_until

INSIDE = "CAUSELINE_AUDIT_NAMESPACE"
FILTER = """
table ip faults {
  chain cuts { type filter hook forward priority 0; }
  chain losses { type filter hook forward priority 1; }
}
"""


def leave_the_network() -> None:
    """Starts this command again in a namespace of its own, which ends with it."""
    if INSIDE not in os.environ:
        user = ["--map-root-user"] if os.geteuid() else []
        command = ["unshare", "--net", *user, *sys.orig_argv]
        os.execvpe("unshare", command, os.environ | {INSIDE: "1"})


def host(number: int) -> str:
    return f"10.77.{number}.2"


class Devices:
    """A wall clock and a disk speed for each name. They need no namespace."""

    def __init__(self, folder: Path, names: list[str]) -> None:
        self.folder = folder
        self.settings = {name: [0, 0, 0] for name in names}
        self.launchers: dict[str, list[str]] = {}
        library = folder / "machine.so"
        run(f"gcc -O2 -shared -fPIC -o {library} {Path(__file__).with_name('machine.c')}")
        for name in names:
            self.file(name).touch()
            self.publish(name)
            self.launchers[name] = ["env", f"LD_PRELOAD={library}", f"MACHINE={self.file(name)}"]

    def step_clock(self, name: str, seconds: int) -> None:
        self.settings[name][0] += seconds
        self.publish(name)

    def limit_disk(self, name: str, syncs: int, mebibytes: float) -> None:
        """Both are for one second, and 0 lifts the limit."""
        self.settings[name][1:] = [syncs, round(mebibytes * 2**20)]
        self.publish(name)

    def file(self, name: str) -> Path:
        return self.folder / f"{name}.machine"

    def publish(self, name: str) -> None:
        with self.file(name).open("r+b") as file:  # It is mapped, so it must never be empty.
            file.write(struct.pack("3l", *self.settings[name]))


class Machines(Devices):
    def __init__(self, cluster: Cluster, names: list[str]) -> None:
        super().__init__(cluster.folder, names)
        self.hosts = {name: host(number) for number, name in enumerate(names)}
        self.losing: dict[str, int] = {}
        run("ip link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run(f"nft {FILTER}")
        for name, address in self.hosts.items():
            holder = cluster.spawn("commands.log", ["unshare", "--net", "sleep", "infinity"]).pid
            space = Path(f"/proc/{holder}/ns/net")
            wait_until(lambda: not space.samefile("/proc/self/ns/net"), f"{name} has a network")
            enter, router = f"nsenter --net={space}", address[:-1] + "1"
            run(f"ip link add name {name} type veth peer name eth0 netns {holder}")
            run(f"ip address add {router}/24 dev {name}")
            run(f"ip link set {name} up")
            run(f"{enter} ip address add {address}/24 dev eth0")
            run(f"{enter} ip link set lo up")
            run(f"{enter} ip link set eth0 up")
            run(f"{enter} ip route add default via {router}")
            self.launchers[name] = enter.split() + self.launchers[name]

    def drop(self, sources: list[str], targets: list[str]) -> None:
        senders, receivers = (",".join(self.hosts[n] for n in side) for side in (sources, targets))
        run(f"nft add rule ip faults cuts ip saddr {{ {senders} }} ip daddr {{ {receivers} }} drop")

    def heal(self) -> None:
        run("nft flush chain ip faults cuts")

    def lose_packets(self, name: str, percent: int) -> None:
        self.losing[name] = percent
        run("nft flush chain ip faults losses")
        for each, share in self.losing.items():
            chance = f"numgen random mod 100 < {share}"
            if share:
                run(f"nft add rule ip faults losses ip saddr {self.hosts[each]} {chance} drop")


def run(command: str) -> None:
    if subprocess.run(command.split(" "), check=False).returncode:
        raise AssertionError(f"{command} failed")
