# What followed a latch was a race with all but its last release (latch-forgets-early-releases)

**Found by** a tester.

**How it showed.** With cats-effect's `CountDownLatch(2)` and a waiter that came first, 10 false reports in 10 flows.

**Cause.** The waiter took its unknown past as it began to wait. That dated it too early, so it refuted whatever the others did meanwhile.

**Fix.** A waiter that finds the count open takes another unknown past when it is woken, or finds the signal complete.
Giving the doubt to the last releaser would have been shorter, but would have cost that fiber's own reports.

A review suspected `CyclicBarrier` of the same. On Scala 2 it was right, since the last to come has a late doubt and wakes the others with it.

**Tests.** `cats-latch-late` in `LibrariesIT.waitsAreNeverRaces`; `lab/finds/run latch-forgets-early-releases`.
That scene at first passed without the fix: the checker let an unknown past with no date hold any event, where the engine dates it by its record. The checker now does too.

**Cost.** One more record for each such wait.
