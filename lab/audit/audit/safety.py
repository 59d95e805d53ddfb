"""Promises that hold whatever fails. Each check yields one sentence for each breach."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .client import NO_ANSWER, Json
from .digest import fingerprint
from .history import HighWater, History
from .recorder import SWEEPS

GROWING = ("events", "links", "matches")
ADDED_MATCHES_MAX = 3


def record_is_whole(history: History) -> Iterator[str]:
    """An empty or cut record would pass everything else."""
    for crash in history.calls["crash"]:
        yield f"could not understand {crash['monitor']}: {crash['error']}"
    if not history.calls["end"]:
        yield "the recorder did not finish"
    if not history.reports:
        yield "no report was seen"
    for op, path in SWEEPS.items():
        if len(history.answered(op)) < min(3, len(history.monitors)):
            yield f"only {len(history.answered(op))} monitors served {path} at the end"


def reports_stay(history: History) -> Iterator[str]:
    for call in history.calls["report"]:
        if call["code"] == 404:
            yield f"{where(call)} denies report {call['id']}, which had been seen"
    for call in history.answered("list", "sweep", "report-sweep"):
        held = set(call["ids"]) if "ids" in call else ids_in(history, call)
        for report_id, sightings in history.reports.items():
            if sightings[0].got < call["sent"] and report_id not in held:
                yield f"{where(call)} lacks report {report_id}, seen at {sightings[0].got:.1f}"


def gaps_stay(history: History) -> Iterator[str]:
    for call in history.answered("sweep", "gap-sweep"):
        held = ids_in(history, call)
        for gap_id, sightings in (*history.gaps.items(), *history.notices.items()):
            if sightings[0].got < call["sent"] and gap_id not in held:
                yield f"{where(call)} lacks gap {gap_id}, seen at {sightings[0].got:.1f}"


def reports_only_grow(history: History) -> Iterator[str]:
    for report_id, sightings in history.reports.items():
        first = {seen.version: seen for seen in reversed(sightings)}
        breaches = {
            f"report {report_id} on {later.monitor} has lost or changed its {field}"
            for later in sightings
            for earlier in first.values()
            if earlier.version != later.version
            for field in altered(earlier.item, later.item)
            if earlier.got < later.sent or field in altered(later.item, earlier.item)
        }
        yield from sorted(breaches)
        sizes = [len(seen.item["matches"]) for seen in first.values()]
        if max(sizes) - min(sizes) > ADDED_MATCHES_MAX:
            yield f"report {report_id} grew from {min(sizes)} matches to {max(sizes)}"


def altered(earlier: Json, later: Json) -> list[str]:
    fixed = sorted((earlier.keys() | later.keys()) - set(GROWING))
    changed = [field for field in fixed if earlier.get(field) != later.get(field)]
    shrunk = [f for f in GROWING if not set(earlier.get(f, [])) <= set(later.get(f, []))]
    return changed + shrunk


def one_id(history: History) -> Iterator[str]:
    """A concurrent pair is one violation whichever of its events is the trigger."""
    ids: dict[str, str] = {}
    for report_id, sightings in history.reports.items():
        report = sightings[0].item
        subject = [report["trigger"], report["bindings"]]
        if "be concurrent with" in report["clauseText"]:
            subject = sorted([report["trigger"], *report["matches"]])
        other = ids.setdefault(fingerprint([report["rule"], report["clause"], subject]), report_id)
        if other != report_id:
            yield f"reports {other} and {report_id} are one violation"


def chains_are_graphs(history: History) -> Iterator[str]:
    for report_id, sightings in history.reports.items():
        if any(seen.item["looseLinks"] or not seen.item["triggerTime"] for seen in sightings):
            yield f"report {report_id} names an event that its chain lacks"


def reports_keep_their_rule(history: History) -> Iterator[str]:
    for report_id, sightings in history.reports.items():
        report = sightings[0].item
        if report["rule"] not in report.get("ruleText", ""):
            yield f"report {report_id} lacks the text of {report['rule']}"


def one_feed(history: History) -> Iterator[str]:
    at: dict[int, str] = {}
    for call in history.answered("feed", *SWEEPS):
        last = call.get("after", 0)
        for position, version in call["changes"]:
            # A notice, or the overdue gap, may come with the position that the reader gave.
            gap = history.versions[version].get("gap", {})
            is_overdue = gap.get("cause") == "behind"
            if position == call.get("after", last) and (is_overdue or gap.get("notice")):
                if call["op"] == "feed" and call["next"] == position and not is_overdue:
                    yield f"{where(call)} gave a gap out of turn, with nothing ahead"
                continue
            if gap.get("notice"):
                yield f"{where(call)} gave a notice in place of a gap, at position {position}"
            if position <= last:
                yield f"{where(call)} gave position {position} after {last}"
            if at.setdefault(position, version) != version:
                yield f"{where(call)} differs from another answer at position {position}"
            last = position


def feed_is_current(history: History) -> Iterator[str]:
    feeds = history.answered("feed")
    known = HighWater((call["got"], change[0]) for call in feeds for change in call["changes"])
    for call in feeds:
        if not call["more"] and call["next"] < known.before(call["sent"]):
            yield f"{where(call)} ends the feed at {call['next']} of {known.before(call['sent'])}"


def rules_are_current(history: History) -> Iterator[str]:
    """The rules are one register: a read never goes back behind an earlier read or apply."""
    reads = history.answered("rules")
    texts: dict[int, str] = {}
    known = HighWater((call["got"], call["number"]) for call in reads)
    applies = history.answered("apply")
    first_read = {call["text"]: call for call in reversed(reads)}
    for call in reads:
        if texts.setdefault(call["number"], call["text"]) != call["text"]:
            yield f"{where(call)} has another text for version {call['number']}"
        if call["number"] < known.before(call["sent"]):
            yield f"{where(call)} went back to version {call['number']}"
        for apply in applies:
            if first_read[call["text"]]["got"] < apply["sent"] and apply["got"] < call["sent"]:
                yield f"{where(call)} lacks the rules acknowledged at {apply['got']:.1f}"


def checked_through_rises(history: History) -> Iterator[str]:
    """A monitor that says it has a problem, as while it catches up, may be behind."""
    highest: dict[str, float] = defaultdict(lambda: -math.inf)
    for call in history.healthy:
        through = history.time(call["checkedThrough"]) if call.get("checkedThrough") else -math.inf
        if through < highest[call["monitor"]]:
            yield f"{where(call)} went back from {highest[call['monitor']]:.1f} to {through:.1f}"
        highest[call["monitor"]] = through


def checked_through_is_true(history: History) -> Iterator[str]:
    """No report turns up, outside a gap, for a time that `checkedThrough` had passed without it."""
    feeds = history.answered("feed")
    ends = sorted((call["next"], call["sent"]) for call in feeds if not call["more"])
    last_sent = HighWater(ends)
    positions = {
        history.versions[version].get("report", {}).get("id"): position
        for position, version in sorted((c for f in feeds for c in f["changes"]), reverse=True)
    }
    for report_id, sightings in history.reports.items():
        first = sightings[0]
        # Only an item's latest version is in the feed, so a read must have ended before it was seen.
        absent_at = min(last_sent.before(positions.get(report_id, 0)), first.sent)
        through = history.checked_through.before(absent_at)
        settled = history.time(first.item["settledAt"])
        if settled < through and history.first_covered(first.item) > first.got:
            yield (
                f"report {report_id} ({first.item['rule']}) settled at {settled:.3f}, but was "
                f"absent at {absent_at:.1f} with checkedThrough at {through:.3f} and no gap"
            )


def errors_are_documented(history: History) -> Iterator[str]:
    for op in ("status", "feed", "report", "list", "rules", "apply", *SWEEPS):
        allowed = (NO_ANSWER, 200) if op == "status" else (NO_ANSWER, 200, 404, 503)
        for call in history.calls[op]:
            is_known = call["code"] in allowed or was_overtaken(history, call)
            if not is_known or (call["code"] != 200 and not call["error"]):
                yield f"{where(call)} answered {call['code']}: {call['error']}"


def was_overtaken(history: History, call: Json) -> bool:
    """Of two changes that are under way together, one may be refused. It must then change nothing."""
    return (
        (call["op"], call["code"]) == ("apply", 409)
        and all(read["text"] != call["text"] for read in history.answered("rules"))
        and any(
            other["sent"] < call["got"]
            and (acts_until(history, other) > call["sent"] or is_past_basis(other, call))
            for other in history.calls["apply"]
        )
    )


def is_past_basis(change: Json, refused: Json) -> bool:
    """A monitor that is behind gives an old basis, and one that is away gives none."""
    is_later: bool = change.get("basis", -1) >= refused.get("basis", math.inf)
    return is_later and change["code"] == 200


def acts_until(history: History, change: Json) -> float:
    """One with no sure answer may take effect until a later one is acknowledged."""
    if change["code"] not in (NO_ANSWER, 503):
        return float(change["got"]) if change["code"] == 200 else -math.inf
    later = (it["got"] for it in history.answered("apply") if it["sent"] > change["got"])
    return min(later, default=math.inf)


def ids_in(history: History, call: Json) -> set[str]:
    """Those that came in their turn."""
    earlier = [call.get("after", 0)] + [position for position, _ in call["changes"]]
    lines = [history.versions[it] for (at, it), last in zip(call["changes"], earlier) if at != last]
    return {(line.get("report") or line["gap"])["id"] for line in lines}


def where(call: Json) -> str:
    return f"{call['op']} from {call['monitor']} at {call['sent']:.1f}"
