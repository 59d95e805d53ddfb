# The gap for lateness follows from the partitions' progress

## The problem

Up to 0.7.0 the leader wrote a gap when checking was 8.5 s behind, and again twice a second. That write raced the deadline. To win it, [a second, open gap](open-gap-under-overload.md) was opened early
whenever the monitors looked overloaded, by six signs and four thresholds. It still lost if the ledger stalled with no such sign (K11-long-stall, audit-3).

[Waiting for late nodes](waiting-for-late-nodes.md) breaks that design. A healthy fleet is then 5 to 8 s behind all the time, so any death of the leader makes answers late, and a gap that opened early would never close.

## Options

| Option | Against it |
|---|---|
| Open the leader's gap after 5 s of waiting | It keeps the promise, and on record it would shrink to nothing, so the benchmark would pass. But readers of such a fleet would see all triggers under an open gap for ever |
| Leave it at 8.5 s | One monitor's death would break the promise |
| Let every monitor write the gap that it has shown | Five writers with five views, whose ids can meet a gap that has closed |
| **Derive it, in the store and in each monitor, by one function** | Readers can get a gap that has no place in the feed yet |

## The design

`Overdue.partsToState` takes the partitions' times, the oldest open matches, the rules' reaches and the time. The store calls it before each entry's commands, so whatever entry comes next stores the gap, a reader's barrier too.
The ledger compiles no rule, so the leader notes each rule's reach once. Until then a new rule's part reaches back to its installation.

A monitor shows the same parts from 8.9 s on, with the same ids, if it hears a majority and no peer knows of later progress. Heartbeats carry that. Progress that was on its way while the gap was shown must not hide it,
so the store also goes by the progress before the last entry. A follower of the feed gets such parts out of turn, with its own position.

The gap closes under 8 s, and keeps the time whose answers took over 10 s. Readers' `checkedThrough` stays 8 s behind meanwhile. The engines never see that time, so a partition that is behind states all its gaps and suspects.

`Watchdog`, `Overload`, `Outages`, `RulesInForce` and the probe of the disks are gone. `OldOverloadGap` stays for entries of format 10.

## What went wrong

- The client looked for a monitor that was `ready` before it opened a stream, and in an election none is. The test of the feed hung. It now asks `stream/ready`.
- The first version gave no gap if no node had run since the partitions' time. But deadlines fall after the last node's exit. It now asks that of each rule's own start.
- An open part was widened only for more partitions. A late pass can open older matches meanwhile, so it now also widens back in time.

## What is left

- The property test has a stand-in for this gap wherever waits can add up, also in its strict mode, and with late nodes. So there it demands a report or a gap in time.
  That a node 8 s late costs no gap is demanded by the simulation's `LateNodesTest`.
- What an outage has made late got 8.5 s from its end. [That has ended](gaps-after-an-outage.md).
- [Coverage](coverage-is-the-fact.md) has since brought it to webhooks and the list of gaps, and kept it on record through an outage.
- A lag that hovers around 8.5 s opens it again and again, as parts of one incident.
