# stress-4: a full log dropped batches that were confirmed and not yet checked

**Found by** the examination of overload, stress-4. With 500 nodes and heaps of 256m, every node got a gap "they did not arrive" about every 18 s.

**Cause.** The index of batches is trimmed a segment at a time, and a segment ended only at 8 MB or 20 s. Many nodes send many small batches, so one segment
held more than the whole index had room for. As soon as it was closed it was dropped. Nothing asked whether its batches had been checked, and no agent was asked for them again.

**Fix.** A segment also ends at an eighth of the index's limit. One that a takeover would replay stays until the index is at twice its limit.
One with a batch after `checkedThrough` always stays, also past `--log-size`. A store that is then full confirms only the batches of the next 2 s, so the rest stay with their agents.

**A first fix** still dropped them past twice the limit. Refusing was thought to gain nothing, since the nodes would count as silent and get the same gap. But their batches are then
checked late, where dropped ones never are.

**Why the leader's gap counts as checked.** Otherwise one partition that stands still would fill every store and silence every node. Time under that gap is put aside,
and its batches are kept only within the log's limits, as the manual says of late checking.

**Cost.** The index can reach 2.25 times its limit, and the log its size plus what it keeps in memory. With a log too small for 8.5 s, nodes are held back and can count as silent.

**Test.** In `PieceStoreTest`: `aFullIndexDropsOnlyItsOldestPieces`, `aPieceThatWasConfirmedStaysUntilItIsChecked` and `aFullStoreStillTakesWhatCheckingNeedsNext`, all seen failing.
