#!/usr/bin/env python3
"""judge-1: two living actors of one entity in one actor system are taken for one actor in one order.

Promises: each link of a chain is real; every violation has a report or a gap; docs/semantics.md:
two incarnations are ordered only if one ended before the other began.

The situation: a shard extractor gives one entity id two shards, and both are on one node. Each of
20 seats then has two living actors, which never hear of each other, and each grants the seat.

CONTROL=1 sends both requests to one shard. One actor then grants twice, in order.
"""

import sys

from judged import CONTROL, give_up, of_rule, run_of, under_gap

SEATS = 20
RULES = """
rule one-holder {
  when Seat sends Grant(k: k, by: b)
  must not be concurrent with Seat sends Grant(k: k, by: c) where c != b within 3s
}

rule knew-of-a-grant {
  when Seat sends Grant(k: k)
  must not be preceded by Seat sends Grant(k: k) within 3s
}
"""

with run_of(RULES, "Tenants.java") as run:
    app = run.start("hall", "Tenants", run.port(10), SEATS, "north" if CONTROL else "south")
    app.wait_for("done")
    reports, gaps = run.settle(5)
    grants = [line.split() for line in app.lines("granted")]

paths = {key: {path for k, _, path in grants if k == key} for key, _, _ in grants}
last = {key: int(millis) / 1000 for key, millis, _ in grants}
twins = {key for key in paths if len(paths[key]) == 2}
if len(grants) != 2 * SEATS or len(twins) != (0 if CONTROL else SEATS):
    give_up(f"there were {len(grants)} grants, and {len(twins)} seats with two actors")

raced = {report["bindings"]["k"] for report in of_rule(reports, "one-holder")}
ordered = of_rule(reports, "knew-of-a-grant")
missed = [k for k in twins - raced if not under_gap(gaps, "one-holder", k, last[k], 0.2)]
false_reports = [report for report in ordered if report["bindings"]["k"] in twins]
false_links = 0
for report in false_reports:
    ends = {report["trigger"], *report["matches"]}
    false_links += any(
        link["kind"] == "same-actor" and {link["from"], link["to"]} == ends
        for link in report["links"]
    )
if false_reports:
    print(false_reports[0]["summary"])
    print(*sorted(paths[false_reports[0]["bindings"]["k"]]), sep="\n")
wrong_control = CONTROL and (raced or len(ordered) != SEATS)
print(
    f"{len(twins)} seats had two actors: {len(missed)} races were missed with no gap; "
    f"{len(false_reports)} false reports, {false_links} with a same-actor link between the two; "
    f"{len(ordered) - len(false_reports)} true reports; {len(gaps)} gaps"
)
sys.exit(1 if missed or false_reports or wrong_control else 0)
