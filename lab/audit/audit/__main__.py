"""The command line. Exit codes: 0 all promises kept, 1 one was broken, 2 bad input."""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path

from . import abuse, application, bad_days, capacity, loads, machines, restore, scenarios
from . import schedule, timeline, upkeep
from .checker import check
from .cluster import HOST, Cluster
from .history import History
from .one_machine import take_schedule
from .recorder import Recorder
from .timing import RECOVERY_SECONDS, WINDOW_SECONDS, Timing
from .trial import Trial

SCENARIOS = {
    scenario.__name__.replace("_", "-"): scenario
    for scenario in (
        bad_days.monitors_day,
        bad_days.nodes_day,
        scenarios.healthy,
        scenarios.two_killed,
        scenarios.bad_disks,
        scenarios.all_killed,
        scenarios.no_majority,
        scenarios.membership,
        scenarios.more_monitors,
        application.node_killed,
        application.container_killed,
        application.unrelated_killed,
        application.node_paused,
        application.long_pause,
        application.partitioned,
        loads.awkward,
        loads.old_acks,
        loads.archived_acks,
        loads.edited,
        loads.hashed,
        loads.odd_values,
        capacity.burst,
        capacity.triple_burst,
        capacity.tenfold_burst,
        abuse.flood,
        abuse.full_disk,
        abuse.slow_readers,
        abuse.garbage,
        upkeep.rolling_restart,
        upkeep.recovered,
        upkeep.joins_after_recovery,
        restore.restored,
        upkeep.subscribers,
        upkeep.bad_requests,
    )
}


def record(options: argparse.Namespace) -> bool:
    stop = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: stop.set())
    recorder = Recorder(
        options.record,
        options.cluster.split(","),
        options.credentials,
        options.timeout,
        options.apply_every,
    )
    recorder.start()
    stop.wait(options.seconds)
    recorder.finish()
    return True


def judge(options: argparse.Namespace) -> bool:
    history = History.read(options.record)
    notes = options.notes.read_text() if options.notes else ""
    outages, faults = (
        [(start - history.wall, end - history.wall) for start, end in spans]
        for spans in (
            options.outage + schedule.noted_spans(notes, "outage"),
            options.fault + schedule.noted_spans(notes, "fault"),
        )
    )
    timing = Timing(history, outages, faults, options.recovery, options.window)
    outcome = check(timing, json.loads(options.verdict.read_text()))
    print(f"Times are seconds after Unix time {history.wall:.1f}.\n{outcome.text()}")
    return outcome.kept()


def show(options: argparse.Namespace) -> bool:
    print(timeline.text(History.read(options.record)))
    return True


def print_schedule(options: argparse.Namespace) -> bool:
    for second, step in schedule.draw(options.seed, options.seconds):
        print(second, step)
    return True


def suite(options: argparse.Namespace) -> bool:
    if unknown := set(options.names) - set(SCENARIOS):
        raise ValueError(f"no scenario {', '.join(unknown)}; there are {', '.join(SCENARIOS)}")
    return all(
        [try_scenario(name, SCENARIOS[name], options) for name in options.names or SCENARIOS]
    )


def take(options: argparse.Namespace) -> bool:
    machines.leave_the_network()
    lines = (line.split(maxsplit=1) for line in options.steps.read_text().splitlines())
    steps = [(int(second), step) for second, step in lines]
    if not steps:
        raise ValueError(f"{options.steps} has no step")
    return try_scenario(
        "schedule", lambda trial: take_schedule(trial, steps, options.rate), options, machines.host
    )


