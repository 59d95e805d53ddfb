# After a large burst, checking all but stopped (burst-goodput)

**Found** by a tester of 0.8.0, with five monitors on two cores and no fault.

**How it showed.** After 12 s at six times their capacity, the monitors gained 1 s in 120, long after the load had gone. They had declared up to 84 of 100 sound nodes silent, and dropped a live monitor.

**The cause.** Starved monitors answered pings late, so batches stated clock errors of up to 450 ms. A slice then had to ask nine others whether a clock fell, and one that had dropped its data or answered late counted as a fall. That widened every search.

**The fix** for that is in [A monitor's own lateness is nobody else's fault](../../decisions/own-lateness.md).

**Figures,** from one run each on a busy machine. On 0.8.0, 33,291 messages a second were judged, and the backlog did not drain. With the fix, 406,530 were, and it drained 94 s after the burst, where the capacity would allow 60.
The first run warmed up on two cores and the second on three, so the ratio is not exact. The burst itself had two in both.

**Tests.** `PingsTest`, `LateSearchesTest`, `OwnLatenessTest`, and `lab/finds/run burst-goodput`.
