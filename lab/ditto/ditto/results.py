"""Prints the figures, and says which checks have failed."""

import collections
import re
from collections.abc import Iterable

from .basics import CannotRun, Json, micros
from .monitor import Monitor
from .services import Answer, PROBES

ROWS_MAX = 30
# The rules that Ditto breaks, and whether their reports must have a fork.
FORK_DUE = {"broken-path": True, "broken-race": True, "broken-order": False}


def table(*rows: Iterable[object]) -> None:
    cells = [[str(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells)]
    for first, *rest in cells:
        print("  " + "  ".join([first.ljust(widths[0]), *map(str.rjust, rest, widths[1:])]))


def show_load(
    results: list[Answer], planned: int, seconds: float, cpu: dict[str, float]
) -> list[str]:
    times = sorted(taken for _, taken in results)
    failed = collections.Counter(status for status, _ in results if status not in (200, 201, 204))
    print(f"\nLoad: {len(times)} requests in {seconds:.1f} s, {sum(failed.values())} failed")
    table(
        *((f"p{rank}, ms", f"{1e3 * times[len(times) * rank // 100]:.1f}") for rank in (50, 99)),
        *(
            (f"{who} CPU, ms a request", f"{1e3 * used / len(times):.2f}")
            for who, used in cpu.items()
        ),
    )
    faults = [f"requests failed: {dict(failed)}"] if failed else []
    return faults + (
        [f"only {len(times)} of {planned} requests were sent: lower RATE"]
        if len(times) < planned
        else []
    )


def show_cost(monitor: Monitor, before: Json, after: Json, count: int) -> None:
    def rise(figure: str) -> Json:
        return after["monitors"][0]["figures"][figure] - before["monitors"][0]["figures"][figure]

    since, until = micros(before["now"]), micros(after["now"])
    records, size = monitor.batches(since, until)
    messages = rise("messagesCheckedTotal")
    print(f"\nCost, over the {(until - since) / 1e6:.0f} s of the load and its settling")
    table(
        ("", "a request", "a message"),
        *(
            (name, f"{total / count:.1f}", f"{total / messages:.1f}")
            for name, total in (
                ("messages", messages),
                ("records", records),
                ("batch bytes", size),
                ("archive bytes", rise("archiveBytes")),
                ("monitor CPU, microseconds", 1e6 * rise("cpuSecondsTotal")),
            )
        ),
    )


def show_healthy(
    before: Json, after: Json, last: Json, reports: list[Json], gaps: list[Json]
) -> list[str]:
    earlier = {rule["name"]: rule for rule in before["rules"]}
    final = {rule["name"]: rule["counts"] for rule in last["rules"]}
    rows: list[tuple[object, ...]] = []
    faults = []
    for rule in after["rules"]:
        name = rule["name"]
        if name in FORK_DUE:
            continue
        triggers, questions, cpu = (
            rule[part][figure] - earlier[name][part][figure]
            for part, figure in (
                ("counts", "triggers"),
                ("cost", "questions"),
                ("cost", "cpuMicros"),
            )
        )
        reported = sum(report["rule"] == name for report in reports)
        in_gaps = sum(name in (gap.get("rules") or [name]) for gap in gaps)
        rows.append(
            (
                name,
                triggers,
                reported,
                in_gaps,
                *(
                    (f"{questions / triggers:.2f}", f"{cpu / triggers:.0f}")
                    if triggers
                    else ("-", "-")
                ),
            )
        )
        if reported or in_gaps or final[name]["unchecked"]:
            faults.append(
                f"{name}: {reported} reports, {in_gaps} gaps, "
                f"{final[name]['unchecked']} triggers unchecked"
            )
        if not triggers and name not in last["neverRules"]:
            faults.append(f"{name}: it had no trigger")
        faults += [f"{name}: {error}" for error in final[name]["errors"]]
    print("\nRules that Ditto keeps. Reports and gaps are of the whole run")
    table(("rule", "triggers", "reports", "gaps", "questions a trigger", "CPU us a trigger"), *rows)
    for reason, times in collections.Counter(gap["reason"] for gap in gaps).items():
        print(f"  {times} gaps: {reason}")
    return faults


def printed_rows(text: str) -> int:
    """The rows of a report's table of events, with the folded ones."""
    chain = re.search(r"^ +# .*\n((?:.+\n?)+)", text, re.MULTILINE)
    if not chain:
        raise CannotRun(f"this report has no table of events:\n{text}")
    return len(chain[1].splitlines())


def lacks_lines(report: Json) -> bool:
    """Whether the trigger, a match or a fork has no line. A receive has that of its send."""
    events = {event["id"]: event for event in report["events"]}
    sends = {link["to"]: link["from"] for link in report["links"] if link["kind"] == "message"}
    forks = [events[match]["standing"].get("fork") for match in report["matches"]]
    marked = [report["trigger"], *report["matches"], *filter(None, forks)]
    return not all(events[sends.get(name, name)].get("source") for name in marked)


def show_broken(monitor: Monitor, last: Json, reports: list[Json]) -> list[str]:
    rules = {rule["name"]: rule for rule in last["rules"]}
    rows: list[tuple[object, ...]] = []
    faults = []
    for name, fork_due in FORK_DUE.items():
        own = [report for report in reports if report["rule"] == name]
        if len(own) != PROBES:
            faults.append(f"{name}: {len(own)} reports for {PROBES} probes")
        if not own:
            continue
        printed = [printed_rows(monitor.command("reports", report["id"])) for report in own]
        complete = sum(report["complete"] for report in own)
        forked = sum(
            any(event.get("standing", {}).get("fork") for event in report["events"])
            for report in own
        )
        located = sum(not lacks_lines(report) for report in own)
        rows.append(
            (
                name,
                len(own),
                span(printed),
                span([len(it["events"]) for it in own]),
                complete,
                forked if fork_due else "not due",
                located,
                f"{rules[name]['cost']['questions'] / len(own):.1f}",
            )
        )
        if max(printed) > ROWS_MAX:
            faults.append(f"{name}: a report prints {max(printed)} rows, not at most {ROWS_MAX}")
        if complete < len(own):
            faults.append(f"{name}: {len(own) - complete} of {len(own)} chains are incomplete")
        if fork_due and forked < len(own):
            faults.append(f"{name}: {len(own) - forked} of {len(own)} reports have no fork")
        if located < len(own):
            faults.append(f"{name}: {len(own) - located} of {len(own)} reports lack a line")
    print("\nRules that Ditto breaks")
    table(
        (
            "rule",
            "reports",
            "rows",
            "events",
            "complete",
            "with fork",
            "with lines",
            "questions a report",
        ),
        *rows,
    )
    return faults


def span(numbers: list[int]) -> object:
    return min(numbers) if min(numbers) == max(numbers) else f"{min(numbers)}-{max(numbers)}"
