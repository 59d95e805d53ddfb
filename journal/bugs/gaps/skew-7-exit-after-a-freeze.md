# A JVM that exits after a freeze ends too early (skew-7)

**Found by** a run of random clock faults under load, whose record had one false report. A member that had been frozen and cut off was downed, and exited.

**How it showed.** A machine was frozen for 8 s, and another JVM sent it 20 messages meanwhile. It received them in time, and exited cleanly before it reached the monitor again.
There were 20 false reports, in 2 of 2 runs. With clocks that ran on, all 20 held.

**Cause.** Read, and not proved. `Encoder.finishNow` dates the last batch by the stale clock. The next ping widens its error, but `Announcements.addHeader` makes a loss only of the batch's own dates,
and no later batch carries that loss up to the true time. So the node counts as exited, with nothing lost, for the time in which it truly received the messages.

**State.** Open. `lab/finds/run skew-7` shows it, with `lab/finds/skew/skew-7-exit-after-a-freeze.py`.
