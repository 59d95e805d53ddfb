# A restore put gaps over time that the backup had as checked (restore-doubts-checked-time)

**Found by** a tester's record of requests.

**How it showed.** One JVM's spool reached back to before the backup, and another JVM had died by then. After the restore there were 17 new gaps over 16 s of healthy time.
A monitor that returned soon after a recovery had the same effect for every JVM.

**Cause.** The late pass over the spools began at the earliest slice in any log, up to 10 minutes back, where other nodes' pieces were lacking. A log that is still being read gives 0 as its earliest slice.

**Fix.** The pass begins no earlier than the backup's `checkedThrough`, and a log that says 0 is not counted.

**Cost.** A match that was open in the backup now always keeps its gap, as the manual says. Before, it was decided if every node's spool reached back to its trigger.
Going back as before, and leaving out the gaps that concern checked time, would need a pass to know which triggers the backup had settled.

**Tests.** `lab/finds/run restore-doubts-checked-time returning-monitor-doubts-checked-time`.
