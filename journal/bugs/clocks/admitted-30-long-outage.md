# admitted-30: what a node recorded after 17 minutes without monitors was thrown away

**Found by** the check of the limits that the documents admit.

**How it showed.** After an outage of 19 minutes, 141 of 1,138 violations had no report, all from second 999 on.

**Cause.** The bound on a clock's error grows by 1 ms in 2 s from its last measurement, and a batch that states over 500 ms counts as lost.

**Fix.** The next measurement shows how far off the clock really was, and the same limit on drift holds backwards from there. No batch leaves before that measurement, so the spool lets each state the smaller bound (`Hindsight`).
It does not if the measurement shows a jump or a fast slew. What a batch states beyond its drift, as for a stamp from ahead, stays in the bound.

**Not chosen.** Taking the drift to have been even, which would give an error near 0 throughout. A clock can run fast and then slow. Nor using misdated records for order, since clocks bound every search.

**Cost.** After such an outage, each batch is copied once more when it is sent.

**What is left.** Time that is over 1,000 s from both ends is still lost, so the middle of an outage of over 33 minutes. A JVM that exits during the outage gets no later measurement.

**Tests.** `MeasuredClockTest.afterALongOutageEachBatchStatesItsDriftFromTheNearerEnd`, and `lab/finds/run admitted-30`. That takes 21 minutes, which is over the limit of `scripts.tsv`, so it is now run by hand.
