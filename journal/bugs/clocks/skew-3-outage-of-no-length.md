# An outage has no gap if the wall clocks are behind cluster time (skew-3)

**Found by** a reading of `StartingTime`, and a run that follows the advice of the alert `ClockAdrift`.

**How it showed.** The monitors started with clocks that were 10 minutes fast, which were then set right. All were stopped for 33 s, in which a job broke a rule 20 times and exited.
There was no report and no gap, in 2 of 2 runs. Cluster time was still 567 s ahead, though the manual says that such a restart resets it. With right clocks the outage had its gap.

**Cause.** `StartingTime.choose` goes on from the latest stored time if the clocks are behind that. `UnheardTime.showsOutage` measures an outage in cluster time, and so finds none.

**State.** Open. `lab/finds/run skew-3` shows it, with `lab/finds/skew/skew-3-outage-of-no-length.py`.
