# Frames for a slow peer lay outside the heap's pool (C2, frames-outside-the-pool)

**Found** by reading. It was never seen to fill a heap.

**Cause.** The links had a fixed quarter of the heap between them, so a full pool and those frames came to 1.15 heaps.

**Fix.** They are an elastic use of [the pool](../../decisions/one-heap-pool.md). `Backlogs` asks for their room once a tick, and not for a frame. A link with under 512 kB waiting still takes any frame.

**Cost.** With one more use, the assured parts no longer fitted their tenth of the heap, so each is 4% of its limit where it was 5%.

**Left.** Stories and the archive's one answer still reserve nothing.

**Tests.** `MemoryPlanTest.allBudgetsCanBeFullAtOnce` has the new use, and failed at 5%. `PeerNetworkTest` has a stuck receiver beside a full pool.
