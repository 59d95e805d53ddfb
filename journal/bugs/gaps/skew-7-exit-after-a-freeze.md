# A JVM that exits after a freeze ends too early (skew-7)

**Found by** a run of random clock faults under load, whose record had one false report. A member that had been frozen and cut off was downed, and exited.

**How it showed.** A machine was frozen for 8 s, and another JVM sent it 20 messages meanwhile. It received them in time, and exited cleanly before it reached the monitor again.
There were 20 false reports, in 2 of 2 runs. With clocks that ran on, all 20 held.

**Cause.** Read, and not proved. `Encoder.finishNow` dates the last batch by the stale clock. The next ping widens its error, but `Announcements.addHeader` makes a loss only of the batch's own dates,
and no later batch carries that loss up to the true time. So the node counts as exited, with nothing lost, for the time in which it truly received the messages.

**Fix.** If a node's last batch states an error of over 500 ms, the monitor that takes it dates the end later by that error, but not after the present. That moves the batch's watermark, and so its loss and the roster's time.
The goodbye of a killed node moves likewise. In the monitor this also covers agents of 0.6.0 and shipped spools, which a fix in `LiveNode` would not.

**Tests.** `SingleFaultsTest.aJvmThatExitsWithAWrongClockHasAGapUntilItsLatestPossibleEnd`, and `lab/finds/run skew-7`. The test's first form looked only at the gaps, and passed without the fix.

**Cost.** The gap of a node whose clock was fast is longer than it need be, by that error at most.
