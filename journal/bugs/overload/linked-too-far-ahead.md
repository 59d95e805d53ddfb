# In a backlog, slices were decoded again for their questions

**Found** in a profile of `burst-goodput` at six times the capacity.

**How it showed.** A minute into the backlog, decoding pieces for answers took 11% of the samples and the collector 14%, against 14% for linking. 116 keys got a gap for a slow search.

**The cause.** A slice's records stayed decoded for 7.5 s after it was linked, and it was linked 20 slices before its turn. At a tenth of real time that is 20 s, so every question found them gone.
Those 20 slices also took all the room, since the newest are kept first.

**The fix.** A slice's records age by the slices that are linked after it, where that is slower than the clock. A monitor whose partitions are all over 7.5 s behind asks only for as many slices ahead as can stay decoded, and at least one for each monitor.
A monitor that is in time does as before. The two were measured only together; see [burst-goodput](burst-goodput.md).

**Tests.** `LinkingAheadTest`, and `KeptSlicesTest.aSliceStaysDecodedUntilLaterOnesAreLinkedHoweverLongThatTakes`.
