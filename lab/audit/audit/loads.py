"""Loads and rules that are harder than the reference's."""

import math

from . import bystander
from .abuse import REFERENCE_RULES
from .cluster import wait_until
from .odd_values import RULE, VALUES, wrong_values
from .trial import Trial
from .upkeep import LIGHT

HASHING = "hash field truck\nhash actor Truck\n"


def awkward(trial: Trial) -> None:
    """Slow hops, long chains and one very busy node. Halfway, two monitors die."""
    trial.load(60, "--awkward")
    trial.at(30)
    trial.cluster.kill(*trial.cluster.by_rank()[:2])
    trial.judge()
    trial.expect_no_gap()


def old_acks(trial: Trial) -> None:
    """A third of the releases come at least 100 s after their ack."""
    trial.load(150, "--old-acks", "100", *LIGHT)
    trial.judge()
    trial.expect_share_reported()
    share = trial.outcome.figures["uncheckedShare"]
    trial.expect("age-is-no-loss", share <= 0.001, f"{share:.2%} are unchecked")


def hashed(trial: Trial) -> None:
    """Trucks are known only by a hash. Halfway, two monitors die."""
    cluster = trial.cluster
    rules = cluster.folder / "hashed.rules"
    rules.write_text(HASHING + REFERENCE_RULES.read_text())
    trial.load(60, "--rules", str(rules), *LIGHT)
    trial.at(30)
    cluster.kill(*cluster.by_rank()[:2])
    trial.judge("--hash-key", str(cluster.admin.with_name("agent") / "hash.key"))
    trial.expect_no_gap()
    bindings = [sightings[0].item["bindings"] for sightings in trial.history.reports.values()]
    trucks = [str(each["t"]) for each in bindings if "t" in each]
    hidden = bool(trucks) and all(truck.startswith("#") for truck in trucks)
    trial.expect("only-hashes-leave", hidden, f"the trucks are {trucks[:5]}")


def odd_values(trial: Trial) -> None:
    """Reports with odd values are stored. Later all five monitors die, and two lose their disks."""
    cluster = trial.cluster
    cluster.start(*cluster.members)
    cluster.await_members()
    trial.recorder.start()
    rules = cluster.folder / "odd.rules"
    rules.write_text(RULE)
    cluster.run("rules", "apply", str(rules))
    flag = cluster.run("agent-flag", "--name", bystander.NAME)
    cluster.spawn("bystander.log", bystander.command(flag, "odd")).wait(timeout=60)
    wait_until(lambda: cluster.status().get("reports") == len(VALUES), "each value has a report")
    cluster.run("rules", "apply", str(REFERENCE_RULES))
    cluster.kill(*cluster.members)
    with trial.outage():
        cluster.wipe(0, 1)
    trial.load(60, *LIGHT)
    trial.fault(-math.inf, 0)
    trial.judge()
    trial.outcome.breaches["odd-values-stay"] = list(wrong_values(trial.history))
