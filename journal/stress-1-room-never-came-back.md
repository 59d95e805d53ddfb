# stress-1: once the state had been full, a takeover ran the monitors out of memory

**Found by** the tester of overload and full limits, stress-1.

**How it showed.** A burst filled `--state-size` once, and the state then fell to a fraction. When a monitor was killed, its partitions got "no room" gaps for ever,
and the survivors ran out of heap one after another.

**Cause.** An arena never gave memory back, so a partition that was taken over got none. Each event that found no room then left a span of time for its slot,
up to 4,096 for each slot and pass, on the heap and in every checkpoint.

**Fix.** Arenas take their chunks from one pool, `Chunks`, and give back what they do not use: when a pass ends, when it forgets, and when it holds under a third of what
it once did. A slot keeps eight such spans, and the oldest run together.

**Cost.** A partition whose state has shrunk to a third moves its rows together once. Doubt about one slot can cover the time between two old shortages.

**What is still open.** The script still fails. In its one run after the fix, the state came and went as it should, but one monitor of 256m ran out of heap before the kill, with three or four
partitions in late checking on each. No heap dump was taken. The copies that late passes start from, and the restores of several at once, are the next place to look.

**Test.** In `RoomTest`, `theRoomThatOnePartitionOnceFilledServesAnother` and `eventsThatFoundNoRoomLeaveOnlyASmallTrace`, both seen failing. `lab/finds/run stress-1` is expected to fail.
