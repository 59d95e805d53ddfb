"""What a round measures, and the one line in which it is printed."""

import json
from typing import NamedTuple

PLAIN, CONTROL, LATE, AGENT = "plain", "control", "late", "agent"
USUAL = "usual"
WITHOUT_AGENT = (PLAIN, CONTROL, LATE)


class Sample(NamedTuple):
    """One copy of the application in one phase. Times are microseconds."""

    arm: str
    p50: float
    p99: float
    p99_of_median_second: float
    delay: float  # The injected delay, which only the late arm has.
    busy: float  # The percentage of its cores that it used, with the agent's process.
    compiler: float  # The percentage of one core, for each node, that its JVM's compilers used.
    shipper: float  # The same for the agent's process and threads.
    records: float  # The records that arrived, for each message.
    bytes: float  # The bytes that arrived, for each message.
    losses: int


Round = dict[str, list[Sample]]
"""The samples of each case, such as "sharded 3 cores steady:50-80"."""


def to_line(measured: Round) -> str:
    return json.dumps(measured, separators=(",", ":"))


def from_line(line: str) -> Round:
    return {case: [Sample(*row) for row in rows] for case, rows in json.loads(line).items()}
