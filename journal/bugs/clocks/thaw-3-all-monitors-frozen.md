# A freeze of all monitors stretches the windows that span it (thaw-3)

**Found by** the test of the fixes to clocks and stored records.

**How it showed.** All five monitors stood still with their clocks for 0.8 s, as on one virtual machine, while the application ran on. Releases that came 6.3 s after their payments, under `within 6s`, gave 20 false reports in 2 of 2 runs, and 20 silent misses in one. With clocks that ran on, all verdicts were right.

**Cause.** No monitor is left as a witness. The agent sees the step and states it as its error, but only for that moment. Events on either side are compared as if both times were exact, as in [gale-2](gale-2-frozen-leader-sets-time-back.md).

**State.** Open. `lab/finds/run thaw-3` shows it. A monotonic clock does not leap, so a step back that an agent sees could count as an error of each window that spans it.
