"""A way from the application to the monitors that can be cut, with no need to be root.

Agents learn the monitors' addresses, so a relay cannot use other ports. It uses the same ports on
a second loopback address, and a hosts file tells the application that the monitors are there.
"""

import socket
import threading
from contextlib import suppress

from .client import HTTP_PORT_OFFSET
from .cluster import HOST, Cluster

RELAY_HOST = "127.0.0.2"


class Cable:
    def __init__(self, cluster: Cluster) -> None:
        hosts = cluster.folder / "hosts"
        hosts.write_text(f"{RELAY_HOST} {HOST}\n")
        self.jvm_option = f"-Djdk.net.hosts.file={hosts}"
        self.whole, always = threading.Event(), threading.Event()
        self.whole.set()
        always.set()
        for address in cluster.addresses:
            port = int(address.split(":")[1])
            # The simulator's watcher stands for a reader elsewhere, so its calls are never cut.
            for number, passable in ((port, self.whole), (port + HTTP_PORT_OFFSET, always)):
                server = cluster.resources.enter_context(socket.create_server((RELAY_HOST, number)))
                threading.Thread(target=serve, args=(server, passable), daemon=True).start()

    def cut(self) -> None:
        """Nothing passes and nothing is refused, as when packets are dropped."""
        self.whole.clear()

    def mend(self) -> None:
        self.whole.set()


def serve(server: socket.socket, passable: threading.Event) -> None:
    with suppress(OSError):
        while True:
            caller, _ = server.accept()
            threading.Thread(target=relay, args=(caller, passable), daemon=True).start()


def relay(caller: socket.socket, passable: threading.Event) -> None:
    passable.wait()
    port = caller.getsockname()[1]
    with suppress(OSError), caller, socket.create_connection((HOST, port)) as monitor:
        answers = threading.Thread(target=copy, args=(monitor, caller, passable), daemon=True)
        answers.start()
        copy(caller, monitor, passable)
        answers.join()


def copy(source: socket.socket, sink: socket.socket, passable: threading.Event) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(2**16):
            passable.wait()
            sink.sendall(data)
    passable.wait()
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
