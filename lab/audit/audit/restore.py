"""A restore from a backup, under load."""

import json
import shutil
from pathlib import Path

from .abuse import REFERENCE_RULES
from .application import start_bystander
from .cluster import wait_until
from .history import unix
from .timing import PROMISED_SECONDS
from .trial import NODES, Trial, live_nodes
from .upkeep import LIGHT

LOST_RULE = "\nrule lost { never any sends NoSuchMessage }\n"


def restored(trial: Trial) -> None:
    """Rules, nodes and members change after a backup. Then every voter's disk is lost."""
    cluster = trial.cluster
    voters = list(cluster.members)
    # What was read before the restore is rightly lost, so the record begins after it.
    trial.load(130, *LIGHT, recorded=False)
    trial.at(9)
    (watched,) = Path(trial.truth).glob("seen-*.jsonl")
    kept = sightings(watched)
    trial.at(10)
    cluster.kill(4)
    backup = shutil.copytree(cluster.data(4) / "ledger", cluster.folder / "backup")
    cluster.start(4, 5)
    cluster.run("monitors", "add", cluster.addresses[5])
    cluster.members.append(5)
    cluster.await_members()
    rules = cluster.folder / "lost.rules"
    rules.write_text(REFERENCE_RULES.read_text() + LOST_RULE)
    cluster.run("rules", "apply", str(rules))
    newcomer = start_bystander(trial)
    trial.at(45)
    cluster.kill(*voters)
    cluster.wipe(*voters)
    shutil.copytree(backup, cluster.data(4) / "ledger")
    cluster.members.remove(5)
    cluster.start(*voters)
    wait_until(lambda: all(cluster.client(i).call("status")[0] == 200 for i in voters), "5 are up")
    lost = sightings(watched)
    cluster.run("monitors", "recover")
    wait_until(lambda: bool(cluster.status()), "the cluster serves")
    # All since the backup is lost, so it can only be told again now.
    trial.outages.append((trial.began + 10, trial.recorder.now()))
    trial.recorder.start()
    wait_until(lambda: live_nodes(cluster) == NODES + 1, "every JVM has joined anew")
    cluster.run("nodes", "all-back")
    trial.fault(0, trial.recorder.now() - trial.began)
    cluster.run("monitors", "add", cluster.addresses[5])
    cluster.members.append(5)
    cluster.await_members()
    trial.await_simulator()
    newcomer.terminate()
    newcomer.wait()
    # The simulator's watcher, too, has seen the reports that were lost.
    lines = watched.read_text().splitlines(keepends=True)
    watched.write_text("".join(lines[:kept] + lines[lost:]))
    trial.judge()
    late = late_reports(lines[0], lines[kept:lost])
    trial.expect("lost-reports-were-prompt", not late, f"{len(late)} came late: {late[:3]}")
    installed = cluster.client(0).call("rules")[1]["text"]
    trial.expect("rules-are-restored", LOST_RULE not in installed, "the lost rule is installed")
    told = any(gap.get("cause") == "recovery" for gap in trial.history.last_gaps())
    trial.expect("lost-time-is-told", told, "no gap names the recovery")


def late_reports(clocks: str, lines: list[str]) -> list[str]:
    """`verify` judges only what is stored, so these are timed by their own `settledAt`."""
    ahead = json.loads(clocks)["clusterAhead"]
    first = {
        seen["report"]["id"]: seen for seen in map(json.loads, lines[::-1]) if "report" in seen
    }
    if not first:
        raise AssertionError("no report was lost")
    return [
        report_id
        for report_id, seen in first.items()
        if (seen["at"] + ahead) / 1e6 - unix(seen["report"]["settledAt"]) > PROMISED_SECONDS
    ]


def sightings(log: Path) -> int:
    return log.read_bytes().count(b"\n")
