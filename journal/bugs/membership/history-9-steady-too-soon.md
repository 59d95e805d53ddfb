# `steady` did not wait for the records' copies

Covers history-9, from the examination that recorded requests under faults, and K8, from the audit, which was never reproduced by itself.

Disks were replaced two at a time, each pair once all five monitors were `steady`. About 22 of 1,200 violations then never got a report, because records had lost all three copies.

## Causes

1. `steady` and the warning in `status` counted only checkpoints.
2. **The refill could stand still for ever.** A fetch is over when each peer has nothing more to send. Peers also send the pieces of other slices that span this one, but the request
   listed only the slice's own pieces as held. So at any slice under a spanning piece, such as a node's first batch or one after a pause, they sent it again and again, and
   nothing older was ever fetched. Nobody had looked at whether a refill ends. It showed in the first run of the new test, as three healthy monitors that never became steady.
3. The refill ran once, at the start. A monitor that was paused or cut off did not fetch what it had missed. The stand-in that had taken those pieces would not fetch them again after losing its own disk.
4. The refill and the archive's repair both counted only the monitors that happened to be live, and never asked one that came later.

## The fix

Each monitor says in its heartbeat whether it has its share, and `Copies` counts that for `status` and `steady`. Both rounds are repeated when a monitor is heard that they did not ask.
The refill asks only for slices in which a node ran, and only for those nodes. The warning about copies is no longer hidden by another warning.

`SingleFaultsTest.copiesAreShortUntilAnEmptyMonitorHasFetchedItsRecords` and `aMonitorThatWasPausedFetchesWhatItMissed` show it.

## Cost, and what is left

A restarted monitor is steady some seconds later, and a wiped one only once its archive is copied, at 40 MB a second.
A removed monitor's copies are [kept-10](kept-10-copies-after-a-removal.md).
