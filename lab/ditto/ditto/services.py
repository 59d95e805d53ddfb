"""Ditto's services, and their load."""

import concurrent.futures
import http.client
import itertools
import json
import os
import threading
import time
from collections.abc import Iterator

from .basics import CannotRun, HERE, HOST, SERVICES, wait_for
from .monitor import Monitor
from .processes import Processes

PORTS = 20
CLIENTS = 8
PROBES = 5

# A status or the name of a failure, and the seconds that it took.
Answer = tuple[int | str, float]
# The quick compiler alone settles within the warm-up, so compiling does not blur the CPU figures.
DITTO_OPTS = "-Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"
# The rules are keyed by a method that is no plain getter, so the agent must be allowed to call it.
METHODS = "methods=org.eclipse.ditto.*.getCorrelationId"


class Ports:
    """Four for the monitor, four for each service, one for MongoDB, and one that nothing serves."""

    def __init__(self, first: int) -> None:
        self.monitor = first
        self.of = {name: first + 4 + 4 * place for place, name in enumerate(SERVICES)}
        self.gateway = self.of["gateway"] + 1
        self.mongo = first + 16
        self.unused = first + 17


def start_ditto(
    processes: Processes, ports: Ports, java: str, paths: dict[str, str], monitor: Monitor | None
) -> None:
    for name in SERVICES:
        # Ditto reads PORT, HOSTNAME and many other variables, so it inherits next to none.
        env = {
            "PATH": os.environ["PATH"],
            "HOSTING_ENVIRONMENT": "filebased",
            "HOSTING_ENVIRONMENT_FILE_LOCATION": HERE / "ditto.conf",
            "MONGO_DB_URI": f"mongodb://{HOST}:{ports.mongo}/{name}",
            "RUN_SEED_PORT": ports.of["policies"],
            "RUN_REMOTE_PORT": ports.of[name],
            "RUN_HTTP_PORT": ports.of[name] + 1,
            "RUN_METRICS_PORT": ports.of[name] + 2,
            "RUN_MANAGEMENT_PORT": ports.of[name] + 3,
            "RUN_UNUSED_PORT": ports.unused,
        }
        options = os.environ.get("DITTO_OPTS", DITTO_OPTS).split()
        more = [METHODS, *os.environ.get("AGENT_OPTIONS", "").split()]
        agent = (
            [",".join([monitor.command("agent-flag", "--name", name).strip(), *more])]
            if monitor
            else []
        )
        main = f"org.eclipse.ditto.{name}.service.starter.{name.capitalize()}Service"
        processes.start(
            name,
            [java, *options, *agent, "-cp", paths[name], main],
            {key: str(value) for key, value in env.items()},
        )


class Client:
    def __init__(self, port: int, name: str) -> None:
        self.connection = http.client.HTTPConnection(HOST, port, timeout=30)
        self.ids = (f"{name}-{number}" for number in itertools.count())

    def call(self, method: str, path: str, body: object = None) -> int | str:
        """Returns the status, or the name of the failure."""
        headers = {
            "x-ditto-pre-authenticated": "pre:load",
            "content-type": "application/json",
            "correlation-id": next(self.ids),
        }
        try:
            self.connection.request(
                method, "/api/2" + path, None if body is None else json.dumps(body), headers
            )
            response = self.connection.getresponse()
            response.read()
            return response.status
        except (OSError, http.client.HTTPException) as failure:
            self.connection.close()
            return type(failure).__name__


def requests(prefix: str) -> Iterator[tuple[str, str, object]]:
    """Creates a thing, changes it three times, reads it, and deletes every other one."""
    for number in itertools.count():
        thing = f"/things/{prefix}-{number}"
        yield "PUT", thing, {"attributes": {"dock": 0}}
        for dock in (1, 2, 3):
            yield "PUT", thing + "/attributes/dock", dock
        yield "GET", thing, None
        if number % 2:
            yield "DELETE", thing, None


def drive(port: int, name: str, rate: int, seconds: int) -> list[Answer]:
    """Sends evenly spaced requests from several clients. Returns each one's status and seconds."""
    start = time.monotonic()
    ended = threading.Event()

    def one_client(place: int) -> list[Answer]:
        client = Client(port, f"{name}{place}")
        results = []
        for turn, request in zip(
            range(place, rate * seconds, CLIENTS), requests(f"load:{name}{place}")
        ):
            late = time.monotonic() > start + seconds + 10
            if late or ended.wait(start + turn / rate - time.monotonic()):
                break
            sent = time.monotonic()
            results.append((client.call(*request), time.monotonic() - sent))
        client.connection.close()
        return results

    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
        try:
            return [result for part in pool.map(one_client, range(CLIENTS)) for result in part]
        finally:
            ended.set()


def wait_for_ditto(processes: Processes, port: int) -> None:
    client = Client(port, "ready")

    def answers() -> bool:
        processes.require_alive()
        # Reads change nothing, so one that times out breaks no rule.
        return all(
            client.call("GET", f"/{kind}/load:absent?timeout=3s") == 404
            for kind in ("policies", "things")
        )

    wait_for("Ditto to answer", answers, 240)
    client.connection.close()


def probe(port: int) -> None:
    """Breaks each of the broken rules once for each thing."""
    client = Client(port, "probe")
    for number in range(PROBES):
        thing = f"/things/probe:p{number}"
        statuses = (
            client.call("PUT", thing, {"attributes": {"dock": 0}}),
            client.call("PUT", thing + "/attributes/dock", 1),
        )
        if statuses != (201, 204):
            raise CannotRun(f"a probe was answered with {statuses}")
    client.connection.close()
