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

## Given up for lack of room (open)

A late pass starts from a copy of its partition, which is on the heap. Once the state takes about a sixth of the heap, some partitions get no copy, and their late records are never checked.
`lab/finds/run K10b` holds 800,000 open matches in a monitor of 384 MB: 13 of 40 violations stayed under their gap. It is expected to fail. The cure is a copy on disk, which was not tried.

## The crawl (not reproduced)

[Catching up](catching-up.md#still-open-a-late-pass-that-crawls) has what was seen. It was not seen in four later runs, and nothing new was tried.
