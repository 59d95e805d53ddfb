"""Cuts links, inside a network namespace of the script's own. All of it needs root."""

import os
import sys
from collections.abc import Iterable

from .processes import Process, execute, launch, sh
from .script import give_up, wait_for
from .workspace import Workspace

INSIDE = "IN_NAMESPACES"


def own_namespaces(kinds: Iterable[str] = ("--net", "--mount")) -> None:
    """Starts the script again in new namespaces, unless it is in them already."""
    if os.environ.get(INSIDE) != "1":
        os.environ[INSIDE] = "1"
        os.execvp("unshare", ["unshare", *kinds, sys.executable, *sys.argv])


def own_loopback() -> None:
    """Starts the script again with only a loopback device, on which `blackhole` works."""
    own_namespaces(["--net"])
    if execute("ip", "-o", "link", "show", "up").stdout:
        give_up("this is not a fresh network namespace")
    for command in ("link set lo up", "rule add pref 100 lookup local", "rule del pref 0"):
        execute("ip", *command.split())


def blackhole(cut: bool, *packets: object) -> None:
    """Begins or ends dropping the packets that `ip rule` selects. Call it only after own_loopback."""
    execute("ip", "rule", "add" if cut else "del", "pref", 10, *packets, "blackhole")


class Router:
    """Places with a namespace and an address each, whose packets pass the script's namespace.

    Make one only after own_namespaces.
    """

    def __init__(self, run: Workspace, places: int) -> None:
        self.cuts: list[str] = []
        sh("ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward")
        sh("ip rule add pref 1000 lookup local; ip rule del pref 0")
        self.holders = [self.add_place(run, place) for place in range(places)]

    @staticmethod
    def host(place: int) -> str:
        return f"10.77.{place}.2"

    def add_place(self, run: Workspace, place: int) -> Process:
        holder = launch(["unshare", "-n", "sleep", 3600], run.work / "spaces.log")
        run.processes.append(holder)
        own = os.readlink("/proc/self/ns/net")
        wait_for(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own, 5, 0.01)
        sh(f"ip link add name r{place} type veth peer name eth0 netns {holder.pid}")
        sh(f"ip addr add 10.77.{place}.1/24 dev r{place}; ip link set r{place} up")
        sh(
            f"nsenter -t {holder.pid} -n sh -c 'ip link set lo up;"
            f" ip addr add {self.host(place)}/24 dev eth0;"
            f" ip link set eth0 up; ip route add default via 10.77.{place}.1'"
        )
        return holder

    def enter(self, place: int) -> list[object]:
        """The words that run a command at a place."""
        return ["nsenter", "-t", self.holders[place].pid, "-n"]

    def drop(self, packets: Iterable[str]) -> list[str]:
        """Drops what these selectors of `ip rule` match. Returns the new cuts, for `heal`."""
        rules = [f"pref 10 {selector} blackhole" for selector in packets]
        rules = [rule for rule in rules if rule not in self.cuts]
        self.route("add", rules)
        self.cuts += rules
        return rules

    def heal(self, cuts: list[str] | None = None) -> None:
        """Ends these cuts, or all. The others hold throughout."""
        kept = [] if cuts is None else [rule for rule in self.cuts if rule not in cuts]
        self.route("add", [rule.replace("pref 10", "pref 11") for rule in kept])
        self.route("del", ["pref 10"] * len(self.cuts))
        self.route("add", kept)
        self.route("del", ["pref 11"] * len(kept))
        self.cuts = kept

    @staticmethod
    def route(verb: str, rules: list[str]) -> None:
        if rules:
            execute("ip", "-batch", "-", input="".join(f"rule {verb} {rule}\n" for rule in rules))
