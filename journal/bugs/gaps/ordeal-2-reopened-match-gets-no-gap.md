# An outage's gap leaves out matches that late checking has opened again (ordeal-2)

**Found by** the test of the core under faults. In a random run, a story said `held` of two matches that were still open.

**How it showed.** Forty matches that only `until` closes went under a gap while a node was silent for 8 s. Late checking opened them again, and the gap said that none was left. The gaps of a later outage began 12 s after those triggers. A JVM ended their histories unheard in that outage, and in two runs all 40 stories said `held`. With no earlier silence, all said `unchecked`.

**Cause.** `Visit.oldestOpenTrigger` passes over triggers under a gap, and `OpenSince` only moves forward. So it stays ahead of a match that a late pass opens again, or finds for the first time. `UnheardRaces`, `Watchdog`, `GapBook` and `Partition.coverEndedRules` all rely on it. This was read from the code. In the random run, `GapBook.isCovered` probably dropped a second doubt that came behind the leader's gap.

**Fix and tests.** See [second-loss-rest](second-loss-rest.md).
