# idle-dispatcher-forgets-its-order: a dispatcher with one thread forgot its earlier tasks when it was idle

**Found by** a tester.

**How it showed.** Tasks that were 3 s apart on a dispatcher with `fixed-pool-size = 1` were a race in 10 of 10 flows.

**Cause.** The order was kept with the pool. An idle dispatcher shuts that down, and makes another.

**Fix.** Each pool that a dispatcher's factory makes takes over the order of the first.

**Tests.** `FailureOrderIT`, and `lab/finds/run idle-dispatcher-forgets-its-order`.

**Cost.** None that a message pays.
