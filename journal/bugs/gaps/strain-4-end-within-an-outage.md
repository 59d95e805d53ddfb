# A history's end on a JVM that ran only in an outage was missed (strain-4)

**Found by** the examination of the verdicts under strain (strain-4).

**How it showed.** While the monitors were frozen for about 15 s, a job closed 20 unpaid orders and was killed. Their `must be followed by` matches stayed open, with no gap.

**Cause.** The [fix of kept-3](kept-3-race-beside-an-outage.md) covered concurrency alone, though a history's end needs no order either.

**Fix.** The leader's gap is for every clause that needs no order, which `Clause` now says for it and for a late join alike. A rule with both a timed race and such a window gets the reach of both.
It is still no loss, so missing events are still reported.

**Tests.** `UnheardRacesTest.itMayHaveHeldTheEndOfAnyMatchThatWasOpen`, seen failing, and `lab/finds/run strain-4`.

**Cost.** After an outage of over 10 s, a rule whose window only `until` closes is under a gap from its oldest open match to the outage's end.
