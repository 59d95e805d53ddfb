"""Too much load, too little room, and clients that misbehave."""

import math
import os
import random
import resource
import socket
from contextlib import ExitStack, suppress
from pathlib import Path

from .client import tls_context
from .cluster import Cluster
from .new_keys import gaps_of_new_keys
from .overload import messages_a_second, triggers_a_second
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


def burst(trial: Trial) -> None:
    """Ten times the load for 30 s, on five monitors that share four cores."""
    cores = sorted(os.sched_getaffinity(0))[:4]
    trial.cluster.launcher = ["taskset", "-c", ",".join(map(str, cores))]
    shape = ["--burst", "10", "--burst-start", "40", "--burst-seconds", "30"]
    trial.load(100, *shape, "--threads", "4")
    trial.fault(40, 70)
    trial.judge_after_late_checking()
    trial.expect("overloaded", bool(trial.history.gaps), "the monitors were not too small")
    late = {gap["reason"] for gap in gaps_of_new_keys(trial.history, trial.began + 80, math.inf)}
    trial.expect("no-close-call-after", CLOSE_CALL not in late, CLOSE_CALL)
    opened = [sightings[0].got - trial.began for sightings in trial.history.gaps.values()]
    trial.outcome.figures |= {
        "gapsAfterSecond80": sum(second > 80 for second in opened),
        "lastGapAtSecond": round(max(opened, default=0)),
    }
    rate = trial.last_line("sim.log")["messagesPerSecond"]
    planned = 150_000 * (70 + 10 * 30) / 100
    trial.expect("traffic-unaffected", rate >= 0.95 * planned, f"{rate} of {planned} a second")

    for unit, measure in (("messages", messages_a_second), ("triggers", triggers_a_second)):
        history, began = trial.history, trial.began
        during = measure(history, began + 40, began + 70)
        best = max(measure(history, began + at, began + at + 10) for at in range(0, 90, 2))
        trial.outcome.figures |= {f"{unit}InBurst": during, f"{unit}AtBest": best}
        trial.expect(f"{unit}-go-on", during >= 0.8 * best, f"{during} a second against {best}")


def flood(trial: Trial) -> None:
    """Beside the reference rules, one that every shipment breaks: about 4,000 times a second."""
    rules = trial.cluster.folder / "flood.rules"
    rules.write_text(REFERENCE_RULES.read_text() + FLOOD_RULE)
    trial.watcher_counts = True
    trial.load(40, "--rules", str(rules))
    trial.fault(-math.inf, math.inf)
    trial.judge()
    gaps = trial.history.last_gaps()
    others = {gap["reason"] for gap in gaps if gap["rules"] != ["flood"]} - {CLOSE_CALL}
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
