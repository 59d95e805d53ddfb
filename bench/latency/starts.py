"""The time from launching a JVM until its actor system is up, with the agent and without."""

import time
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from . import processes
from .processes import AGENT_JAR, Jvm
from .results import AGENT, CONTROL, PLAIN

FLAGS = ["-Xmx1g", "-XX:+UseG1GC", "-Dslf4j.internal.verbosity=ERROR"]
# The agent's process outlives its application for a moment.
REST_SECONDS = 0.3


def seconds_to_start(cores: list[int], flags: list[str]) -> float:
    launched = time.monotonic()
    jvm = Jvm(cores, flags, "Started")
    jvm.answer()
    seconds = time.monotonic() - launched
    jvm.ask_to_end()
    jvm.await_end()
    time.sleep(REST_SECONDS)
    return seconds


def measure(cores: list[int], spare: list[int], port: int, runs: int) -> list[str]:
    """The arms take turns. The first turn warms the stand-in for the monitors, and is left out."""
    with TemporaryDirectory(prefix="mirror-") as name:
        folder = Path(name)
        processes.make_credentials(folder)
        sinks = Jvm(spare, [], "Sinks", folder / "monitor", port)
        agent = f"-javaagent:{AGENT_JAR}=monitors=127.0.0.1:{port},credentials={folder}/agent"
        arms = {PLAIN: FLAGS, CONTROL: FLAGS, AGENT: [*FLAGS, agent]}
        try:
            sinks.answer()
            turns = [
                {arm: seconds_to_start(cores, flags) for arm, flags in arms.items()}
                for _ in range(runs + 1)
            ][1:]
        finally:
            sinks.ask_to_end()
            sinks.await_end()
    lines = [f"{PLAIN}: {median(turn[PLAIN] for turn in turns):.2f} s on {len(cores)} cores"]
    for arm in CONTROL, AGENT:
        added = [turn[arm] - turn[PLAIN] for turn in turns]
        lines.append(f"{arm}: {median(added):+.2f} s ({min(added):+.2f} to {max(added):+.2f})")
    return lines
