# In a journal's outage, each actor that stopped cost more than the last (jvm-13)

**Found by** the test of the agent in the JVM.

**How it showed.** With a rule on `persists`, 60,000 actors took 150 and 247 s of processor time to stop, against 6 s with no agent.

**Cause.** `LateWrites` scanned its whole table for old entries whenever an actor left a write. A failed write was never taken out.
Entries expired only at such a scan, so the last one kept all typed actors' journal replies off the short path for good.

**Fix.** `ExpiringMap` expires from the head of a queue, also when a journal's reply arrives. A write that fails or is rejected is removed.

**Wrong guess.** A failure holds its event under another name than a confirmation does. The first version's hook failed on that, which the test showed.

**Tests.** `ReleasingIT.aWriteThatItsActorLeftIsForgottenWhenItFails` and `ExpiringMapTest`.

**Cost.** Each such actor's writer id stays in the queue for at least 5 minutes.
