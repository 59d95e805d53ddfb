# A clock error for each node

## The problem

One node of 100 reached the monitors over a link with a round trip of 400 ms, so it stated an error of 200 ms. The engine kept only the fleet's worst error.
With no fault and no other slow node, 6 to 99% of all triggers were under gaps.

[The search for falling clocks](clock-falls.md) had to look back three times that error, and gave up after six slices. From then on a clock might have fallen anywhere,
and each correct flow needed a search where two clocks had been enough. Every deadline, history's end and hand-off within 400 ms was too close to call, on all nodes.

## What makes it sound

Since [record-3](../bugs/clocks/record-3-pushed-clock.md) a batch's error includes how far other nodes' stamps have pushed its clock. So each record is within its own batch's error of the true time.
If one event happened before another, its clock is later by at most their two errors. That holds whatever lies on the path: a slow node, a lost one or a crossing.

| Change | Why |
|---|---|
| An outline has the usual error, and lists the nodes with over four times that of the best quarter | A list of all nodes would cost each of 60 partitions 1,000 updates a slice |
| Two records are compared with their own nodes' errors: for orders, deadlines, step windows, a history's end, hand-offs and recoveries | |
| A search passes over records that are surely before its first event, or after its last | The time that it asks about stays as wide as the worst error, since the path may pass the slow node |
| A stop and a start count as a fall only within their own errors. Each stop is put to earlier slices only as far as its error and theirs reach, up to 16. A start is put to them only if they hold a later clock | |
| A loss no longer marks the slices as having a fall. It counts only for the triggers that it counts for anyway | A removed or unrelated node had widened all searches for as long as it was silent |

A silent member of the cluster still makes a fall possible, since any start may take over from it. Each pair then pays its own two errors.
The frontier, the closing of windows and the width of gaps still go by the worst error. That delays a report by twice the error, and changes no verdict.

## Mistakes that were caught on paper

- A history's first end, by the clock, need not be the first in truth. An event must be earlier than every end, each by its own pair's errors.
- A slice may hear "no fall" from an earlier one that lacks a node, whose pieces then come. So that answer counts only if the asker lacks the same nodes, and will be linked again too.

## Results

`lab/finds/losses/one-slow-link.sh`, five monitors and the simulator on shared cores, one run each:

| | Rate, cores | The monitors' cores | Under a gap | Longest delay |
|---|---|---|---|---|
| Before | 30,000, four | 3.5 | 7.7% | 7.8 s |
| After | 30,000, four | 1.6 | 0 | 2.1 s |
| After, with other changes | 50,000, eight | 1.8 | 0 | 2.2 s |

The parts were not measured apart. In every tenth billion of the property test's seeds, from 7,000,000,000, each node has an error of its own, and a batch states how far it was pushed.
1,800 such cases passed. The verifier's tolerance there is still twice the worst error, so only `UnequalClocksTest` checks the deadlines that lie within it.

The slow agent sometimes takes its monitor for dead while that is cold, and connects again. No record was lost by that.
