# review-3: remembered events filled the heap

**Found by** the review of the ledger, monitor and recorder, review-3.

**How it showed.** One monitor of 256m checked four rules with no `within`. At 230 MB of state, a seventieth of `--state-size`, it ran out of heap. It restored that state
and died again.

**Cause.** Only rows can go to the `state` file. Each key also has an entry on the heap, each checkpoint passes through the heap, and nothing bounded either.
A restart read the chains of all its partitions before it had adopted the first.

**Fix.** There are three bounds, and each follows from the heap.

| Bound | At the bound |
|---|---|
| Keys on one monitor, at 48 bytes each in 30% of the free heap | The partitions with the most keys forget their older half, under a gap |
| Bytes in one partition, at 5% of the free heap and at most 400 MB | The same. This also keeps a chain's length within an `int` |
| Restored chains that the engine has not adopted, at one queue's share | The next restore waits |

**What was considered.** The review proposed to put the index into the arena, and to stream checkpoints to their file. That would let `--state-size` be the only
limit, but it rewrites the hottest path and the checkpoint's format, and it raises capacity where the bug is a crash.

**A try that failed.** At first the engine woke the checkpoints' thread after each adoption. That moved the simulation's timing, and `BURST` seed 0 fell to 13% checked where 15% is
asked. The thread already ticks every 50 ms while a restore waits, so the call was needless, and without it the seed passes. That case is still close to its bound (K19).

**Cost.** A monitor now forgets at about a third of the keys at which it died: 1 million at 256m, and 33 million at 5g. The script's state stays at 80 MB.
The entities' whereabouts are on the heap too, and have only their own limit.

**Test.** `RoomTest.whatTheHeapCannotHoldIsForgottenUnderAGap`, seen failing, and `lab/finds/run review-3`. The bound on restores has no test of its own.
