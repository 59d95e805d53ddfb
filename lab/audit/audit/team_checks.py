"""Promises to a team, checked on what team.py has recorded. Each yields a sentence for each breach."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from .client import NO_ANSWER, Json
from .history import Coverage, HighWater, History, Sighting, unix
from .safety import where
from .team import NEVER_INSTALLED, OWNER
from .timing import IN_FLIGHT_SECONDS, PROMISED_SECONDS, Timing

ANSWERED_OPS = ("edit", "audit", "versions", "coverage", "metrics", "leaver", "revoke")
COMMANDS = ("try", "map", "suggest", "gaps-command")
EDGE_SECONDS = 0.2
"""A study's time is rounded to slices."""
SIZE_TOLERANCE = 0.1


def check_team(timing: Timing, verdict: Json, rate: int) -> dict[str, list[str]]:
    history = timing.history
    checks = {
        "team-was-served": team_was_served(history),
        "changes-are-recorded": changes_are_recorded(history),
        "sets-stay-apart": sets_stay_apart(history),
        "revoked-stays-out": revoked_stays_out(history),
        "subscribers-get-all": subscribers_get_all(history),
        "lateness-shows-everywhere": lateness_shows_everywhere(timing),
        "metrics-count-reports": metrics_count_reports(history),
        "coverage-is-true": coverage_is_true(history, verdict),
        "trials-agree": trials_agree(history, verdict),
        "maps-agree": maps_agree(history),
        "suggestions-hold": suggestions_hold(history),
        "size-is-right": size_is_right(history, rate),
    }
    return {name: list(breaches) for name, breaches in checks.items()}


def team_was_served(history: History) -> Iterator[str]:
    """Clients that only failed would pass everything else."""
    for op in ANSWERED_OPS + COMMANDS:
        if not history.answered(op):
            yield f"no {op} succeeded"
    for op in (*ANSWERED_OPS, *COMMANDS, "size"):
        for call in history.calls[op]:
            if call["code"] not in (NO_ANSWER, 200, 503, {"edit": 409, "leaver": 403}.get(op)):
                yield f"{where(call)} answered {call['code']}: {call['error']}"


def changes_are_recorded(history: History) -> Iterator[str]:
    """`audit` and `rules history` have each acknowledged edit once, by its author, and for good."""
    edits = history.calls["edit"]
    refused = {call["note"] for call in history.calls["trespass"]}
    refused |= {call["note"] for call in edits if call["code"] == 409}
    for op in ("audit", "versions"):
        first_seen: dict[tuple[object, ...], float] = {}
        for call in history.answered(op):
            held = {tuple(entry) for entry in call["entries"]}
            notes = Counter(note for _, by, note in call["entries"] if by == OWNER)
            for edit in history.answered("edit"):
                if edit["got"] < call["sent"] and notes[edit["note"]] != 1:
                    yield f"{where(call)} has {edit['note']} {notes[edit['note']]} times"
            for note in refused & notes.keys():
                yield f"{where(call)} has {note}, which was refused"
            for entry, seen in first_seen.items():
                if seen < call["sent"] and entry not in held:
                    yield f"{where(call)} has lost or changed {entry}"
            first_seen = dict.fromkeys(held, call["got"]) | first_seen


def sets_stay_apart(history: History) -> Iterator[str]:
    for call in history.answered("trespass"):
        yield f"{where(call)} changed another set"


def revoked_stays_out(history: History) -> Iterator[str]:
    for revocation in history.answered("revoke"):
        for call in history.calls["leaver"]:
            if call["code"] == 200 and call["sent"] > revocation["got"]:
                yield f"{where(call)} was answered after the revocation"
            if call["code"] == 403 and call["got"] < revocation["sent"]:
                yield f"{where(call)} was refused before the revocation"


def subscribers_get_all(history: History) -> Iterator[str]:
    """What the feed had 20 s before the end. A webhook holds like gaps back for 15 s."""
    end = history.calls["status"][-1]["got"] - 20
    for way in ("webhook", "stream", "list"):
        told = [call for call in history.calls["told"] if call["way"] == way]
        given = {each for call in told for each in call["reports"]}
        given |= {gap["id"] for call in told for gap in call["gaps"]}
        owed = history.gaps if way == "list" else history.gaps | history.reports
        for each, sightings in owed.items():
            if sightings[0].got < end and each not in given:
                yield f"the {way} never had {each}, seen at {sightings[0].got:.1f}"
    for call in history.answered("gaps-command"):
        for gap_id, sightings in history.gaps.items():
            if sightings[0].got + IN_FLIGHT_SECONDS < call["sent"] and gap_id not in call["ids"]:
                yield f"{where(call)} lacks gap {gap_id}, seen at {sightings[0].got:.1f}"


def lateness_shows_everywhere(timing: Timing) -> Iterator[str]:
    """Where the overdue gap stood in for a late report, each interface showed a gap in time."""
    history = timing.history
    overdue = [gap for gap in history.coverage if gap.gap.get("cause") == "behind"]
    shown = list(gaps_shown(history))
    scrapes = [call["got"] for call in history.answered("metrics") if call["open"]]
    for report_id, (first, *_) in history.reports.items():
        report, settled = first.item, history.time(first.item["settledAt"])
        trigger = unix(report["triggerTime"])
        if first.got - settled <= PROMISED_SECONDS:
            continue
        stood_in = (gap for gap in overdue if gap.seen - settled <= PROMISED_SECONDS)
        if not any(gap.names(report, trigger) for gap in stood_in):
            continue
        times: dict[str, float] = defaultdict(lambda: math.inf)
        times["metrics"] = min((got for got in scrapes if got > settled), default=math.inf)
        for way, gap in shown:
            if gap.seen < times[way] and gap.names(report, trigger):
                times[way] = gap.seen
        for way in ("webhook", "stream", "list", "metrics"):
            told = times[way]
            if told - settled > PROMISED_SECONDS and not timing.excused(settled, told):
                yield f"{report_id} settled at {settled:.1f}; the {way} told at {told:.1f}"


