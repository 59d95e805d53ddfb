# The recorder's clock

Time windows need one time across nodes, and one node's wrong or stepped wall clock must not drag the rest. So the agent never
reads a wall clock. Its time is `System.nanoTime()` plus an offset that it measures against its monitor a few times a second.

**An interval, not an estimate.** A round trip proves that the offset lies between two bounds, whatever the delays were. The
clock intersects all such intervals, widens the result by 500 parts per million as time passes (the fastest that Linux slews the
monotonic clock), and uses the middle. We did not try averaging or a best-of-N filter: neither gives a bound, and a verdict near
a deadline needs one. With the intersection a slow round trip costs nothing, which matters because pings queue behind batches.
`ClusterClockTest` checks the bound over 20,000 lopsided round trips at drifts of -490, 0 and +490 parts per million.

**It never falls.** A watermark that has been sent cannot be taken back. When the offset drops, time stands at a floor until
it catches up, and the amount held back counts as error. If a new interval misses the old one altogether (a suspended machine),
the jump is reported as that batch's error.

**Two mistakes.** A stamp from more than 10 s ahead is treated as unknown. To avoid a second reading of the clock, that check
first compared the stamp with the floor. A profile showed the second reading anyway wherever no monitor answered, because the
floor moved only with pings. The first fix raised the floor at every batch. That moved the clock of a stalled thread, and the
watermark test caught it. The recent time is now a field of its own.
