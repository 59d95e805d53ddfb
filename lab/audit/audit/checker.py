"""Runs every check on a record. The names are those in promises.md."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from . import safety
from .client import Json
from .history import History, unix
from .timing import CLOSE_CALL, Timing

SHOWN = 5
WRONG = ("missed", "false", "falseLinks", "shortChains", "changed")
FIGURES = (
    "messages",
    "violations",
    "reported",
    "reportedInTimeShare",
    "underGap",
    "uncheckedShare",
    "late",
    "delayMaxMs",
)
CLOSE_CALL_SHARE = 1e-5
REPORTED_SHARE = 0.99


@dataclass
class Outcome:
    breaches: dict[str, list[str]]
    figures: Json

    def kept(self) -> bool:
        return not any(self.breaches.values())

    def text(self, broken_only: bool = False) -> str:
        lines = []
        for name, breaches in self.breaches.items():
            if broken_only and not breaches:
                continue
            lines.append(f"{name}: " + (f"BROKEN {len(breaches)} times" if breaches else "kept"))
            lines += [f"    {breach}" for breach in breaches[:SHOWN]]
        return "\n".join([*lines, ", ".join(f"{k} {v}" for k, v in self.figures.items())])


def check(timing: Timing, verdict: Json) -> Outcome:
    """Judges a record together with what `causeline verify --json` said of the same run."""
    history = timing.history
    checks: dict[str, Iterable[str]] = {
        "record-is-whole": safety.record_is_whole(history),
        "ground-truth": ground_truth(timing, verdict),
        "reports-stay": safety.reports_stay(history),
        "gaps-stay": safety.gaps_stay(history),
        "reports-only-grow": safety.reports_only_grow(history),
        "one-id": safety.one_id(history),
        "chains-are-graphs": safety.chains_are_graphs(history),
        "reports-keep-their-rule": safety.reports_keep_their_rule(history),
        "one-feed": safety.one_feed(history),
        "feed-is-current": safety.feed_is_current(history),
        "rules-are-current": safety.rules_are_current(history),
        "checked-through-rises": safety.checked_through_rises(history),
        "checked-through-is-true": safety.checked_through_is_true(history),
        "errors-are-documented": safety.errors_are_documented(history),
        "reports-are-prompt": timing.reports_are_prompt(),
        "checking-keeps-up": timing.checking_keeps_up(),
        "gaps-are-prompt": timing.gaps_are_prompt(),
        "new-keys-are-checked": timing.new_keys_are_checked(),
        "gaps-close": timing.gaps_close(),
        "minority-is-silent": timing.minority_is_silent(),
        "cluster-time-is-steady": timing.cluster_time_is_steady(),
    }
    figures = {name: verdict[name] for name in FIGURES} | {
        "unreported": {
            rule["name"]: rule["violations"] - rule["reported"]
            for rule in verdict.get("rules", [])
            if rule["violations"] > rule["reported"]
        },
        "gaps": len(history.gaps),
        "calls": sum("code" in call for calls in history.calls.values() for call in calls),
    }
    return Outcome({name: list(breaches) for name, breaches in checks.items()}, figures)


def check_no_gap(history: History, verdict: Json) -> dict[str, list[str]]:
    """Even a faultless run may leave a trigger unchecked that is too close to call."""
    gaps = [sightings[0].item for sightings in history.gaps.values()]
    share = verdict["uncheckedShare"]
    return {
        "no-gap": sorted({gap["reason"] for gap in gaps if gap.get("cause") != CLOSE_CALL}),
        "close-calls-are-rare": [] if share < CLOSE_CALL_SHARE else [f"{share:.4%} are unchecked"],
    }


def check_share_reported(verdict: Json) -> dict[str, list[str]]:
    """Records that are only old or late must give their reports in the end."""
    reported, violations = verdict["reported"], verdict["violations"]
    enough = reported >= REPORTED_SHARE * violations
    return {
        "violations-are-reported": [] if enough else [f"{reported} of {violations} are reports"]
    }


def ground_truth(timing: Timing, verdict: Json) -> Iterator[str]:
    """`verify` does not know of outages, so what it finds late within one is taken off its count."""
    wall = timing.history.wall
    excused = sum(
        timing.excused(unix(span["settledAt"]) - wall, unix(span["seenAt"]) - wall)
        for span in verdict["lateSpans"]
    )
    counts = {name: verdict[name] for name in WRONG} | {"late": verdict["late"] - excused}
    if any(counts.values()):
        yield ", ".join(f"{name} {count}" for name, count in counts.items() if count)
        yield from map(str, verdict["details"])
    if verdict["violations"] < 100:
        yield f"the run had only {verdict['violations']} violations"
    elif not verdict["reported"]:
        yield "no violation was reported"
