# After a power loss, records count as lost that the spools still hold

The test of the whole cluster under faults found chaos-3. After all five monitors lost power, 76 and 64 of 200 violations had no report, although both JVMs ran on.

## The first attempt

By the code, `Intake.request` refuses any slice that is over 20 s behind `checkedThrough`. With that limit removed the script passed once, which proves nothing, since it fails only in some runs.

A simulation emptied four monitors' logs and kept all five down for a while. With seed 1, outages of 40 and 60 s gave gaps for records that "did not arrive", and those of 10, 30, 35, 45 and 50 s gave none.
The results were the same with the limit and without it, so the removal was not kept.

So there is a second cause. Without the limit, the fetcher gave up 11 times in those two runs, each time for a live node that its intake had called beyond its spool. The spool had every batch.
That answer came from the last line of `SpoolCursor.prospect`, which calls a slice lost once an earlier one has been asked for. Neither expiry at the asker nor its patience played a part. Why the resent pieces had not reached the asker is not known.

## The fix

That simulation had kept the checkpoints, so no replay went back 20 s and the limit played no part. A power loss takes the recent checkpoints too.
With four monitors' checkpoints set back by 23 s, 7 of 8 seeds had gaps for missing records. Without the limit none of 28 had. So the limit is deleted: whatever a partition needs is asked of the spool.

**Cost.** A search for an old slice that no disk has can make an agent send its spool again, once in 10 s.

**Test.** `CheckedLateTest.whatNoDiskHasAfterAnOutageComesFromTheSpools`, of the simulation.

## A backlog that outran the disks

The first simulation still gave such gaps in 1 of 12 seeds. A trace showed that the intake had received those batches twice, and that the asker still had none.
The simulated log has 64 KB of memory, and gave up what it had not written when a backlog overflowed that. With 4 MB the same seed has no such gap. A real monitor has far more, but a slow disk could do the same.
Asking a third time was not tried: with disks that are full, every slice would start a resend of the whole spool.

**Cause.** A holder confirmed every piece at once, however much of its memory waited for the disk.

**Fix.** While half of that memory is unwritten, a holder leaves pieces that are over 3 s old unconfirmed. They stay with their intake, which offers them to the other monitors and then again. The other half is left to the present.
A disk that fails, or that cannot even keep up with the present, is not waited for: the node would never catch up.
Before, 2 of 27 simulated outages of 40 to 150 s lost records. Now none of 16 of 60 and 150 s does, those two included.

**What went wrong.** With only that, a silent node's backlog left holes in the slices of two restarted monitors. Their pieces had gone to the other monitors, and an owner linked a slice anew only if a piece reached the owner itself.
An owner that was paused would have done the same. A slice is now sealed anew, and its pieces fetched, once a node that it lacks is no longer silent. `CheckedLateTest.aSilenceThatIsOlderThanTheLogsAgeIsCheckedWhole` showed it.

**Not chosen.** Pausing the agent when its intake's own disk is behind lets one slow disk hold a node up. A flag in the heartbeats comes too late for a backlog that arrives at the network's speed.

**Cost.** A backlog arrives no faster than the disks take it, and its pieces can cross the monitors' network several times meanwhile.

**Test.** `CheckedLateTest.aBacklogThatIsLargerThanTheLogsMemoryWaitsForTheDisks`.
