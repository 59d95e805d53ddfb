# A second restore of one backup gave out the same ids (second-restore-reuses-ids)

**Found by** a tester's record of requests.

**How it showed.** After each of two restores, the first JVM to join was node 10001. All 11 violations of the second got the ids of the first's, so a receiver took them for repeats, and so did the ledger when a lost disk returned.

**Cause.** A recovery left out a fixed number of ids.

| Way | Verdict |
|---|---|
| Put the lineage into each report's id | A violation that is found again after a restore must keep its id, and events' ids would still repeat |
| Put each node's time of joining into it | It is exact. But it changes the ids that 0.8.0 has stored for restored clusters, and every judge would need the roster |
| Leave out ids in step with the time since the backup | There are 8 million, which a month's seconds would use up |
| **Leave out a number that follows the wall clock, ten a second, within a sixteenth of those left** | Chosen |

**What is left.** Two restores within 14 hours share no id, unless JVMs joined at over ten a second between them. Further apart it is chance: with 400 JVMs, about 1 in 700 that any id repeats.

**Cost.** Nodes' ids after a restore have up to six digits. Each restore uses a thirty-second of the remaining ids on average.

**Test.** `lab/finds/run second-restore-reuses-ids`.
