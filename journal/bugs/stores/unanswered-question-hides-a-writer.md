# A writer with no agent was missed where the archives did not answer

**Found by** a review of the known issues.

**How it showed.** By reading: a recovered write that no monitor remembers was taken for a monitored one if the archives lacked its time, or the questions had used up their allowance. That gives false reports and silent misses.

**Cause.** Only a whole answer counted as proof of such a writer, so that a busy journal with no timestamps has no lasting gaps.

**Fix.** That reason does not hold for an event with a timestamp, since its doubt ends at its own time. Such an event now counts as a writer's unless the archives show its write.

**Test.** `UnmonitoredWriterTest.theArchivesTellWhoWroteWhatNoMonitorRemembers`, with "is in no archive".

**Cost.** Windows that reach back to such an event need a proof for a verdict by absence, though its writer may have been monitored. That takes a lost archive, or more recoveries of forgotten writes than 64 a slice or a twentieth of a monitor's time.

**Still open** for events with no timestamp, and after a restart of all monitors while no rule reaches over a minute.
