# dialect-2: on Scala 3, an actor inside a trait or class has that one's kind

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** `Till`, an object in the trait `Payments`, used `receiveMessagePartial`. Rules on `Till` gave 5 false reports of 5, and 5 silent misses. With `receiveMessage`, or on Scala 2, the kind was right.

**Cause.** Scala 3 names the function's class `Payments$$anon$1`, and `Authors.host` goes by that name.

**Fix.** An anonymous class's host is the enclosing class that its class file states. Names are no longer taken apart.

**Cost.** None was measured.

**Test.** The build has no compiler for Scala 3, so only `lab/finds/run dialect-2`.
