# store-3: an upgrade from 0.2.0 blinds the clauses that look far back

**Found by** the examination that tried to break the fixes to stored data, store-3. The day's changes of format caused it.

**How it showed.** After the upgrade, 0 of 20 violations of `preceded by ... within 1h` were reported, also for new keys. They lay under a gap. A JVM that had exited
cleanly before it got a gap that said it had fallen silent.

**Cause.** The batch log's mark included the batch format, so it was deleted though its batches can be read. Checkpoints of format 5 are refused, and a partition with no
checkpoint cannot know that an event is missing from its past.

**Fix.** The log's mark stays as it was, so the recent records survive.

**What that left open.** Checkpoints were still dropped, under a gap, as working state may be. Format 5 lacks what the fixes to counts, removals and incarnations need, so
a reader of it would have to guess. We did not try one. The changelog's upgrade steps state the effect.

**Test.** `PieceStoreTest.aSegmentThatAnEarlierReleaseBeganIsKept`, and `lab/finds/run store-3`. That has under a minute of history, which the log now replays.
`lab/finds/run store-3b` runs for a minute more before the upgrade, and failed.

**Again from 0.5.0.** Its checkpoints have format 6, and 0.6.0 reads only 10. Five monitors were upgraded beside a JVM that ran on under the old agent, with acks 135 s old.
`preceded by`, with `within 1h` and with no window, reported 0 of 25 violations each, new keys included. `must not be preceded by` reported 0 of the 15 with an old ack.
All lay under gaps. With a restart of 0.6.0 in place of the upgrade, all 65 were reports. So a whole archive does not make up for a lost checkpoint.
`lab/finds/run store-3c` failed.

**The dropped matches stayed open in the counts,** for good, so a gate waited for them. A pass that begins with no state, and cannot replay everything, now says so with its totals.
The ledger then counts that partition's earlier open matches as unchecked. `LostMatchesTest` has both cases.

## Reading the old checkpoints (store-3b, store-3c)

| Option | Verdict |
|---|---|
| Rebuild the rows by replaying the archives | Not built. It would link up to 48 hours again, and a clause with no window reaches further back than any archive |
| Search the archives for each trigger's missing event | Not built. No index lists values, so each violation would read all of its window |
| Give each part of a checkpoint a reader for each format | It would spread old layouts over ten classes |
| Rewrite an old checkpoint's bytes before it is restored | Chosen: `OldCheckpoints`, `OldLosses` and `OldRows`, 260 lines, and one call in `Passes` |

**The wrong guess** was that eight changes of format had left nothing to convert. Nearly all had only added things. A cell's words, the keys' hashes, the slots' names, the triggers' states and the notes' codes still mean what they did.
What is new is about tentative steps and crossings, which old agents never recorded, so it starts empty.

The second wrong guess was that a reader of format 5 would have to guess. Whatever is missing can be replaced by something that proves less:

| Missing or changed | In its place |
|---|---|
| Each node's own clock error | The worst error, for all earlier time |
| Where clocks fell, which had other rules | They may have fallen anywhere before |
| The witness about older steps, which spoke of another ancestor | It is cleared |
| The copy for late checking | None, so a gap that awaited it stays unchecked |
| Format 5: entities have other identities, and clusters and journals are unknown | Only the events are kept, with no witness or note. All earlier time counts as having unknown causes and ids. A search can find an order there, and cannot deny one |

So after 0.2.0 a missing ack is a report, and an ack that was sent before the upgrade and never heard is a suspect. Release 0.1.0 had another engine, and its state is still dropped under a gap.

**Tests.** `OldCheckpointsTest` restores the bytes that 0.2.0, 0.3.0 and 0.5.0 wrote of one scene. store-3b and store-3c now report 20 of 20.
`lab/check upgrade` upgraded five monitors under the 20 reference rules at 50,000 messages a second, with agents of 0.5.0: all 2,249 violations were reported, and nothing was false.
`lab/check pekko-upgrade` reported all 355. Both first failed for 231 and 59 late reports, since the check had not allowed for the 28 s in which no monitor ran.
With a third of the acks 160 s old, so that searches needed the old archives, all 769 were reported at 6,000 messages a second. In that run 12% of the triggers stayed under a gap:
the outage's own, for races and for windows that only `until` closes, as after any restart of all monitors.
A run on crowded cores failed with 12 "changed" reports. Each differed only in `noLossDiscounted`: the watcher of 0.5.0 parses its last page, and drops the fields that it does not know.
So the check now changes its watcher with the monitors. Both checks then passed, with 2,251 of 2,251 and 356 of 356 reported.

Since 0.8.0, old rows serve only to [show which keys had no event](../rules/public-5d-entities-with-one-hash.md#the-fix-an-old-row-proves-only-absence).

## An agent that is refused had no gap

An agent of 0.2.0 that starts beside new monitors never becomes a node. It printed the refusal and the monitors logged it, but `checkedThrough` went on with no gap, so its violations were silent misses.
Registering it as a silent node would have put the whole fleet's verdicts in doubt until an operator came. So the monitors only state a gap for all rules, which grows for as long as the agent keeps calling (`RefusedAgents`).
`lab/finds/run old-agents` runs each release's agent. Before the fix, 16 of 16 violations were silent.
