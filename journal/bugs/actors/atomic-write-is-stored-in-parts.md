# atomic-write-is-stored-in-parts: a handler of `persistAll` did not follow the later events of its write

**Found by** a tester.

**How it showed.** A classic actor sent from the handler of the first of two events. 10 of 10 flows were reported as not preceded by the second.

**Cause.** Each `persists` was recorded just before its own handler, though the first confirmation proves them all.

**Fix.** All are recorded then. Each handler is still caused by its own event alone.

**Tests.** `WritesIT`, and `lab/finds/run atomic-write-is-stored-in-parts`.

**Cost.** None that a message pays.
