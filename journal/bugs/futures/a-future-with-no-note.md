# A future whose completion no hook had seen had no past

**Found by** a new test of the kind. It empties one hook in a copy of the agent's jar, runs 300 random programs, and allows a past only to become unknown.

**How it showed.** It failed for each of twelve hooks, in 6 to 292 programs. So a release of the JDK or of Scala that completed a future in a new way would have given false reports, with no gap.

**Cause.** No note meant both "made of a constant" and "nobody saw it complete".

**Fix.** The first is now written down: by a hook on the four factories of constant futures, by whatever derives a future from constants, and by a task that ends with no past. A complete future with no note has an unknown past.
A Scala future is known for a constant by its constructor.

**What failed.** Asking only whether a future was made incomplete missed `anyOf` and the copies, which the JDK makes complete at once. One program then still lacked a cause, since a future that no hook has seen has no maker either. Its unknown completion now counts as a possible cause.

**Left out of the test.** Without the hook on Scala's `flatMap`, 16 programs still lose an order. That hook stands for a wait, and a wait that is not seen runs none of the agent's code. The start-up probe makes a node a gap if that hook does not fire.

**Cost.** One store for each constant future, and one swap for each task that ends with no past. It was not timed.

**Test.** `RandomOrderIT.withoutOneHookAPastMayOnlyBecomeUnknown`. The build leaves out two hooks, and `agent/matrix` all eleven.
