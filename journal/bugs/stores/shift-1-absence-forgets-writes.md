# A monitor that had been away missed a writer with no agent (shift-1)

**Found by** the examination of the operator's tools, shift-1.

**How it showed.** On a busy journal, one of five monitors was paused for 15 s, or its disk refused writes. Once the cluster was steady, a JVM with no agent persisted 40 payments, and the monitored JVM recovered them.
Four monitors noticed [that writer](K5-writer-with-no-agent.md). The fifth gave 8 false reports and 8 silent misses.

**Cause.** `RecentStates` proves such a writer only if it has every write of the time in question. It kept one time up to which it might lack some, and a slice that it never took moved that time for good.
With no timestamp, a write can be of any time, so that monitor never proved one again. A restart did the same, and so did time that was put aside and later checked.

**Fix.** `UnseenSlices` keeps the slices that a monitor lacks, and a late pass fills them. `StateLoans` asks the other key owners for the rest, and `PrintLog` lets them answer by time, the latest first.
A monitor asks as soon as it finds a hole, and not only when a recovery needs it, so a rolling restart hands the writes on. A slice with a recovery that the answer could explain waits for it, for 1 s at most.

The same code had another slip. A state whose print was already in an older generation was not added, and so was dropped with that one. Its recovery then gave a monitored system a gap.

| Weighed | Why not |
|---|---|
| Doubt every recovery that the hole could explain | With no timestamps, a monitored system has gaps for good after one restart |
| Ask the others about each such recovery | Slices wait for ever after, and after a rolling restart none knows |
| Ask for the missed slices again | They are linked again during a takeover, and are kept for only 2 minutes |

**Tests.** `UnmonitoredWriterTest.aMonitorMakesUpForTheWritesThatItMissed` and `RecentStatesTest`. `lab/finds/run shift-1` has a pause, a disk that refuses writes, and a restart of each monitor in turn.

**Cost.** Two more kinds of message in protocol 5, and about a hundredth of the heap for slices once journals are used. A hole that nobody can fill is asked for once a minute.
A recovery of a write whose record was lost in such a hole now leaves a doubt on this monitor, as on the others.
