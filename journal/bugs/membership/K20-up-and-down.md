# K20, upkeep-11 and upkeep-12: `up` and `down` on a cluster that changes

**Found by** the project's own records (K20), and the second examination of the operator's tools (upkeep-11, upkeep-12).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| K20 | `up` failed if a port was taken between its choice and the monitor's start, and the folder then kept that port | One try | A new cluster whose ports the user left open is cleared and started on others, up to three times. So are those of `gate`, `demo` and `bench` |
| upkeep-11 | After `monitors remove`, `up` failed after three minutes | It waited for every monitor of the folder | It waits for those that `status` lists |
| upkeep-12 | `down` on a renamed folder printed "Stopped", and stopped nothing | A monitor was known by its folder's path at its start | Its open log, in `/proc`, shows where the folder is now. This also finds a monitor of 0.2.0 |

For K20, a ready answer is not enough: what took the ports may be another cluster, which answers too. So `up` also waits for each of its own monitors to log that it listens.
Any early death of a monitor counts as a taken port, so another mistake is told only after three tries.

Marking a monitor with its folder's inode was rejected for upkeep-12: inodes are used again, so `down` could have stopped another cluster.

K20 also names a test application that stalled on JDK 25. It has [a file of its own](../tests/K20-stall-in-a-test.md).

**Cost.** None. **Test.** `UpDownIT` has one for each.
