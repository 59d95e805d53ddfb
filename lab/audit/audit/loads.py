"""Loads and rules that are harder than the reference's."""

import math

from . import bystander
from .abuse import REFERENCE_RULES
from .cluster import wait_until
from .odd_values import RULE, VALUES, wrong_values
from .timing import CLOSE_CALL
from .trial import Trial
from .upkeep import LIGHT

HASHING = "hash field truck\nhash actor Truck\n"
LAST_CLAUSE = "Shipment(s) receives Confirm(shipment: s) or Shipment(s) sends Cancel(shipment: s)"
NEW_CLAUSE = "\n  must not cause Shipment(s) sends Payout(shipment: s) within 1s"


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


def archived_acks(trial: Trial) -> None:
    """The same with acks 150 s old, which are on disk only. Two monitors lose their disks first."""
    trial.load(220, "--old-acks", "150", *LIGHT)
    trial.at(140)
    victims = trial.cluster.by_rank()[:2]
    trial.cluster.kill(*victims)
    trial.cluster.wipe(*victims)
    trial.judge()
    trial.expect_no_gap()


def edited(trial: Trial) -> None:
    """A rule with many open matches gains a clause. Only that clause's first moments are a gap."""
    cluster = trial.cluster
    trial.load(70, *LIGHT)
    trial.at(30)
    rules = cluster.folder / "edited.rules"
    rules.write_text(REFERENCE_RULES.read_text().replace(LAST_CLAUSE, LAST_CLAUSE + NEW_CLAUSE))
    cluster.run("rules", "apply", str(rules))
    edited_at = trial.recorder.now()
    trial.fault(30, edited_at - trial.began)
    trial.judge()
    trial.expect_share_reported()
    trial.outcome.breaches["edits-keep-state"] = [
        f"gap {gap['id']} of {', '.join(gap['rules'])}: {gap['reason']}"
        for gap in trial.history.last_gaps()
        if gap.get("cause") != CLOSE_CALL
        and (gap["rules"] != ["picked-up"] or trial.history.time(gap["from"]) < trial.began + 29)
    ]
    installed = cluster.client(0).call("rules")[1]["text"]
    trial.expect("was-edited", NEW_CLAUSE in installed, "the rules lack the new clause")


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
    flag = cluster.agent_flag(bystander.NAME)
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