def try_scenario(
    name: str,
    scenario: Callable[[Trial], None],
    options: argparse.Namespace,
    host: Callable[[int], str] = lambda _: HOST,
) -> bool:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the monitors are stopped.
    folder = Path(tempfile.mkdtemp(prefix=f"causeline-{name}."))
    cluster = Cluster(options.causeline, folder, options.port, host)
    trial = Trial(cluster, options.seed)
    try:
        scenario(trial)
        passed, text = trial.outcome.kept(), trial.outcome.text(broken_only=True)
    except (AssertionError, subprocess.TimeoutExpired) as failure:
        passed, text = False, str(failure)
    finally:
        trial.recorder.stopping.set()
        cluster.close()
    if passed and not options.keep:
        shutil.rmtree(folder)
    else:
        text += f"\nThe load began at {trial.began:.1f}. The logs and the record are in {folder}"
    print(f"{'PASSED' if passed else 'FAILED'}: {name}\n{text}\n", flush=True)
    return passed


def parser() -> argparse.ArgumentParser:
    root = argparse.ArgumentParser(prog="lab/audit/run")
    commands = root.add_subparsers(required=True, metavar="COMMAND")

    command = commands.add_parser("record", help="poll every monitor, until SIGTERM")
    command.set_defaults(action=record)
    command.add_argument("record", type=Path, help="a new file")
    command.add_argument("--cluster", required=True, metavar="HOST:PORT,...")
    command.add_argument("--credentials", type=Path, metavar="FOLDER")
    command.add_argument("--seconds", type=float, help="stop after this long")
    command.add_argument("--timeout", type=float, default=10, help="seconds for a call (10)")
    command.add_argument(
        "--apply-every",
        type=float,
        default=0,
        metavar="SECONDS",
        help="install the rules again with a new comment; needs an admin's credentials",
    )

    command = commands.add_parser("check", help="hold a record to the promises")
    command.set_defaults(action=judge)
    command.add_argument("record", type=Path)
    command.add_argument("verdict", type=Path, help="the output of causeline verify --json")
    for option, what in (
        ("--outage", "you took the majority away"),
        ("--fault", "another fault may cost a gap; one of one or two monitors may not"),
    ):
        command.add_argument(
            option,
            nargs=2,
            type=float,
            action="append",
            default=[],
            metavar=("FROM", "TO"),
            help=f"Unix times between which {what}",
        )
    command.add_argument(
        "--notes", type=Path, help="the same as lines, such as '1799113733 outage-begins'"
    )
    command.add_argument(
        "--recovery",
        type=float,
        default=RECOVERY_SECONDS,
        help="seconds allowed after an outage (%(default)s)",
    )
    command.add_argument(
        "--window",
        type=float,
        default=WINDOW_SECONDS,
        help="the longest time window of your own rules, in seconds (%(default)s)",
    )

    command = commands.add_parser("show", help="print a record's course and its gaps")
    command.set_defaults(action=show)
    command.add_argument("record", type=Path)

    command = commands.add_parser("schedule", help="print random faults for separate machines")
    command.set_defaults(action=print_schedule)
    command.add_argument("seed", type=int)
    command.add_argument("--seconds", type=int, default=1800, help="at least (%(default)s)")

    command = commands.add_parser("suite", help="run fault scenarios on this machine")
    command.set_defaults(action=suite)
    command.add_argument("names", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    add_cluster_options(command)

    command = commands.add_parser("take", help="take a schedule's steps on this machine")
    command.set_defaults(action=take)
    command.add_argument("steps", type=Path, help="what the command schedule printed")
    command.add_argument("--rate", type=int, default=50_000, help="messages a second (%(default)s)")
    add_cluster_options(command)
    return root


def add_cluster_options(command: argparse.ArgumentParser) -> None:
    command.add_argument("--causeline", type=Path, default=Path(__file__).parents[3] / "causeline")
    command.add_argument("--keep", action="store_true", help="keep a passed scenario's folder too")
    command.add_argument("--seed", type=int, help="the simulator's, except in the bursts")
    command.add_argument("--port", type=int, default=7400, help="the first of 28 (%(default)s)")


def main() -> int:
    options = parser().parse_args()
    try:
        return 0 if options.action(options) else 1
    except (OSError, ValueError) as failure:
        print(f"audit: {failure}", file=sys.stderr)
        return 2


sys.exit(main())
