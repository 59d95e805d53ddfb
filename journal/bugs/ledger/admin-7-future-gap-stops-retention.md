# admin-7: one gap that ended in the future stopped the retention of all later gaps

**Found by** the test of upkeep, admin-7.

**How it showed.** 3 of 4 gaps that had ended two hours before stayed under a limit of one hour.

**Cause.** `Expiry.gaps` walks gaps in the order of their last change, and stopped at the first closed one that was not due. An outage's gap ends one window after the outage, which was 7 days.

**Fix.** The walk stops only at a recent change, which is what the order is by.

**Cost.** None.

**Test.** `RetentionTest.aGapThatEndsInTheFutureKeepsNoOther`, seen failing, and `lab/finds/run admin-7`.
