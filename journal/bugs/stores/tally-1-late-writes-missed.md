# A monitor that was away blamed a JVM that did not exist (tally-1)

**Found by** the examination of the fixes for counts and verdicts, tally-1. [The fix of shift-1](shift-1-absence-forgets-writes.md) brought it, and no release has it.

**How it showed.** A node was silent while it persisted. One monitor was paused while the others checked that time late. When those entities were recovered, it opened a gap for a JVM that is not monitored, and 6 of 40 true violations had no report.

**Cause.** That monitor had taken the silence's slices without the node, and counted them as seen. It borrowed only the time of its pause, and so never got the writes that the others had read late.

**Fix.** A monitor that has had no partition, and has missed slices, also borrows again those that lacked a node or were borrowed, as far back as a late pass can begin.

**Not chosen.** Never counting such a slice as seen. A dead node's last slices stay so on every monitor, so nobody could lend them, and shift-1 would be back. Nor is it done at a skip, which all monitors make together.

**Tests.** `RecentStatesTest.aMonitorThatWasAwayGetsWhatOthersReadLate`, seen failing, and `lab/finds/run tally-1`.

**Cost.** Prints that are borrowed again take room twice.

## A loan before the late pass (tally-1-early)

**How it showed.** By the code, a monitor could borrow from one that had yet to make its late pass, and then kept that needless gap.

**Fix.** A lender sends its borrowers whatever it later adds to slices that it has lent. That is a new part in protocol 9.

**The open test was wrong.** It wanted no doubt although no monitor had read those writes. But a write that is lost looks like another JVM's, so that would have brought K5's false reports back.
The test now wants the lender's own answer until the late pass, and no doubt after it.

**Cost.** Such a message is sent once. If it is lost, the needless gap is as before. It was not run on real processes.
