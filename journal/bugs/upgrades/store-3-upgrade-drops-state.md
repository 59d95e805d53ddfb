# store-3: an upgrade from 0.2.0 blinds the clauses that look far back

**Found by** the examination that tried to break the fixes to stored data, store-3. The day's changes of format caused it.

**How it showed.** After the upgrade, 0 of 20 violations of `preceded by ... within 1h` were reported, also for new keys. They lay under a gap. A JVM that had exited
cleanly before it got a gap that said it had fallen silent.

**Cause.** The batch log's mark included the batch format, so it was deleted though its batches can be read. Checkpoints of format 5 are refused, and a partition with no
checkpoint cannot know that an event is missing from its past.

**Fix.** The log's mark stays as it was, so the recent records survive.

**What is still open.** Checkpoints are still dropped, under a gap, as working state may be. Format 5 lacks what the fixes to counts, removals and incarnations need, so
a reader of it would have to guess. We did not try one. The changelog's upgrade steps state the effect.

**Test.** `PieceStoreTest.aSegmentThatAnEarlierReleaseBeganIsKept`, and `lab/finds/run store-3`. That has under a minute of history, which the log now replays.
`lab/finds/run store-3b` runs for a minute more before the upgrade, and is expected to fail.

**Again from 0.5.0.** Its checkpoints have format 6, and 0.6.0 reads only 10. Five monitors were upgraded beside a JVM that ran on under the old agent, with acks 135 s old.
`preceded by`, with `within 1h` and with no window, reported 0 of 25 violations each, new keys included. `must not be preceded by` reported 0 of the 15 with an old ack.
All lay under gaps. With a restart of 0.6.0 in place of the upgrade, all 65 were reports. So a whole archive does not make up for a lost checkpoint.
A reader of format 6 would be the fix, and has not been tried. `lab/finds/run store-3c` is expected to fail.

**The dropped matches stayed open in the counts,** for good, so a gate waited for them. A pass that begins with no state, and cannot replay everything, now says so with its totals.
The ledger then counts that partition's earlier open matches as unchecked. `LostMatchesTest` has both cases. It has not been run across a real upgrade.
