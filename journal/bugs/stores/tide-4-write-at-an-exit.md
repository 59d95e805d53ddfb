# tide-4: an exit passed for clean while a stored write had no answer

**Found by** the check of clients' records.

**How it showed.** A JVM got SIGTERM while the journal's answers to 20 classic actors were on their way. The next JVM recovered the 20 events, and a rule that needs their `persists` gave 20 false reports, with no assumption.

**Cause.** `persists` is recorded when the journal confirms. A stopped classic actor's writes wait for that answer in `LateWrites`, and nothing looked at them when the JVM ended.
Actors that were still running at the exit had the same hole, typed ones too.

**Fix.** `OpenWrites` knows who waits for a write that a rule names. If anybody does at the exit, the agent declares `outcome-lost`.

**Cost.** Such an exit has a gap. So does one within 5 minutes of a classic actor's stop with named events that it never gave to its journal, since the agent cannot tell those apart.
Each named write enters and leaves one concurrent set.

**Tests.** `FailuresIT.anExitIsALossIfAWriteHasNoAnswer`, and `lab/finds/run tide-4`. Durable state has no case of its own.