def gaps_shown(history: History) -> Iterator[tuple[str, Coverage]]:
    """By interface. An open gap lasts until the same one shows it closed."""
    closed: dict[tuple[str, str], float] = defaultdict(lambda: math.inf)
    for call in reversed(history.calls["told"]):
        way, got = call["way"], call["got"]
        for gap in call["gaps"]:
            yield way, Coverage(Sighting(way, got, got, "", gap), closed[way, gap["id"]])
            if gap["to"]:
                closed[way, gap["id"]] = got + history.cluster_ahead


def metrics_count_reports(history: History) -> Iterator[str]:
    """No report is quiet here, so the counter lies between those seen before and those in all."""
    firsts = sorted(sightings[0].got for sightings in history.reports.values())
    seen = HighWater((got, number) for number, got in enumerate(firsts, 1))
    highest: dict[str, float] = defaultdict(float)
    for call in history.answered("metrics"):
        if call["ready"]:
            least = max(highest[call["monitor"]], seen.before(call["sent"] - PROMISED_SECONDS))
            if not least <= call["reported"] <= len(firsts):
                yield f"{where(call)} counts {call['reported']}, not {least} to {len(firsts)}"
            highest[call["monitor"]] = call["reported"]


def coverage_is_true(history: History, verdict: Json) -> Iterator[str]:
    """Each report's trigger ran. With no loss, each violation that has no report is `left`."""
    for last in history.answered("coverage")[-1:]:
        spans = [(unix(it["from"]), unix(it.get("to") or "9999-01-01")) for it in last["running"]]
        triggers = [unix(first.item["triggerTime"]) for first, *_ in history.reports.values()]
        if outside := sum(not any(a <= time <= b for a, b in spans) for time in triggers):
            yield f"{outside} reports have a trigger from a time when no node ran"
        lossless = all(gap.get("cause") != "node-silent" for gap in history.last_gaps())
        for rule in verdict["rules"] if lossless else ():
            own = last["left"]["rules"].get(rule["name"])
            if own and unix(own["after"]) < min(triggers):
                left, unreported = sum(own["bySecond"].values()), unreported_of(rule)
                if left < unreported:
                    yield f"{rule['name']} has {left} triggers left, and {unreported} unreported"


def trials_agree(history: History, verdict: Json) -> Iterator[str]:
    """A trial finds what the installed rule did, under the same ids, and stores nothing."""
    reports = {each: sightings[0].item for each, sightings in history.reports.items()}
    for item in (*reports.values(), *history.last_gaps()):
        if NEVER_INSTALLED in item.get("rules", [item.get("rule")]):
            yield f"{item['id']} of a trial was stored"
    found = 0
    for rule in verdict["rules"]:
        name, unknown = rule["name"], set()
        for call in history.answered("try"):
            if (tried := call["rules"].get(name)) and not tried["cannotBeJudged"]:
                found += len(tried["ids"])
                unknown |= set(tried["ids"]) - reports.keys()
                start, end = unix(tried["from"]) + EDGE_SECONDS, unix(tried["to"]) - EDGE_SECONDS
                missed = [
                    each
                    for each, report in reports.items()
                    if report["rule"] == name and start < unix(report["triggerTime"]) < end
                    if each not in tried["ids"]
                ]
                if len(missed) > tried["unchecked"] + tried["open"] and not hides_triggers(tried):
                    yield f"{where(call)} misses {missed} of {name}"
        if len(unknown) > unreported_of(rule):
            yield f"trials of {name} found {sorted(unknown)}, which are no violations"
    if not found:
        yield "no trial found a violation"


def maps_agree(history: History) -> Iterator[str]:
    """The map counts the messages that a trial of the same time has as triggers."""
    for call in history.answered("map"):
        tried = call["tried"]
        if tried and tried["triggers"] is not None:
            # Records that the trial lacked may have come since.
            most = math.inf if hides_triggers(tried) else tried["triggers"]
            if not tried["triggers"] <= call["books"] <= most:
                yield f"{where(call)} has {call['books']} bookings of {tried['triggers']}"


def suggestions_hold(history: History) -> Iterator[str]:
    """What is proposed can be tried, and what is said to hold always has no violation."""
    calls = history.answered("suggest")
    if calls and not any(call["kinds"] for call in calls):
        yield "no rule was ever proposed"
    for call in (call for call in calls if call["tried"]):
        if call["tried"]["code"] == 400:
            yield f"{where(call)} gave a bad file: {call['tried']['error']}"
        for name, tried in call["tried"]["rules"].items():
            if tried["cannotBeJudged"] or (call["kinds"][name] == "always" and tried["ids"]):
                yield f"{where(call)} proposed {name}: {tried['cannotBeJudged'] or tried['ids']}"


def size_is_right(history: History, rate: int) -> Iterator[str]:
    """It may refuse to forecast from a disturbed time."""
    for call in history.answered("size"):
        if abs(call["messagesPerSecond"] - rate) > SIZE_TOLERANCE * rate:
            yield f"{where(call)} saw {call['messagesPerSecond']} messages a second of {rate}"


def hides_triggers(tried: Json) -> bool:
    return any(gap["hidesTriggers"] for gap in tried["gaps"])


def unreported_of(rule: Json) -> int:
    return int(rule["violations"] - rule["reported"])
