# An outage has no gap if the wall clocks are behind cluster time (skew-3)

**Found by** a reading of `StartingTime`, and a run that follows the advice of the alert `ClockAdrift`.

**How it showed.** The monitors started with clocks that were 10 minutes fast, which were then set right. All were stopped for 33 s, in which a job broke a rule 20 times and exited.
There was no report and no gap, in 2 of 2 runs. Cluster time was still 567 s ahead, though the manual says that such a restart resets it. With right clocks the outage had its gap.

**Cause.** `StartingTime.choose` goes on from the latest stored time if the clocks are behind that. `UnheardTime.showsOutage` measures an outage in cluster time, and so finds none.

**Fix.** No monitor restarts within 1.5 s, which the ledger relied on already. So unless an agent has counted on, the time now starts over 1.5 s after the latest stored one, whatever the clocks say, and every restart of all is an outage.
To flag any standstill with no listener would also have flagged each entry of a ledger that works before its monitors take agents.

The first form did that for a new cluster too, whose time then began 1.5 s ahead. `SingleFaultsTest` caught it, and also the guess that a new ledger's time still equals its `checkedThrough`: each entry adds a microsecond.

**Tests.** `StartingTimeTest.clocksThatAreBehindDoNotHideTheOutage`, and `lab/finds/run skew-3`.

**Cost.** Such a restart takes 1.5 s less off the distance from the wall clocks.

## The outage's length (skew-3b)

**How it showed.** With no JVM running, the monitors were stopped and their wall clocks set back. The outage had its gap, but counted as 22 s shorter than it was.

**Cause.** An idle monitor removed its file `time`, so that a restart returns to the wall clocks. That also threw away the monotonic clock's count.

**Fix.** The file stays, marked as idle. The restart takes the later of that count and the wall clock.

**Tests.** `KeptTimeTest.butNotToOneThatIsBehindSinceThatWouldShortenTheOutage`, and `lab/finds/run skew-3b`.

**Cost.** A cluster time that is ahead no longer loses its lead in an outage, since that is this very bug. To reset it, the operator removes the file, as `status` says.

**What remains (skew-3-length).** If the clocks are set back while the machines are off, and no agent ran on, the length [cannot be told](../../decisions/what-clocks-cannot-tell.md).
`lab/finds/run skew-3-length` shows it, and is expected to fail.
