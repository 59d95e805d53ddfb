# Recorded limits of gaps, counts and assumptions

The journal and the manual had these as possible false statements. Each was held against [the contract](../../docs/semantics.md).

| Id | The doubt | Outcome |
|---|---|---|
| noted-27 | A report that assumes its `history`, and discounted no loss by it, counts as `assumes="nothing"` | No bug. The report names the assumption. The label says only whether it pages, and [the manual](../../docs/alerts.md) defines it so. An untrue history is K6b |
| noted-32 | A true report can say `no outside order`, and then only warns | No bug. The contract demands that assumption wherever the clocks allow such an order |
| K24, the rest | A chain leaves out a thread's waits for other work, and is called complete | No bug. The contract says just that, and the chain marks the place |
| noted-30 | Of several losses, `hangsOn` names the latest | No bug: that one could matter too. The manual now says which is named |
| K3, the rest | Elements that share a key count once, and a sequence in doubt counts though it may be no trigger | Both are how the manual defines the count |
| second-loss, the second rest | `checkedLate` can be missing though the time was checked | That claims too little, and nothing false. The engine's and the simulation's `CheckedLateTest` cover its count, and a gap that a slow monitor widens |
| noted-31, and load-3's rest | Counts can be short | Open, in `InexactCountsTest`: 601 of 630 after a partition lost all checkpoints, and none for time that was never read. Stating totals with each progress would undo [their saving](totals-less-often.md), and unread triggers cannot be counted |
| oracle-1, the rest | Cluster time stays off after a step of the wall clocks | Open (oracle-1-adrift). To follow the wall clocks would stretch windows, which was [skew-1](../bugs/clocks/skew-1-slewed-leader-moves-deadlines.md) |

## The finds admin-11 and admin-12

They end with "0 of 0 stories", which looked like a check of nothing. But they ask for stories only of violations that have neither a report nor a gap that stands. They still hold 46 and 158 violations against the gaps.
