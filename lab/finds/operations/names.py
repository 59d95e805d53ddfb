"""Five monitors with TLS that are known by name, and two name servers, all in namespaces of their own."""

import os
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from harness.builds import build
from harness.cluster import Cluster
from harness.java import agent_flag, javac
from harness.network import own_loopback, own_namespaces
from harness.processes import execute
from harness.program import Program
from harness.script import give_up, wait_for
from harness.setups.programs import SOURCES, libraries

RULES = """
rule paid-first {
  when Clerk sends Shipped(k: k)
  must be preceded by Clerk receives Pay(k: k) within 1s
}
"""

# Addresses, by the first label of their names.
MOVED: dict[str, str] = {}


class NameServer(threading.Thread):
    """Says that a name is 127.0.0.1, unless it has `MOVED`. While `silent`, it answers nothing."""

    def __init__(self, address: str) -> None:
        super().__init__(daemon=True)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        self.silent = False
        self.start()

    def run(self) -> None:
        while True:
            query, asker = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            wants_ipv4 = question[-4:-2] == b"\0\1"
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, wants_ipv4, 0, 0, 0, 0])
            address = MOVED.get(question[1 : 1 + question[0]].decode(), "127.0.0.1")
            record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 1, 44, 0, 4]) + socket.inet_aton(address)
            if not self.silent:
                self.socket.sendto(head + question + record * wants_ipv4, asker)


class NamedCluster(Cluster):
    def __init__(self) -> None:
        libraries()
        own_namespaces(["--net", "--mount"])
        own_loopback()
        if os.readlink("/proc/self/ns/mnt") == os.readlink(f"/proc/{os.getppid()}/ns/mnt"):
            give_up("this is not a fresh mount namespace")
        super().__init__(5, "-Xmx384m")
        self.options = ["--bind", "127.0.0.1", "--threads", 1]

    def set_up(self) -> None:
        self.first, self.second = NameServer("127.0.0.53"), NameServer("127.0.0.54")
        settings = self.file("resolv.conf", "nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
        execute("mount", "--bind", settings, "/etc/resolv.conf")
        self.class_path = javac(libraries(), self.work / "classes", SOURCES / "Desk.java")
        self.use_tls()
        self.start()
        if not wait_for(lambda: all(map(self.is_steady, self.members)), 150):
            give_up("the monitors did not become steady")
        execute(*self.admin_command("rules", "apply", self.file("case.rules", RULES)))

    def address(self, monitor: int) -> str:
        return f"m{monitor}.monitors.test:{self.port(monitor)}"

    def host(self, monitor: int) -> str:
        return MOVED.get(f"m{monitor}", "127.0.0.1")

    def is_steady(self, monitor: int) -> bool:
        return self.call(monitor, "steady", timeout=2)[0] == 200

    def status(self, monitor: int) -> dict:
        code, body = self.call(monitor, "status", timeout=1)
        return body if code == 200 else {}

    def leader(self) -> int:
        def leaders() -> list[str]:
            return [it["name"] for it in self.status(0).get("monitors", []) if it["leader"]]

        return int((wait_for(leaders, 30) or give_up("no leader"))[0][1])

    def desk(self, name: str) -> Program:
        flag = agent_flag(build(), self.addresses(separator="+"), name)
        java = ["java", f"{flag},credentials={self.keys}/agent", "-Xmx300m", "-cp", self.class_path]
        self.programs.append(Program(name, [*java, "Desk"], self.work / f"{name}.log"))
        self.programs[-1].wait_for("ready")
        return self.programs[-1]
