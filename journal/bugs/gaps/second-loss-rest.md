# A match that late checking had opened was in no later gap (ordeal-2, second-loss's rest)

**Found by** reading the fix of [second-loss](second-loss.md), which left it as a suspicion. The test that checks clients' records under random faults showed it on real processes: after an outage, 40 of 40 stories said `held` of violations.

**How it showed.** In the engine's tests, a rule with no time window had an open match before a silence, within one, or in time that was put aside. A late pass opened it, and its gap then said that none was left.
When its partition was lost, the new gap began after that match. So it had no verdict and no gap that stood. The leader's gap, a skip's and a removed rule's begin at the same time.

**Cause.** Such gaps begin at the ledger's oldest open match. The first pass moved that time past all that it had flagged or never read, and the ledger kept the latest time that it had been told.

| Option | Why or why not |
|---|---|
| Hold that time back while a partition has a copy for late checking | Beside a dead node it would trail by 10 to 20 minutes, and widen every such gap. An owner with no room for a copy would still move it, and its successor's replay opens the match |
| Call no gap checked while it has such a match | Stories would say `unknown` for good of triggers that were decided |
| **Let the time move back** | Chosen |

**Fix.** A late pass states its oldest open match as it takes over, no later than it calls any gap checked. The ledger takes an earlier time from anybody, and a later one only from an owner that is not behind it.

**Tests.** `CheckedLateTest.aMatchThatALatePassOpenedGetsAGapWhenItsPartitionIsLost`, seen failing in all three forms, and the ledger's `OpenSinceTest`. `lab/finds/run ordeal-2` shows it on real processes.

**Cost.** One look at a partition's triggers for each late pass. It is part of the ledger's format 8: older entries keep the old merge.
