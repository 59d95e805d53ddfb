"""The one monitor, and what it has stored."""

import contextlib
import http.client
import itertools
import json
import struct
import time
from collections.abc import Iterator
from pathlib import Path

from .basics import CannotRun, HERE, HOST, Json, micros, output_of, wait_for

# A rule's counts are up to 5 s old, and no rule looks further ahead than 10 s.
SETTLING = 11


class Monitor:
    def __init__(self, folder: Path, port: int) -> None:
        self.folder = folder
        self.port = port

    def command(self, *words: object) -> str:
        return output_of("./causeline", *words, "--dir", self.folder)

    def start(self) -> None:
        self.command(
            "up",
            "--monitors",
            1,
            "--port",
            self.port,
            "--memory",
            "1g",
            "--rules",
            HERE / "ditto.rules",
        )

    def stop(self) -> None:
        if self.folder.exists():
            self.command("down")

    def status(self) -> Json:
        with contextlib.closing(http.client.HTTPConnection(HOST, self.port + 3, timeout=30)) as api:
            api.request("GET", "/api/v1/status")
            return json.load(api.getresponse())

    def settled_status(self) -> Json:
        """The status once all that has happened is checked and counted."""
        now = micros(self.status()["now"])
        time.sleep(SETTLING)
        wait_for(
            "checking to catch up",
            lambda: micros(self.status()["checkedThrough"]) > now + SETTLING * 1e6,
            90,
        )
        return self.status()

    def items(self, *words: str) -> list[Json]:
        return [json.loads(line) for line in self.command(*words, "--json").splitlines()]

    def batches(self, since: int, until: int) -> tuple[int, int]:
        """The records and bytes of the stored batches that begin between two times.

        No figure counts records, so this reads the formats of `Segments` and `BatchHeader`.
        """
        records = size = 0
        for file in self.folder.rglob("*.batches"):
            data, at = file.read_bytes(), 12
            if data and data[:4] != b"CLB\x02":
                raise CannotRun("the format of the monitor's log has changed")
            while at + 8 < len(data) and (length := struct.unpack_from(">i", data, at)[0]) > 0:
                batch = data[at + 8 : at + 8 + length]
                at += 8 + length
                if len(batch) < length:
                    break
                if batch[0] not in (5, 6):
                    raise CannotRun("the format of batches has changed")
                begins, _node, _number, _first, count = itertools.islice(varints(batch[2:52]), 5)
                if since <= begins < until:
                    records += count
                    size += length
        return records, size


def varints(data: bytes) -> Iterator[int]:
    value = shift = 0
    for byte in data:
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            yield value
            value = shift = 0
