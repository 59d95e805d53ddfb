# `blockingSubscribe` forgot what it had waited for (blocking-subscribe-loses-its-wait)

**Found by** a tester.

**How it showed.** With a consumer that was slower than its source, 10 false reports in 10 flows.

**Cause.** In the reactive libraries a doubt ends with the method that returns nothing, unless it came from a read that blocks. A slow consumer finds each element by `poll`, and never blocks.

**Fix.** In a method that *can* block, every read counts as a wait. That names no operator: the weaver sees the `take`, `await`, `wait` or `park` in the method's code.

**Tests.** `BlockingWaits` in `LibrariesIT.waitsAreNeverRaces`, of which four scenes failed; `lab/finds/run blocking-subscribe-loses-its-wait`.

**Cost.** None outside those methods.
