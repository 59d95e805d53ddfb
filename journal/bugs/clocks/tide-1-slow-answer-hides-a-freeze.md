# A slow answer vouches for a frozen node's times (tide-1)

**Found by** the test of faults under load, against the promises.

**How it showed.** A node's machine was frozen for 0.4 s with its clocks, and the monitors' packets then reached it 0.6 s late. Orders that it closed just after the freeze gave 20 false reports and 20 silent misses, in 2 of 2 runs.

**Cause.** Any answer to a ping let its batches leave. One with a long round trip fits both the old offset and the true one, so the small error stayed. The next quick answer showed the jump, when those batches had left.

**Fix.** An answer is vague if it would fit a clock that is over 50 ms further off in either direction. Batches then wait up to 1.1 s for a better one. A jump also reaches all batches that have not left, so answers that come together count together.

| Other option | Why not |
|---|---|
| State what the answer allows as the error | A monitor that pauses for 0.6 s would lose the records of all its nodes |
| Wait after any slow answer | A starved monitor reads every ping late, and its nodes would send later still |

**Tests.** `PingsTest.slowAnswersDoNotVouchForAFrozenNode`, seen failing, and `lab/finds/run tide-1`.

**Cost.** When a link turns slow, or a monitor states a large error, a node's batches wait once for up to 1.1 s.

**What remains (tide-1-lasting).** If the answers stay slow for longer, the batches leave with their small error. A lasting delay that equals the freeze, to 50 ms, looks like a monitor that reads late.

That was fixed later, by bounding times from [both sides](../../decisions/times-bounded-from-both-sides.md).
