# `invokeAll` on virtual threads did not come after its tasks (jvm-8)

**Found by** the test of the agent inside real JVMs.

**How it showed.** 20 false reports of 20 on JDK 25.

**Cause.** That executor has an `invokeAll` of its own, which had no hook. Nor had `quietlyJoinUninterruptibly`. An `invokeAny` whose tasks all failed followed at most the last, on that executor and on a fork-join pool.

**Fix.** The first two are hooked. The failures of an `invokeAny` are noted as `Parts`, and count only if the whole fails. Up to JDK 21 no method lies between such a failure and the count, so the hook wraps the `Callable`.

**Tests.** `invokeAllOn...` and `invokeAnyFailsOn...` in `OrderIT`. The virtual ones need JDK 21 or later. `quietlyJoinUninterruptibly` has no test.

**Cost.** One wrapper for each task of such an `invokeAny`.
