# A hook that was optional missed in silence on Scala 3 (scala-3-queue-loses-its-past)

**Found by** a tester, who also saw that ZIO for Scala 3 made its node a gap.

**How it showed.** After a take from cats-effect's `Queue.bounded(1)` for Scala 3, 10 false reports in 10 flows, with no gap and no warning.

**Cause.** The hooks had only Scala 2's names for their lambdas, and were `optional`. So were 19 others.
ZIO's gap had the opposite cause: a hook demanded a read of a field, which Scala 2's optimiser had inlined from a getter that is hooked anyway.

**Fix.** `optional` is gone. A hook is needed always, or says with `neededWith` in which releases: by classes that are there or are not, by the compiler, or by the JDK. Where it is needed and does not fit, the node is a gap.
The hooks have Scala 3's names. The barrier's is now on its state's constructor, since Scala 3 lifts its lambdas into another class.

A review suspected the hook on Pekko HTTP's routes of the same. That module's build for Scala 3 already made its node a gap, and the hook is now needed always.

`name?` stays for a way in that only some releases have, such as `resultNow`. A release without it has nothing to miss.

**Tests.** `LibrariesIT.alsoForScala3`, which `agent/scala-3` runs; `lab/finds/run scala-3-queue-loses-its-past`; `agent/releases`.

**Cost.** None for a message. An untested release that lacks one of those methods is now a gap.
