# Late checking left violations under their gap (K10)

**Found in** the project's own records: by the property test, and by the audit's `all-killed`.

## Seed 2001288623 (fixed)

**How it showed.** After a silence of 70 s, the late pass left five triggers unchecked, because "the order of two events could not be found".

**Wrong guess.** The case has a takeover, so we suspected a slice that its new owner had sealed before the backlog came. Printing what made each search partial showed the cause at once.

**Cause.** The `Directory` had an empty run that lacked the silent node for each slice that anyone had asked about: 50 to 54, 51 to 54, 52 to 54. The late pass then read 50 to 52 whole.
That replaced the runs that ended within it, and the last one, but not 51 to 54. Every search across that slice stayed partial.

**Fix.** A new extent replaces every empty run that begins within it, and a lacking run no longer hides a whole one.

**Tests.** `DirectoryTest.itIsWholeThoughLackingRunsBeginAtEachOfItsSlices`, seen failing, and the seed in `EngineAgreesWithVerifierTest`.

**Cost.** None.

## Given up for lack of room (K10b, fixed)

**How it showed.** `lab/finds/run K10b` holds 800,000 open matches in a monitor of 384 MB, and pauses an agent. 13 of 40 violations stayed under their gap.

**Cause.** A late pass starts from a copy of its partition, and copies were on the heap. Once they took about a sixth of it, the other partitions got none.
The late passes' keys also counted against the present's allowance, so with more copies they would have made the present forget.

**Fix.** A copy that the heap has no room for goes into the state's own memory, and so into the `state` file (`Stash`). The present takes that room back if it has no other.
Late passes take turns (`LateRoom`): one may always run, and more only while their keys fit beside the present's. No format changed.

**Not chosen.** Starting from a checkpoint on disk. A chain is replaced by each whole checkpoint, its last link is seconds older than the hole, and its backups know nothing of what to keep.
That needs a second kind of chain, and a new protocol for it.

**Tests.** `LateWithLittleRoomTest`, seen failing. The script now reports all 40.

**Cost.** At a hole or a skip a monitor copies all its state, and not only the first sixth of a heap, before it goes on. Checkpoints carry those copies. Neither was measured.
Late checking is still given up when `--state-size` is full.

## The crawl (not reproduced)

[Catching up](../../decisions/catching-up.md#still-open-a-late-pass-that-crawls) has what was seen. It was not seen in four later runs, and nothing new was tried.
