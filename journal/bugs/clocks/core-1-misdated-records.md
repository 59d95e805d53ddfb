# A frozen machine's stale times decided deadlines

The examination of the core found core-1. A machine is frozen for 3 s, and its monotonic clock with it. Twenty messages that it then receives, 2.9 s late, met a deadline of 1 s, and broke the negated clause.

**Cause.** A clock error of over 500 ms was made a loss, and left out of the skew. But the batch's records were still matched, and a seen event decides a trigger whatever was lost.

**Fix.** Such a batch's records are now missing, for matching and for searches alike. Doubting only deadlines would have left hand-offs, histories and the bounds of searches to the same wrong times.
The agent also states a jump's error in every batch up to the time at which it was found, so that the loss covers the time in which the records were truly made. Widening the loss at the monitor
would have reached as far into the future as the error is large.

**Tests.** `NarrowLossTest` and `EncoderTest`.

**Cost.** A violation that only such records show is no longer reported. That includes what a node records once it has been cut off from the monitors for about 17 minutes, when the drift that it allows for passes 500 ms.
