# `checkedThrough` grows old while no node runs (idle-lag)

**Found by** the audit's `triple-burst`.

**How it showed.** About 80 s after the last node had exited, a takeover replayed a minute, and `checkedThrough` became 13 s old. No report was late.

**Cause.** The leader moved `checkedThrough` only together with a gap, and time in which no node ran needs none. This was read from the code.

**Fix.** It passes such time with no gap, as far as the ledger's own time shows that no node had joined.

**Test.** `WatchdogTest.itPassesTimeInWhichNoNodeRanWithNoGap`, seen failing. The burst was not run again.
