"""Whether keys that begin after a loss are checked in full."""

from collections.abc import Iterator

from .client import Json
from .history import History
from .windows import LOOK_BACKS


def gaps_of_new_keys(history: History, since: float, until: float) -> Iterator[Json]:
    """The gaps that came before `until`, and leave a key unchecked that began after `since`.

    A later trigger may be unchecked only by name, and only if its past may have been lost. That is
    so if its shipment began earlier, or if its rule has no `history` and looks back that far.
    Shipments are numbered as they begin, so one is known to be that old if a report with an earlier
    trigger names it or a higher one.
    """
    reports = [sightings[0].item for sightings in history.reports.values()]
    early = [report for report in reports if history.time(report["triggerTime"]) <= since]
    newest = max((report["bindings"].get("s", 0) for report in early), default=0)
    for gap in gaps_as_of(history, until):
        by_name = gap.get("keys") and not gap.get("keyRanges")
        look_back = min(LOOK_BACKS.get(rule, 0) for rule in gap["rules"]) if by_name else 0
        if gap.get("to") and history.time(gap["to"]) <= since + look_back:
            continue
        if not (by_name and all("s" in key and int(key["s"]) <= newest for key in gap["keys"])):
            yield gap


def gaps_as_of(history: History, time: float) -> Iterator[Json]:
    """A later fault may widen a gap. One that was still open is taken as it was when it closed."""
    for sightings in history.gaps.values():
        if known := sum(seen.got < time for seen in sightings):
            closed = (seen.item for seen in sightings[known - 1 :] if seen.item.get("to"))
            yield next(closed, sightings[-1].item)
