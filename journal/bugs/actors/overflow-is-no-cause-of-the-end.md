# overflow-is-no-cause-of-the-end: what a full buffer dropped was no cause of the stream's end

**Found by** a tester.

**How it showed.** Behind `buffer(n, dropHead)`, the result of `Sink.seq` was reported in 10 of 10 flows. The generated test found the same for `dropTail` and `dropBuffer`, and for what waits in a buffer when a failure overtakes it.

**Cause.** An element counted as passed on when it entered the buffer.

**Fix.** The stage's end keeps what its buffer drops, and at a failure what its buffer or group still holds.

**Tests.** `StreamResultsIT`, and `lab/finds/run overflow-is-no-cause-of-the-end`.

**Cost.** None that a message pays.
