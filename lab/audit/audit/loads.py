"""Loads and rules that are harder than the reference's."""

from .abuse import REFERENCE_RULES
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
