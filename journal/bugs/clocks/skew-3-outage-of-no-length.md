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

**What remains.** Cluster time never goes back, so that outage is still shorter in cluster time than it was. The alert's advice now says how long to stay down.
`lab/finds/run skew-3-length` shows it, and is expected to fail.
