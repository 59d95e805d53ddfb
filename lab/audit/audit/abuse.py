"""Too much load, too little room, and clients that misbehave."""

import math
import random
import resource
import socket
from contextlib import ExitStack, suppress
from pathlib import Path

from .client import tls_context
from .cluster import Cluster
from .timing import CLOSE_CALL
from .trial import Trial

REFERENCE_RULES = (
    Path(__file__).parents[2] / "workload/src/main/resources/io/causeline/workload/reference.rules"
)
FLOOD_RULE = """
rule flood {
  when any receives Book(shipment: s)
  must be preceded by any sends Delivered(shipment: s) within 1s
}
"""


def flood(trial: Trial) -> None:
    """Beside the reference rules, one that every shipment breaks: about 4,000 times a second."""
    rules = trial.cluster.folder / "flood.rules"
    rules.write_text(REFERENCE_RULES.read_text() + FLOOD_RULE)
    trial.watcher_counts = True
    trial.load(40, "--rules", str(rules))
    trial.fault(-math.inf, math.inf)
    trial.judge()
    gaps = trial.history.last_gaps()
    others = {gap["cause"] for gap in gaps if gap["rules"] != ["flood"]} - {CLOSE_CALL}
    trial.outcome.breaches["other-rules-are-checked"] = sorted(others)


def full_disk(trial: Trial) -> None:
    """For 25 s, the leader and another monitor can make no file longer than 4 KiB."""
    cluster = trial.cluster
    trial.load(80)
    trial.at(20)
    victims = [cluster.monitors[i].pid for i in cluster.by_rank()[:2]]
    for pid in victims:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
    trial.at(45)
    for pid in victims:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    cluster.await_members()
    trial.judge()


def slow_readers(trial: Trial) -> None:
    """On each monitor, 50 clients ask for the stream and never read it."""
    trial.load(60)
    with ExitStack() as readers:
        for address in trial.cluster.addresses[:5] * 50:
            reader = readers.enter_context(connect(trial.cluster, address, 3, "reader"))
            reader.sendall(b"GET /api/v1/stream?after=0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
        trial.judge()
    trial.expect_no_gap()


def garbage(trial: Trial) -> None:
    """Random bytes on every port of every monitor, outside TLS and inside it."""
    trial.load(60)
    draw = random.Random(1)
    for second in range(10, 50, 4):
        trial.at(second)
        for address in trial.cluster.addresses[:5]:
            for offset, role in enumerate(("agent", "monitor", "monitor", "reader")):
                for credential in (None, role):
                    with suppress(OSError), connect(
                        trial.cluster, address, offset, credential
                    ) as to:
                        to.sendall(draw.randbytes(draw.choice((3, 100, 100_000))))
    trial.judge()
    trial.expect_no_gap()


def connect(cluster: Cluster, address: str, offset: int, role: str | None) -> socket.socket:
    host, port = address.split(":")
    plain = socket.create_connection((host, int(port) + offset), timeout=5)
    if role is None:
        return plain
    return tls_context(cluster.admin.with_name(role)).wrap_socket(plain, server_hostname=host)
